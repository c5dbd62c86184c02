# The merge rule

## The problem

At peak, 60 replicas merge 150 batches at once, one round late. The rule must learn like one
sequential tail, give the same bytes on every node, and be small and quick, because the coordinator
computes it and sends it to every peer inside each commit.

## The rule

Prototype results (Fashion-MNIST, 300 clients, 60 replicas, balanced accuracy):

| Rule | Accuracy |
|---|---|
| One sequential Adam tail | 77.6 |
| Mean of weights (the paper's) | 72.8 |
| DiLoCo; FedAdam; plain sum | 73.3; 70.4; 26.5 |
| Clipped local SGD, summed gradients, outer Muon with a lookahead | 78.3 |

The last is the default. `mean` stays for comparison; it uses local SGD, where the prototype's 72.8
used local Adam, because a replica keeps no optimizer state. `sum` exists to check exactly-once
delivery on real weights, so it has no schedule, weighting, decay or rounding.

## The same bytes on every CPU

Matrix products round differently on different CPUs, so nodes cannot repeat the Muon step.

| Option | Bytes per version and peer |
|---|---|
| Send weights, momentum and lookahead | 2.9 MB |
| Send the gradient and let nodes derive the rest | 1 MB, but the digests would differ |
| Send the gradient and the step as bfloat16, and apply them elementwise (`baseline`) | 972 kB |
| The same with hidden matrices as int8, one scale per 128 values (chosen) | 509 kB |

A contribution shrank likewise, from 486 to 254 kB. Biases, normalization parameters and the output
layer stay float32: they are few, and Adam would notice a rare class's gradient rounded to zero.

A test applies the same updates in a process with NumPy's and PyTorch's vector paths disabled, and
compares the bytes. The momentum of a dead unit would decay into subnormal numbers, which are slow,
so adding and subtracting 1e-20 flushes it.

The cost of int8 was measured in a one-process simulation of the real replica and rule: 24 synthetic
clinics with private heads, 6 replicas, 200 rounds of 24 batches merged one round late, no replay,
and 400 test images per clinic on its own label mix.

| Between servers | Round 50, seeds 0-2 | Round 200, seeds 0-2 | Mean |
|---|---|---|---|
| float32 | 61.9, 66.4, 66.5 | 86.2, 85.8, 85.4 | 85.8 |
| int8 | 61.9, 66.0, 66.5 | 85.8, 85.8, 85.0 | 85.6 |
| int8 again, with other rounding in the tail and in Newton-Schulz | 61.6, 66.1, 66.1 | 85.1, 85.7, 85.6 | 85.5 |

The two int8 rows differ by up to 0.7 on one seed, so the loss of 0.3 is not established. Nor is it
excluded by three seeds.

## The time of a merge

`python -m experiments.tail_compute`, CPU milliseconds on one idle AMD EPYC (Zen 3) vCPU, ranges of
three runs. The first and last rows were timed alternately.

| | `compute_update`, 9 sums | `apply_update` | `encode_sum` |
|---|---|---|---|
| `baseline` | 9.41-9.95 | 0.35-0.41 | 0.14-0.15 |
| Newton-Schulz on the Gram matrix, bounds instead of a trial `apply_update`, int8 | 5.29-5.69 | 0.47-0.51 | 0.34-0.36 |
| And OpenBLAS instead of MKL | 4.85-4.98 | 0.48-0.49 | 0.32-0.33 |

By itself, the trial application cost 0.4 ms, and int8 adds about 0.2 ms per encoding, of which a
merge has two. The Gram form accounts for the rest: 10 products with the wide matrix become 2, and
it stays within 1% of the float64 iteration, down to rank 1.

For the three matrices alone (Zen 5): MKL 3.8 ms, oneDNN 3.1, OpenBLAS 2.6, and an exact
eigendecomposition 3.8.

For the ResNet-18 example (8.4 million parameters, a 17 MB update), one call on a busy Zen 5 core
then took 0.76 s for `compute_update` and 0.05 s for `apply_update`. merge-path.md has what followed.

## Mixed batch sizes

The prototype used only batches of 32. Unweighted, a batch of 1 would count as much as 32 samples.
Weighted by rows, a batch of 512 would take a local step 16 times as long. The weight is therefore
N/32 up to 32 rows and its square root above. Unclipped, 32 batches of 1 then sum to one batch
of 32, and a large batch has the noise of one ordinary batch. The merge's `sqrt(n)` uses the sum of
the weights. This was derived, not tuned; tests show learning at sizes from 1 to 512.

## Weight decay

In the prototype the weight norm grew from 28 to 52 over 29 million samples. Decay is part of the
step, so nodes need no extra arithmetic. It skips parameters that got no gradient. At first it
skipped vectors too, which then grew without limit (fine-tuning.md).

## Buffers

Each batch reports the buffers that it changed, times its row count, and the merge divides.
Unchanged buffers are left out, because summing and dividing would let constants drift, and would
reject a mask that holds `-inf`.

Activations of 1e5 are finite and allowed, and one such batch would set a running variance to 1e9
for some 200 merges. A batch may therefore raise the variance by at most half. The first version also
let it move the mean by half a standard deviation. That was not enough: all channels moved at once,
and a third of a small tail's predictions changed. The mean's limit now shrinks as the batch exceeds
the variance bound. Legitimate statistics 10,000 times the initial ones are reached within 60 merges.

## Replay

Replay is a separate pass in evaluation mode, as the teacher's was, so rows of different clients
share no statistics and no buffer changes. It is clipped by itself (the prototype found at most 0.3
points between joint and separate clipping). The limit grows with the square root of the number of
batches that its rows stand for. If the pass overflows, it is dropped and the live batch proceeds.
