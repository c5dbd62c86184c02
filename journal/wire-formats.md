# Wire formats of activations and gradients

## The problem

A float32 step of 32 rows moves 2 MiB each way, which takes 17 s at 2 Mbit/s. On separate machines
those bytes also set the cluster's ceiling.

## Options

The client chooses, and the gradient comes back in the format of its request. All are plain
safetensors, so any language can send them.

| Format | Bytes per sample | Error bound | At 2 Mbit/s, calculated |
|---|---|---|---|
| float32 | 65,536 | none | 16.8 s |
| bfloat16 | 32,768 | 1/256 of the value | 8.4 s |
| int8, one scale per row and channel | 16,640 | 1/254 of the channel's largest magnitude | 4.3 s |

Not built:

- **float16.** Gradients of a mean loss are often below its smallest normal number, 6e-5, and
  activations may exceed its largest, so it would need a scale as int8 does, at twice the bytes.
- **One scale per batch.** Confidently classified rows have far smaller gradients than the rest, and
  would round to zero. One row's rounding would also depend on the others.
- **Unsigned int8 for activations.** It gains a bit after a ReLU, but needs a second codec.

## Accuracy

The simulation of `merge-rule.md`, with both directions rounded:

| Format | Round 50, seeds 0-2 | Round 200, seeds 0-2 | Mean |
|---|---|---|---|
| float32 | 61.9, 66.0, 66.5 | 85.8, 85.8, 85.0 | 85.6 |
| bfloat16 | 62.3, 66.4, 66.2 | 84.6, 85.4, 85.3 | 85.1 |
| int8 | 62.4, 65.3, 66.2 | 84.3, 85.3, 84.9 | 84.8 |

Repeating one seed with different rounding moves its result by up to 0.7, so these runs suggest a
cost of under a point and cannot resolve it further. float32 stays the default, because only it gives
the gradient of exactly the tensor that the caller passed.

## Validation

Limits apply after decoding, so a huge or non-finite scale is refused like a huge or non-finite
value. Quantizing NaN or infinity makes the scale non-finite, so neither can pass as a number. The
header is limited to 4 KiB before it is parsed. The digest covers names, types, shapes and data but
not the header's layout; the same batch in another format is another payload.
