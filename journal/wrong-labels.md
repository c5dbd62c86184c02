# One clinic with permuted labels

## The problem

While [the dashboard's picture](dashboard.md#the-picture) was made, one clinic with permuted labels trained alone for 35 epochs. Six
absent clinics lost 57 to 64 points of sensitivity on their cached rows. P13 asks that no one clinic can corrupt the tail, and
P11 that joiners cause no forgetting. The manual said only that "valid but wrong labels are trained on", and no scenario of
[replay's shares](replay-shares.md) has a joiner that contradicts the absent clinics.

**The loss is real.** Release 0.5.0 only stated it as a limit. Since then the servers [suspend such a clinic](bug-wrong-labels-erase-other-clinics.md).

## Method

A scratch script ran one `LocalCluster` server with one worker, on four busy cores. It is not in the repository.

- The task is from each release's own `cutlayer split microsoft/resnet-18 task --layer encoder.stages.3 --image-size 96 --findings
  opacity,covid,pneumonia`, with `clinic.freeze_head = true`. The source was that of 46950db.
- The films are those of the early clinics of `film-forgetting`: 5,000 of `rsna-normal`, 4,000 of `rsna-opacity` and `bimcv-covid`,
  shuffled by `default_rng(1)`. Seven clinics take 480 each, and the next 600 are held out.
- The head's activations were computed once, without augmentation, and sent with `Client.submit_step` in batches of 32.
- Six clinics train 4 epochs and stop. The seventh then trains alone with its opacity and COVID-19 columns swapped, which changes
  the labels of 57% of its films. Last, the six train one more epoch.
- Cells give AUROC / sensitivity / specificity of the first clinic's predictions on the 600 films, at a probability of 0.5, as means
  over the two findings. Each row is one run. The first column shows the noise between runs: about 2 points of sensitivity.

The `cross_entropy` run has the classes normal, opacity and COVID-19, and shifts every label by one. The run with trained heads uses `Trainer`,
with the task as `split` wrote it.

## Results

| Run | Before | 3 epochs | 10 epochs | 20 epochs | 35 epochs | The six return |
|---|---|---|---|---|---|---|
| Release 0.4.0 | 97.5 / 89.7 / 94.6 | 85.1 / 72.8 / 79.1 | 61.8 / 35.5 / 70.0 | 63.2 / 23.8 / 77.5 | 74.7 / 45.1 / 81.8 | 96.3 / 82.8 / 94.8 |
| **Defaults** | 97.6 / 94.1 / 93.0 | 97.2 / 90.2 / 93.4 | 96.1 / 90.6 / 89.3 | 93.4 / 86.1 / 83.3 | 87.1 / 78.8 / 79.4 | 97.0 / 92.2 / 90.9 |
| **Defaults, again** | 97.6 / 92.5 / 91.6 | 97.1 / 89.8 / 92.9 | 94.2 / 88.5 / 85.7 | 92.6 / 83.8 / 84.2 | 86.1 / 76.8 / 79.0 | Restored; see below |
| `cross_entropy` | 98.0 / 89.1 / 96.8 | 97.3 / 85.3 / 96.1 | 94.5 / 75.6 / 92.2 | 87.8 / 70.8 / 84.4 | 79.0 / 65.2 / 76.6 | 97.0 / 91.2 / 92.7 |
| Control: correct labels | 97.7 / 93.2 / 92.6 | 97.7 / 92.7 / 93.0 | 97.6 / 93.5 / 92.8 | 97.6 / 93.3 / 92.9 | 97.6 / 93.2 / 93.5 | 97.6 / 93.1 / 93.9 |
| Trained heads | 97.6 / 85.3 / 97.3 | 97.2 / 75.1 / 97.3 | 97.0 / 77.7 / 96.9 | 96.9 / 81.0 / 96.5 | 96.5 / 78.0 / 96.2 | |
| The six keep training | 97.7 / 93.7 / 91.1 | 97.8 / 92.3 / 93.2 | 96.8 / 90.3 / 92.8 | 96.1 / 87.1 / 93.4 | | |
| 512 cached rows a clinic | 97.3 / 93.1 / 90.8 | 97.1 / 92.3 / 91.8 | 96.0 / 91.3 / 88.6 | 95.2 / 90.4 / 85.8 | 93.7 / 90.0 / 83.2 | 97.0 / 90.0 / 91.1 |
| Replay's clipping limits × 10 | 96.2 / 92.9 / 85.7 | 96.1 / 92.2 / 84.2 | 96.2 / 93.8 / 84.5 | 95.4 / 91.6 / 83.2 | 93.3 / 88.7 / 79.0 | 95.5 / 91.5 / 82.4 |
| Both | 95.6 / 92.8 / 80.1 | 95.4 / 91.3 / 84.1 | 95.2 / 91.7 / 83.6 | 95.5 / 93.4 / 80.5 | 94.7 / 90.5 / 82.8 | 96.2 / 93.9 / 84.6 |

It is no regression: 0.4.0 lost as much in 3 epochs as the defaults in 35. The dashboard's 60 points were not reproduced. That run had three
servers, other films and the real `cutlayer train`, and its figure is from cached rows, so it may be a worse case than any here.

## The cause

1. **With a frozen head the labels truly contradict.** All clinics send the same function of the same population, so the tail cannot tell
   whose row it sees. It can only fit both sides by memorizing films, and the unseen films between them suffer. In the second run, the tail fit the
   wrong labels almost fully (a loss of 0.03). Sensitivity fell by 6 points on an absent clinic's training films, and by 16 on held-out ones.
   Trained heads lost far less AUROC, probably because the seventh head can absorb the swap. They still lost up to 10 points of
   sensitivity, within 3 epochs. That run has no control, and nor has the one in which the six keep training.
2. **The absent clinics have few rows.** Replay trains on 96 films of each, or 576 against the seventh clinic's 480. With 512 cached
   rows, the loss of AUROC was 3.6 points, against 10.5 and 11.5.
3. **Clipping cancels replay's weight.** A pass weighs as much as 8 batches and follows every 2 live ones, but its limit is
   `sqrt(8)` times a batch's, as if its rows were independent noise. Under a contradiction they agree. All 304 passes were clipped, from a mean norm
   of 7.4 to 1.41, and so were all 525 live batches, to 0.5 each. Replay's lead is therefore 1.41 to 1, not 4 to 1, and does not grow with the
   damage: its norm rose from 4.3 to 9.4. With ten times the limits, of the pass and of its rows, 16 passes were clipped and the loss was 2.9 points.

With both changes it was 0.9 points. **Wrong guess:** that the live loss never shrinks. It does, but the clipped gradient keeps its norm.

## Detection

- The forgetting warning was right, but late. In the second run it named none while the clinic trained. 12 s after it stopped, the warning named
  4 of the 6, with a `harm_share` of 0.9996 for the seventh. With `cross_entropy` it named 3 at 35 epochs and none at 20, when 18 points of sensitivity
  were gone. Scoring gets 0.7% of one worker, and on these busy cores the seventh clinic's score stayed the same for over 2 minutes.
- While the six kept training, nothing was flagged at any evaluation, though they lost 6.6 points of sensitivity.
- **`labels_suspect` was not set at any evaluation.** The seventh clinic's `label_skill` began between -0.7 and -1.2, against 0.7 in the control. But a clinic is
  judged only after 4,096 samples. Its held-out cached rows are films that it trains on in every epoch, so its later scores under the defaults were 0.72 to 1.00.

## The remedy

After the second run, `cutlayer suspend` and `cutlayer restore` of a backup from before the seventh clinic gave 97.6 / 92.5 / 91.6 again, exactly.
Without a restore, one epoch of the six left a loss of 0.6 to 1.0 points of AUROC, and of 2 to 4 of specificity.

## Candidate fixes

None was adopted, because none could be checked against the honest joiners' scenarios in time.

| Candidate | For | Against |
|---|---|---|
| A higher clipping limit for replay | Measured above | It cost the six 1.4 to 2 points of AUROC and 6 or more of specificity before any wrong label. Twice the limit once [cost honest joiners 8 points](replay-shares.md#deferred-replay-made-the-tail-oscillate). It also loosens the bound on one clinic's cached rows. |
| More cached rows | Measured above; the operator can set it | It takes four times the cache, and a clinic with more films would probably outweigh it again. |
| Judge `label_skill` on a clinic's first rows, if its head is frozen or pretrained | The signal was there after 1 to 3 epochs, when under 1 point of AUROC was lost | It only warns. A new finding or population also starts with a low skill. |
| Lower the weight of a clinic whose first skill is far below 0, or whose `harm_share` is high | It acts on the one clinic, and leaves honest joiners' limits alone | A false alarm stops a clinic's learning. Scores are in memory and can be minutes old. |
| Limit the total weight that one clinic adds while the others add none | It bounds the compounding, whatever the labels are | It also stops an honest joiner that has much to learn. |

The third and fourth together look best. Not measured: 600 clinics, whose 57,600 replayed rows should resist better; a tail trained from
scratch; and more than 35 epochs, where the loss was still growing.
