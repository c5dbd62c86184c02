# The heads' optimizer and the time to accuracy

## The problem

With release 0.4.0, 400 new heads needed 2 million samples to reach 91%. Prototype results, from an
emulation of the cluster in one process, blamed the heads' Adam: neighbouring pixels and ReLU outputs
are strongly correlated, and a rate for each weight cannot correct that. They suggested Muon in the
basis that whitens each layer's inputs.

## The rule

For a layer whose input patches have the second moment `A`, scaled to a mean diagonal of 1, let
`P = inverse(cholesky(A + 0.3 I))`. The step is `newton_schulz(M Pᵀ) P`, scaled to a root mean square
of 0.2 times the learning rate, where `M` is Nesterov's momentum of 0.7. The rate is 0.3 for 10 steps
and then falls as 1 / step to 0.009. Biases and all other parameters take Adam at a tenth of it.

A forward hook takes the patches of three images, in the first 8 steps and then in every third (now every eighth).
Each group of a convolution has its own `A`, and inputs of over 192 columns get a block-diagonal one.

## Five iterations overfit small clinics

Six clients trained for 400 steps against `experiments.learning.sequential`, with other heads and
optimizers swapped in. A Fashion-MNIST client has 400 to 6,400 images, so it sees each many times.
The deep head has four convolutions with BatchNorm. Each figure is the mean accuracy of three seeds.

| Optimizer | Synthetic, step 50 | Fashion-MNIST, step 400 | The same, deep head |
|---|---|---|---|
| Adam | 58.4 | 85.4 | 85.1 |
| Whitened, 5 Newton-Schulz iterations | 81.1 | 84.4 | 82.4 |
| That for 30 steps, and then Adam | 78.5 | 84.3 | 82.3 |
| That with a damping of 3 | 81.1 | 84.7 | 83.8 |
| That on the first convolution only | 64.0 | 85.4 | 84.8 |
| Whitened, no iteration | 80.9 | 85.5 | 83.8 |
| **Whitened, 1 iteration** | **82.4** | **85.5** | 83.5 |

