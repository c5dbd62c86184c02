# A clinic's labelling habits

## The problem

With [enough replay](replay-shares.md), frozen heads still lost 10 to 12 points of sensitivity. A joiner that
labels a finding 0 on every film pushes that logit down for everyone, and 128 cached rows a clinic hold it up
only near those rows. Cells and seeds are as in that entry.

## Options

A prototype had used a learned bias for each clinic, plus distillation from an earlier tail on live rows. That
needs new replicated state, a second tail and a rule for replacing it, so it was not built. An offset from the
label counts needs none: the ledger, checkpoints and model files have the counts, and a leave erases them.

| Variant | `source` | Its joiners' AUROC | `screening` | `few-positives` |
|---|---|---|---|---|
| No replay | 13.4 / 44.9 | 97.1 | 16.8 / 43.5 | |
| No offset | 0.5 / 10.1 | 91.3 | 1.4 / 11.8 | |
| Positive weights, and an offset for the odds that they leave | 0.0 / 5.4 | 94.3 | 0.3 / 3.0 | |
| That, with the offset in the distillation too | -0.1 / -0.3 | 97.3 | | 0.4 / 8.9 |
| **The whole log odds as the offset, in both, and no weights** | **0.0 / 0.0** (seed 12) | 98.1 (seed 12) | **0.2 / 1.2** (seed 12) | **0.1 / 2.5** |

**Replay was holding joiners back.** Absent clinics had no pneumonia label, yet distillation held that logit
on their films, which resemble the joiners'. With the owner's offset on both sides, such a logit is saturated and
free to move. For `cross_entropy`, the same change took joiners from 96.8 to 97.7, against 97.8 without replay.

`few-positives` gives each joiner about four opacities among 340 films. Weights of up to 20 then leave a small
offset, and the negatives keep most of their force. The whole log odds do not have that weakness.

### The pseudocount

The other tables here used 0.01. With 1, joiners' sensitivity in `few-positives` was 69 and 70 instead of 80 and 83.
Only the scenario `long` showed that 0.01 is still too large. Logits grow as joiners fit their films, until
they outweigh the offset of about -10 of an absent clinic with few samples, and distillation holds them again.

| `long`, seed 11 | Joiners' AUROC after 10, 30 and 60 epochs | Their last sensitivity | Absent clinics' loss |
|---|---|---|---|
| No replay | 96.9, 97.2, 96.1 | 80 | 15.0 / 33.9 |
| 0.01 | 96.9, 96.3, 95.0 | 59 | 0.0 / -1.8 |
| 0.01, no label term | 96.9, 96.3, 96.0 | 58 | 0.0 / -0.9 |
| **1e-6** | **97.1, 97.4, 97.3** | **81** | 0.0 / -0.8 |

`cross_entropy` has a pseudocount of 1, which stored models depend on. It had the same weakness: in `long` with frozen heads and seed 1,
joiners' AUROC fell from 96.7 after 10 epochs to 91.5 after 210, against 96.2 without replay, and their sensitivity from 82 to 54.

**Wrong guess: a smaller pseudocount in replay would let the freed class win an absent clinic's softmax.** `adjust_logits` has always masked a class with a
count of 0. So replay and the forgetting detector now give such a class 1e-6, and live batches and predictions are unchanged. In the
[one-process script](threshold-oscillation.md#the-remaining-options-and-the-ceiling), with seed 11 and 100 epochs:

| Pseudocount in replay | Joiners' AUROC | Their sensitivity | Absent clinics' loss of specificity |
|---|---|---|---|
| 1 | 94.9 | 56.5 | 1.2 |
| **1e-6** | **97.9** | **84.9** | **0.5** |

On a running server with seed 1 and 210 epochs, joiners then ended at 97.0 with a sensitivity of 85, and absent clinics lost 0.7 points of specificity instead of 3.2.
That run also had the higher local rate of `--classes`.

## The cost: a finding that is rare everywhere

In `rare-finding`, eight clinics share 70 COVID-19 films, 1% of their data. This is the mean AUROC of that
finding and of the common one after three epochs, before any joiner:

| Loss | Seeds 11 to 14 | Mean |
|---|---|---|
| Positive weights | 92.9, 92.2, 93.4, 93.7 | 93.1 |
| Weights and an offset | 93.5, 92.2, 93.6, 93.6 | 93.2 |
| The offset alone, pseudocount 1 | 93.0, 92.2, 92.6, 93.7 | 92.9 |
| **The offset alone** | 92.4, 91.9, 92.5, 93.5 | 92.6 |

The rare finding is still learned. If the whole difference is its own, it costs it 1 AUROC point.
`finding_offsets = false` selects the first row.

## Predictions and stored models

Clinics on 0.4.0 subtract the log of the positive weight from what the servers return. So the servers add the
offset and that log, and both releases get the same probabilities. Adding the offset at the clinic would have
given older clinics false positives for every finding that they lack.

A tail that trained without offsets has the prevalences in its own bias, and would count them twice. So a stored
task or model file that lacks the key keeps the old loss, and only a new task file gets it by default.
