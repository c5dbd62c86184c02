# Features with very uneven channels are learned badly (open)

**Found by** the work on [input gains](input-gain.md), and reproduced by an independent test of the tail, run by a model.

**Symptom.** Behind channels with scales from 0.01 to 100, a tail that starts with BatchNorm reached an accuracy of 0.28, against 0.97 in plain PyTorch.

**Cause.** The tail's statistics are frozen, and a client's gain is one number for all channels.

**State.** Release 0.4.0 fitted each channel, and that was removed for the reasons in that page. One prototype standardized each channel
by the first batch. In one run of the test below, with other random rows, it raised the accuracy from 0.51 to 0.68, and 0.9 is required.
When a channel grew later, the fit was discarded. It was not kept.

`init` now warns of a tail whose normalization gets the activations directly and has no trained statistics, and says to move that layer
into the head. This is no fix: it does not look at a clinic's channels, and an existing cluster gets no warning.

**Test.** `tests/tail/test_uneven_channels.py`, whose case of a small channel is expected to fail.