The first guess was that late steps add noise. It was wrong: the harm is done in the first 30 steps.
A lower or higher rate, a later decay, more momentum, a growing damping and weight decay did not help
either. Probably full orthogonalization gives the directions that are only noise as large a step as the
others. One iteration only shrinks the dominant ones. With no iteration, 400 clients learned more slowly
([below](#on-a-cluster)).

With 5 iterations and one seed, convolutional heads without normalization, with a depthwise layer and
with five layers also gained 12 to 42 points at step 50 on synthetic images, and a head of linear layers
gained 4. But the deep head loses 1.6 points on small datasets even with one iteration. So the optimizer
is the default only for a reference head that `Trainer` or `cutlayer train` has just built. The first
version chose by the architecture alone, and would have overwritten a trained head that a caller passed.

## The cost at a clinic

These are milliseconds of CPU time for 32 images, on one core of a busy machine.

| | Forward | Encoding | Backward | Optimizer |
|---|---|---|---|---|
| Adam | 4.2 | 3.6 | 9.9 | 1.2 |
| Whitened Muon | 4.3 | 3.2 | 9.2 | 3.5 |
| That in channels-last format | 4.4 | 2.6 | 10.6 | 3.3 |

Sampling 512 scattered patches took 1.0 ms, and copying all patches of three images takes 0.16. The
second convolution is three quarters of the passes. Channels-last weights and in-place ReLUs gained
nothing. Autocast to bfloat16 gained about 1 ms, too little to change the function that a head computes.

## On a cluster

`experiments.time_to_accuracy` ran 400 clients on 40 VMs of 2 cores against 9 VMs of 8. Each entry is
one run of a new cluster on the same VMs. The servers had the first version of shared passes, before
their weights were corrected. The options below were switched in a scratch copy, and the cap was
`merge.max_learning_rate = 0.006`.

| Data | Iterations | Merge | Accuracy near 0.35 million samples | After 10 s |
|---|---|---|---|---|
| Synthetic | 0 | As in 0.4.0 | 69.1 (0.32) | 88.3 * |
| | 0 | Capped | 76.3 (0.33) | 89.9 * |
| | 5 | Capped | 84.6 (0.32) | 90.5 * |
| Fashion-MNIST | 0 | As in 0.4.0 | 84.3 (0.35) | 88.1 |
| | 0 | Whitened | 86.2 (0.36) | 87.8 |
| | 0 | Capped | 85.1 (0.36) | 87.4 * |
| | 5 | Capped | 86.0 (0.34) | 88.2 |

In the runs marked *, another experiment was still using four servers, which cost a tenth of the samples.
All these runs also lost over a second, because the clients loaded their codec's kernels after the start.
That was corrected for the final runs, in which the releases alternated:

| | Release 0.4.0 | One iteration, capped |
|---|---|---|
| Synthetic, seconds to 91% | 25.5, 22.5 | **7.5, 6.9** |
| Million samples until then | 2.17, 1.96 | 0.55, 0.52 |
| Accuracy after 28 s | 91.5, 91.7 | 92.5 |
| Samples/s | 85,000, 88,000 | 70,000, 74,000 |
| Fashion-MNIST, seconds to 88% | 8.1 | 7.4 |
| Million samples until then | 0.67 | 0.57 |
| Accuracy after 16 s | 88.8 | 88.8 |

One load machine missed the start of the last column's Fashion-MNIST run, which had 390 clients.

The targets were 6 s, and half the time on Fashion-MNIST. Both are missed. The clients' processes used
79 to 84% of their cores, beside the network's tunnels, so the load machines set the rate. At 0.4.0's
rate, that is with an optimizer as cheap as Adam, these samples would still take 6.7 to 7.2 s. So 6 s
needs fewer samples as well. On Fashion-MNIST no gain is established.

## The merge's rate

The rate grew as the square root of a round's batches, to 10 times at this load. The cap gained 7 points
at equal samples in the table above. In the emulation a cap of 0.005 raised Fashion-MNIST from 87.2 to
87.8% after 6 s. Muon's rate now stops at six times `learning_rate`, unless the task sets its own cap.
Writing the cap into the reference task's file was tried first. It protects no other task, and makes
a copy of that file invalid under the rules `sum` and `mean`.

## Whitening the merge was not kept

A preconditioner from activations would have to be erased when a clinic leaves. One from the summed
gradients need not: the trial whitened a weight's channel axis and its kernel axis, each with the
gradient's second moment along it. On the cluster it led early and had lost that lead before 88%.
These are single emulated runs on Fashion-MNIST with whitened heads, and the best of two or three
settings for each preconditioner:

| Preconditioner | Accuracy after 6 s | Milliseconds for a merge |
|---|---|---|
| None | 87.2 | 4 |
| **None, with the cap** | **87.8** | 5 |
| Gradients, by axis | 87.4 | 9 |
| Gradients, the whole patch | 87.5 | 29 |
| Activations (K-FAC) | 87.8 | 20 |

On synthetic images, whitening by axis reached 90.1% and the cap 90.9%. Whitening together with a cap was
worse than the cap alone. An earlier decay and a merge momentum of 0.7 each lost about a point.

## Forgetting, joiners and other tasks

`python -m experiments.learning forgetting VARIANT --seed 1`, with the optimizer chosen for each group.
In `short`, 24 clients take 200 steps and go absent, and 8 joiners take 200.

| Variant | Founders, joiners | Founders' score | Their mean loss | The worst one's | Joiners' score |
|---|---|---|---|---|---|
| `short-synthetic-replay` | Adam, Adam | 84.0 | 0.3 | 2.7 | 92.0 |
| | Adam, Muon | 85.1 | 0.3 | 2.5 | 93.4 |
| | Muon, Adam | 91.9 | 0.0 | 0.7 | 93.7 |
| | Muon, Muon | 91.8 | 0.1 | 0.5 | 94.2 |
| `short-fashion-replay` | Adam, Adam | 86.7 | -0.3 | 0.5 | 81.8 |
| | Muon, Adam | 87.7 | -0.1 | 0.8 | 81.8 |
| | Muon, Muon | 87.2 | 0.1 | 1.3 | 81.8 |
| `short-multilabel-replay`, in AUROC | Adam, Adam | 90.1 | -0.1 | 0.1 | 91.7 |
| | Muon, Muon | 94.7 | -0.1 | 0.1 | 95.0 |
| `three_batch_norm-synthetic-replay`, at the worst moment | Adam, Adam | 92.2 | 0.3 | 0.7 | 93.7 |
| | Muon, Muon | 92.2 | 0.5 | 1.1 | 93.9 |

The longer `quiet` scenario ran only with 5 iterations. The worst client lost at most 0.7 points on synthetic
images (Adam: 0.9), and 0.15 AUROC points on the multi-label task (0.12). Its Fashion-MNIST run hit a time limit.

`paper five_classes --scale 0.25` is too noisy to rank the optimizers. By seed, Adam scored 79.9, 78.5 and
73.1, 5 iterations 77.7, 78.3 and 78.9, and one iteration 75.1 and 79.1.

Pretrained heads keep Adam. `film-forgetting small-joiners` with ResNet-18 and 5 iterations gave these
AUROCs for two seeds. Adam was not run at the higher scale, so that gain may be the rate's alone.

| Optimizer and `head_learning_rate_scale` | Founders | Joiners after 3 epochs |
|---|---|---|
| Adam, 0.00088 | 97.5, 97.5 | 96.9, 96.8 |
| Whitened Muon, 0.00088 | 97.2, 97.3 | 97.5, 97.5 |
| Whitened Muon, 0.0088 | 97.6, 98.1 | 99.0, 99.3 |

## Slow links

In `experiments.learning.late_gradients` (synthetic, two seeds), gradients that were one update late
from the first step cost Adam's founders 1.6 and 4.6 points, and whitened Muon's 0.2 and 0.0 with
5 iterations. There, the prediction of the next weights made no difference to Muon.

`python -m experiments.link_accuracy DATASET` compares overlapped `int4` steps with prompt float32 ones,
through `Trainer` and a real server. These are changes in points, with their standard errors.

| Data | Seeds | Founders | Joiners |
|---|---|---|---|
| Synthetic | 6 | -0.03 ± 0.05 | 0.00 ± 0.04 |
| Fashion-MNIST | 5 | -0.34 ± 0.07 | -0.04 ± 0.08 |
| That without overlap | 5 | -0.09 ± 0.12 | +0.07 ± 0.14 |
| That with overlap, but without the prediction | 4 | -0.23 ± 0.08 | -0.02 ± 0.20 |

On Fashion-MNIST the six clinics lose 0.24 points on average, within the target of 0.3, but the founders
alone are not. Dropping the prediction under Muon may recover a part of that; four seeds do not establish it.

`python -m experiments.train_link train --images 5000` gave 107, 114 and 113 samples/s at 5 Mbit/s and
80 ms, on a busy machine. The heads uploaded 4.3 to 4.5 KB a sample, which allows about 143. Young Adam heads
had uploaded 3.7 to 4.3 KB in [an earlier measurement](pending-client.md).

## Checkpoints

A checkpoint names its optimizer, and one without a name is Adam's. That was not enough: release 0.4.0
loaded a Muon state into Adam, crashed in its first step, and saved the state again without the name.
Then neither release could continue. A Muon checkpoint now has format version 2, which 0.4.0 refuses.

## The rest of the way to 6 s

The emulation was set to the cluster's 72,000 samples/s and rounds of 80 ms, and reproduced its 7.0 s. Full runs
have 400 heads and give seconds to 91%. Screening runs have 100, and give the accuracy after 4 and 6 s. Each is
one run, and two seeds of the baseline differ by 0.4 and 0.2 points.

| Change | Screening | Seconds |
|---|---|---|
| None | 79.9, 88.1 | 7.0 |
| No replay | 82.9, 89.6 | |
| Replay at 0.3 of its weight | | 6.1 |
| **Replay's weight grows with the clients' first 1,024 samples** | 83.4, 89.1 | 6.5, with the next row |
| **The whitening is refreshed in every eighth step** | 79.3, 88.2 | |
| That from the fourth step, in every sixth | 76.6, 87.7 | |
| Two iterations | 83.3, 89.3 | 6.9 |
| Three; five | 80.5, 89.0; 81.0, 88.8 | |
| The heads' rate halved; doubled with an earlier decay | 77.6, 87.9; 77.5, 87.5 | |
| It decays after 5; 20 steps | 79.1, 87.7; 79.9, 88.0 | |
| 0.3 of the rate for the first convolution | 80.8, 88.4 | |
| Damping 0.05 | 78.1, 87.7 | |
| The merge's cap at 0.004 | | 7.3 |
| A moving average of the tail is scored | | 6.9 |
| The merge is whitened by activations | | 7.0 |

| Added to the two bold rows | Seconds |
|---|---|
| Rounds of 55 ms | 6.0 |
| A merge momentum of 0.8 and a lookahead of 1.7 | 6.5 |
| Half the local rate | 6.6 |
| The heads' rate falls as 1 / step², and 0.3 of it for the first convolution | 6.6 |

Rows from a client's first steps hold the outputs of an untrained tail, and replay distilled those at the live
rows' full weight. That was the largest loss. Two iterations lead early, but have lost the lead at 91%, and cost six
small Fashion-MNIST clinics 0.7 and 0.9 points. The rarer refresh cost them nothing (85.67 and 84.08, against 85.67 and 84.12).

With both changes, seed 1 of the checks [above](#forgetting-joiners-and-other-tasks) gave these figures, on a build with other
changes to replay too. Pretrained heads use Adam, and were not run again.

| | Founders' score | Their mean loss | The worst one's | Joiners' score |
|---|---|---|---|---|
| `short-synthetic-replay` | 91.8 | -0.1 | 0.3 | 93.7 |
| `short-multilabel-replay` | 94.0 | -0.1 | 0.0 | 94.7 |

The five-class case scored 73.1, the low end of the 73.1 to 79.9 above.

**The cluster did not confirm the emulation.** 18 servers and 20 load VMs, all of 4 cores, ran the builds alternately. The later
one also replays a quarter as many rows, and has the other changes of that period. The load VMs set the rate.

| | ae0e9e8 | With both changes |
|---|---|---|
| Seconds to 88% | 6.9, 7.2 | 6.9, 6.4 |
| Thousand samples until then | 378, 408 | 385, 373 |
| Accuracy after 9 s | 90.7, 90.5 | 90.7, 91.0 |
| Samples/s | 56,300; 58,300 | 57,900; 59,400 |

The direction is right, but two runs each establish no gain, and 91% still takes over 0.5 million samples.

**Nothing halved the time on Fashion-MNIST.** The emulation took 8.8 s to 88%, 8.6 with the whitened merge, 8.9 with the
lower replay weight, and over 9 with two iterations. After 4 s, which is the target, the best of them had 85.3%. So the
whitened merge gains nothing once the heads are whitened and the rate is capped, and no statistics of activations are kept.

**A head's step has no dominant cost.** Of about 23 ms for 32 images, generating them takes 2.4, the passes 12, the codec
over 3 and the optimizer 3.2. The refreshes were a third of the optimizer, and after the first eight steps there are now
3 for every 8 of before. Autocast saved a quarter of the passes, and was again left out: whitening amplifies the fine
contrasts that bfloat16 rounds. The servers' bfloat16 layers and batches in chunks of 8 were no faster than PyTorch.

A program that used `Trainer` paid far more, since only the command line tuned glibc. Each step faulted in 1,700 to 2,300
pages, and now at most 24. Without the client, a step took 28.9 ms of CPU time untuned and 17.9 tuned. Through `Trainer`, on
a very busy machine, it took 34.5, 33.3 and 40.1 ms before, and 23.6, 29.9 and 41.3 after.

### No rule for other new heads

The hope was that only deep heads overfit. Six clients trained shallow ones against the sequential tail.

| Head | Synthetic, step 60: Adam, Muon | Fashion-MNIST, step 400: Adam | Muon |
|---|---|---|---|
| Two convolutions with BatchNorm | 71.5, 86.1 | 85.9, 84.0 | 85.6, 84.0 |
| One 7x7 convolution with BatchNorm | 62.8, 87.1 | 86.2, 84.8 | 85.9, 84.8 |
| Two convolutions without normalization | 60.9, 88.6 | 86.6, 84.0 | 85.6, 83.6 |

Muon wins the start by 15 to 28 points, but ends 0.3 points lower on average on small datasets, and lower in five of six
pairs. A clinic trains for far more than 60 steps, and a `--head` function may load trained weights, which Muon's first
steps overwrite. So the default stays with the reference head, and `--optimizer whitened_muon` serves the others.

## Earlier figures

On the same kind of VMs, releases 0.4.0 and 0.3.0 had reached 91% in 24 and 43 s, and in 24 and 101 s with
20 Mbit/s for each clinic. At 5 Mbit/s, six clinics of 0.4.0 on their own VMs had trained 135 to 144
samples/s in their first epoch and 180 to 192 in their second. That was not repeated with Muon heads.
