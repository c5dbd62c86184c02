# Public head weights, frozen heads and augmentation

## The problem

A clinic that omitted `--head-weights` trained a random head against a pretrained tail, and nothing said so.

## Where the weights live

| Option | Cost |
|---|---|
| In the replicated state | Every snapshot and backup grows by the head, 73 MB for DINOv2-S. |
| In the task directory | The node keeps that directory in memory, and each new worker reads it whole. |
| Sent by the node, like an export | Each download passes through the process that commits. |
| Files named by digest, which workers send from disk | Chosen. A manifest in the task directory puts the digests under the committed digest of that directory. |

These costs were read from the code, not measured. The client verifies the digest inside its retry loop, so
a damaged copy is one more bad reply. With three servers, of which one had lost the files and one had damaged
ones, `cutlayer train` started from the right weights.

A head that the public weights do not fit is an error. Skipping them would bring back the silent random head.

## Frozen heads

Freezing is a setting of the task and not of a step, so batches, their digests and the ledger are unchanged.
The reply to a step shrinks to under 100 bytes. The server saves only the input gradient of the tail's first
layers: 157-167 ms a step against 165-181 ms ([measurement](model-splitting.md)), and those ranges overlap.
The client returns zeros as the gradient, so that `StepResult.gradient` stays a tensor.

## Augmentation

Small rotations, shifts and changes of scale and gamma are on by default. Flips are left out because sides
matter in a chest film, and enlargement because it cuts off the lungs' edges. The ranges were chosen, not
tuned, and their effect on accuracy has not been measured.

The random numbers need no seed: the position in the data comes from the ledger's sample count, not from a
batch's content. `train` was killed with SIGKILL in its first epoch and started again. After 4 epochs of 423
films, the cluster had counted exactly 1,692 samples.

## Augmentation's effect on the reference task

One clinic ran `cutlayer train` on 4,510 synthetic images, twice for each setting. The accuracy is on 490
held-out images, so its standard error is 1.4 points. Real films were not compared.

| Epochs | With augmentation | Without |
|---|---|---|
| 3 | 89.0, 84.1 | 89.0, 88.0 |
| 10 | 90.2, 91.8 | 89.4, 88.6 |
