# One input gain, stored with each clinic's model

## The problem

Release 0.4.0 gave each client of a BatchNorm tail an input scaling ([normalization.md](normalization.md)), and derived
it three times: the servers from the client's history, an export from the median client, and `finetune` from one batch.

- A head that had drifted to 5.4 times the expected RMS kept the gain 1 on the servers, and got 1/4 from `finetune`.
- A client that started at level 4.1 and then sent three batches at 3.9 had its tail input quadrupled.
- With one client and one scan, the export's running mean was that scan's channel means.
- An export whose gain could not be folded was refused as `initial_weights`.

## The design

The function is `tail(gain * head(image))`. Only the servers choose the gain. The session reports it, the checkpoint
keeps it, and `finetune` copies it into the model file. An export is the bare tail.

| Option | Decision |
|---|---|
| All clinics' gains in the export | No: they would outlive a leave. |
| The client applies its gain | No: clients of 0.4.0 would not, and the gain also protects the other clients. |
| The gain in each step's reply | Not built. The session is read after each epoch anyway. After an interrupted epoch, `finetune` asks a server. |
| The gain in the model file's header | No: 0.4.0 ignores unknown keys, and would predict wrongly. It does apply the tensor `cutlayer_input_gain`, so that is used. |

Folding is removed, with the numerical self-test that each process ran at its start. Every tail with running statistics can
now be scaled.

No channels are fitted any more. In the earlier measurements that gives up 17 to 29 points after 300 steps, for a new tail
behind fixed features with an offset of 30 deviations or with channels from 0.01 to 100. Pretrained tails never used it.
Stored channels still apply, and reach the offline model.

The ledger keeps two numbers for a client: the gain, and the expected RMS, rounded to a quarter of an octave because later
clients copy its median. A leave erases both.

## A gain without jumps

Beyond level 8, the gain moves by 2.2% for each full batch, and it never returns to 1 by itself. Only three
batches beyond level 32 cause a new fit. In the tests, a head that grows or shrinks by 2% a step for 400 steps
stays within level 8.5.

**Wrong guess: one threshold of 8 is enough.** A new fit would then always agree with a drifted head's gain of 1. Four
reference heads, times the factors below, trained the reference tail with BatchNorm in one process, for 300 rounds of one batch
of 32 each. Mean accuracy on 500 images a clinic, for three seeds:

| Factors | First batch unscaled within 4 | Within 8 |
|---|---|---|
| 0.14, 1, 1, 7 | 89.3, 88.5, 87.9 | 86.4, 86.3, 87.0 |
| 0.003, 0.14, 7, 1e4 | 88.3, 88.7, 87.1 | 87.9, 86.8, 88.0 |
| 1, 1, 1, 7 | | 85.2, 85.6, 87.0 |
| 0.14, 1, 1, 1 | | 88.5, 87.8, 86.1 |

An unscaled head at level 7 costs about 2 points, so the first fit keeps its threshold of 4. Only the estimate that `finetune`
makes without any stored gain uses 8, since a trained head is more likely to have drifted there than to have started there.

One case remains. A cluster that starts from an export fits every gain anew, so a head that had drifted beyond level 4 gets another
gain than before, and has to adapt to it.

## The upgrade

A server of 0.4.0 trained three clinics: heads scaled by 0.003 and by 100, and one with an offset of 50, whose
channels it standardized. The table has the largest difference of an offline model's probabilities from that server's.

| `finetune --epochs 0` | Export | 0.003 | 100 | Offset |
|---|---|---|---|---|
| 0.4.0, read by either release | 0.4.0 | 0.11 | 0.29 | 1e-6 |
| New | 0.4.0 | 0.11 | 0.29 | 1e-6 |
| **New** | **New** | **0** | **0** | **0** |
| 0.4.0 | New | 0.38 | 0 | 0.12 |

The upgraded server's own predictions were unchanged. A folded export does not say what was folded, so only a new one is exact.

## The check against plain PyTorch

`pytest -s tests/pretrained/test_one_function.py` runs `train` for one step, `predict`, `export` and `finetune`. The pretrained
models are compared with those of transformers behind their own image processors. [The guarantees](../docs/guarantees.md)
have the errors. It shares the loss and the conversion of logits to probabilities with the product.

- Its first run found another fault. `finetune --epochs 0` counted the labels once more, which moved probabilities by up to 0.026.
  With equally common classes that is invisible, so the reference cases have unequal ones.
- It reported the earlier `int4` on ViT-Base, with a gradient error of 7e5.
- **Wrong first version:** the plain model took the head's grayscale convolution divided by three. That copied the planted
  normalization bug into the comparison. It now keeps the published weights and adds only the trained difference.
- Three bugs are planted in the file. Two more were planted by editing the source, and found: predictions without the gain
  on the server (0.33), and the second label count (0.022).
- ResNet-50's head gradient is sensitive to any rounding. On three synthetic images its error is 0.17 with `float32` on the wire and
  a bfloat16 tail, 0.25 with `int8`, and 1.06 with `int4`. With `int4` and a float32 tail it is 0.46 on 3 real films, and 0.30 on 24.
  A bound above 1 would admit a zero gradient, so the projection onto the exact gradient is bounded too.
