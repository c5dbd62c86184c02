# Compact cached rows

## The problem

A row had one byte for each value. With ResNet-50 at 224 pixels that is 209 KB, so 600 clinics got 34 rows
each from the default budget, although the same row travels in 56 KB. Rows also had one range for each
index of their first axis, which for a transformer is the token.

## Options

- **Two values in a byte** would give about 66 rows, and has the axis problem of
  [4-bit codes](bounded-wire-error.md). Not built.
- **Keeping the request's codes** adds no error, but fails for clinics that send another format or have an
  input scaling, and each row would need the batch's 8 KB of scales. Not built.
- **The `adaptive` quantizer and one Zstandard frame for each row.** Chosen. A block's rows are padded to
  its largest, which wastes 3 to 10% and leaves encryption, truncation and the quotas as they were.

32 rows went through the default wire format and then into the cache, two at a time. The logits' error is
against float32, relative to their spread between 16 real films (synthetic images for the reference model).

| Model | Bytes, 8 bits | Bytes, compressed | Logits: wire alone | With 8 bits | Compressed |
|---|---|---|---|---|---|
| Reference | 17,193 | 5,545 | 0.016 | 0.017 | 0.015 |
| ResNet-18 | 18,729 | 5,704 | 0.044 | 0.044 | 0.072 |
| ResNet-50 | 209,193 | 56,849 | 0.043 | 0.042 | 0.079 |
| DINOv2-small | 101,009 | 51,722 | 0.042 | 0.060 | 0.050 |
| ViT-Base | 153,137 | 76,969 | 0.027 | 0.033 | 0.033 |

I expected the old rows of transformers to be badly damaged. They were not: 255 levels were enough for these
two. Features 1,000 times the rest would erase the others, so tokens and vectors now always use the new form.
The teacher's outputs are computed on the stored values, so rounding adds no error to the distillation
targets.

Forgetting with compressed rows was measured once, **without a paired uncompressed run**. In the `film-forgetting`
scenario `source` with ResNet-18, `--seed 1` and `--set replay.budget_mib 500`, which turns compression on, the
absent clinics' mean fell by at most 0.1 points of AUROC, 3.0 of sensitivity and 0.4 of specificity.

Paired runs followed, with frozen heads in `screening`. Compressed rows lost 0.4 and 1.6 points of sensitivity, and 8-bit rows 1.9 and 1.2.

## Decompression is not free

CPU µs for each row on a busy AMD EPYC core, with bfloat16 outputs, the least of 9 runs:

| | 0.4.0 | 8 bits now | Compressed |
|---|---|---|---|
| Reference: store | 32 | 30 | 184 |
| Reference: decode two rows and mix them | 12 | 17 | 119 (80 with float32) |
| ResNet-50: decode and mix | 1,491 | | 2,084 |

My first version compressed every row. For the reference model I estimated that at 9% of a worker, for no
more rows, since its 128 fit the budget. So feature maps are compressed only where the budget would limit
them, with 600 clinics or with the present number if that is larger. The 600 are assumed from the start,
because an absent clinic's large rows cannot be replaced later.

Uncompressed rows pay for being decoded one at a time. Reading, decrypting and mixing 32 took 2.5, 2.3 and
3.1 ms, against 2.1, 2.3 and 1.9 ms in alternate runs of 0.4.0 (`python -m experiments.cache_costs`).

## Old blocks

Rows of 0.3.0 and 0.4.0 have no version, but their size is fixed by the task. A new row that would have
exactly that size gets one more byte of padding. No record changed, and no file is rewritten.
