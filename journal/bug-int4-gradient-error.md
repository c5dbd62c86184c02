# ResNet-50's gradient was about 30% off in `int4`

**Found by** the work on [the wire error](bounded-wire-error.md), and reproduced with the published weights: 0.26 on four synthetic images.

**Cause.** The bound covers the activations' error, and not what the tail makes of it: rounding switches its ReLUs.

**Fix.** `cutlayer split` measures the error of the gradient at the cut, and writes the smallest format within 0.07. The table has
one run on eight synthetic images with a float32 tail: that error, and the KB of a sample in both directions.

| Model | `int4` | `int8` | `bfloat16` | `sparse` |
|---|---|---|---|---|
| ResNet-50 | 0.41, 90 | 0.13, 410 | 0.07, 803 | 0, 686 |
| ResNet-18 at 128 pixels | 0.26, 9 | 0.07, 35 | 0.03, 66 | 0, 67 |
| DINOv2-small | 0.04, 88 | 0.05, 199 | 0.002, 395 | 0, 814 |
| Reference, untrained | 0.37, 9 | 0.13, 33 | 0.05, 66 | 0, 70 |

`split` has only random images, on which ResNet-50's `int8` had 0.09, so the limit is below 0.1. The reply's unbiased rounding is
not counted. Sessions now name `bfloat16` to clinics on 0.4.0, unless the tail is the reference one.

**A failed attempt.** The first version named `bfloat16` for every such task. Clinics on 0.3.0 refuse the key `wire_format`, so an upgrade of the
servers would have stopped them, although they send exact values. A request for a session does not show the client's release. The key is now added only if
the session has another key that 0.3.0 refuses, or the activations are tokens. With the remaining tasks, a clinic on 0.4.0 sends unbounded codes until it upgrades.

**Cost.** The bytes above.

**Other tasks.** A task that `split` did not write still got `int4`, the reference task included. A new task now gets `sparse` unless its heads are frozen.
Measuring at `init`, as `split` does, was rejected: `init` often has no head, and so no realistic activations. A stored task keeps its format, and so does a trained
tail of 0.3.0, whose clinics refuse the key.

That is expensive. In one run of `python -m experiments.train_link train --images 800 --repeats 1 "" clinic.wire_format=int4` on three busy cores, a clinic at 5 Mbit/s
uploaded 35.7 KB a sample instead of 5.1, and trained 10 samples/s instead of 55. The reference model's accuracy in `int4` was within 0.3 points of float32,
so slow links should still choose it. An independent test, run by a model, found a further cost: a clinic on 0.3.0 cannot train in a new cluster. It also found that an upgraded cluster no longer warned of
`wire_format = "sparse"` in an edited task file, since that equals the new default. An added key now counts as an edit.

`cutlayer bench --servers 3 --clients 32 --absent-clients 16 --duration 15` on 32 cores gave 14,891, 14,741 and 14,275 samples/s with the fixes up to 9e29ecf and `sparse`,
against 15,175, 16,555 and 16,988 for 0.5.0 and `int4`, in alternating runs. A sample took 39 KB on the network instead of 7.

**Tests.** `tests/pretrained/test_int4_gradient.py`, `tests/client/steps/test_wire_formats.py` and `test_trained_tail_has_no_finding_offsets_before_its_task_is_committed`.
