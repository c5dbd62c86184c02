# Features with very uneven channels are learned badly (open)

**Found by** the work on [input gains](input-gain.md), and reproduced by an independent test of the tail, run by a model.

**Symptom.** Behind channels with scales from 0.01 to 100, a tail that starts with BatchNorm reached an accuracy of 0.28, against 0.97 in plain PyTorch.
With a mean of 30 deviations it reached 0.44 to 0.61.

**Cause.** The tail's statistics are frozen, and a client's gain is one number for all channels.

**State.** Release 0.4.0 fitted each channel, and that was removed for the reasons in that page. One prototype standardized each channel
by the first batch. In one run of the test below, with other random rows, it raised the accuracy from 0.51 to 0.68, and 0.9 is required.
When a channel grew later, the fit was discarded. It was not kept.

**A second attempt** showed that the test was at fault there: its learning rate was too low, and it applied no scaling. With both corrected, the fit solves that case. But a first
batch's means and deviations depend on its label mix, so clinics with one frozen head get different inputs for the same film. These are accuracies after 400 steps at 20 times the default rate, in one
process, one run each. The three clinics had 50%, 3% and 97% positives.

| Features | One clinic: gain | Fit | Three clinics: gain | Fit |
|---|---|---|---|---|
| Signal in a channel of scale 1e-4 | 0.52 | 1.00 | 0.48 each | 0.99, 0.84, 0.84 |
| Of scale 0.05 or 1 | 1.00 | 1.00 | 1.00 each | 0.99, 0.84, 0.84 |
| An offset of 30 deviations | 1.00 | 1.00 | 0.99 each | 0.99, 0.84, 0.84 |

A fit only for extreme channels would limit that harm, but a program that computes `tail(input_gain * activations)`, as the docs of 0.5.0 say, would then get other outputs
than `predict`. One fit for all clinics, in the layer's running statistics, keeps that formula, but puts the first clinic's statistics into every export. Neither was kept.

**A third attempt** kept that formula and the frozen statistics, and let the first layer's own weight even out the channels. The merge multiplied that weight's step by a factor, and by the weight's magnitude above 1.
On one server, a clinic trained 300 steps and went absent, and a joiner trained 400. The last column is for ordinary features of films and a paediatric joiner, on two seeds. The others are accuracies, one run each.

| Factor | Channels from 0.01 to 100 | Its lowest under an ordinary joiner | As a joiner after an ordinary clinic | An offset of 30 deviations | Absent clinic's loss of sensitivity |
|---|---|---|---|---|---|
| Unchanged | 0.28 | 0.24 | 0.28 | 0.46 | 4.5, 6.0 |
| 30 | 0.79 | 0.78 | 0.69 | 0.51 | |
| 100 | 0.94 | 0.85 | 0.65 | 0.46 | 15.9, 6.1 |

The factor that suffices lets a joiner harm absent clinics, also where features are ordinary, and does nothing for an offset. It was not kept.
Moving the weight and bias directly toward standardized outputs reached 0.93 in one process, but cost an ordinary clinic 7 points while it kept training: heads differ, and the layer is shared.
The offset's case stayed at 0.33 to 0.54 with float32 throughout, and with a local rate of 0.01 or 0. It reached 0.85 without replay, and 0.94 in one process without replay, so replay is a lead.

`init` now warns of a tail whose normalization gets the activations directly and has no trained statistics, and says to move that layer
into the head. This is no fix: it does not look at a clinic's channels, and an existing cluster gets no warning.

**Test.** `tests/tail/test_uneven_channels.py`, whose cases of a small channel and of an offset are expected to fail.
