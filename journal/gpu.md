# The replica on a GPU

No GPU could be had for this release either, so every statement here comes from reading the code, from the
emulated device of `tests/tail/test_device_placement.py`, or from a CPU. [cuda-errors](cuda-errors.md) covers failures.

## Copies of the whole tail

The open slot's sum stays on the device. But a worker submits its slot after each step for as long as a free one
can replace it, and a 34 MB tail had 16 slots. So the first 15 steps of every round each copied the whole gradient to
the host, the node added 15 arrays for each worker, and each rebase copied up to 15 back. A CPU worker computes only
a few such steps in a round, which hid this.

| Option | Verdict |
|---|---|
| **Slots of 32 MiB in all on an accelerator, and at least 3** | Kept. A large tail has at most two submitted sums at a time, whatever the rate of steps. The reference tail keeps 32 slots. A step that finds no free slot may commit one round later. |
| Keep the submitted sums on the device too | It removes only the copies of a rebase, and takes device memory. |
| Page-lock the shared memory | It should speed up each remaining copy, but cannot be checked without a GPU. |

## Synchronizations

Replay's row clipping compared each matrix layer's factors with 1 on the host, to save a CPU one copy. On a GPU
that waits for the device once for each layer. It now multiplies without looking.

A pass still waits for the activations' gradient, for each loss and for the gradients' norms. The reply needs the
first two, and the norms decide whether the batch is valid before it changes anything. A pass with replay also waits
for its rows' finiteness.

## One device process

Each worker has a CUDA context, and a GPU runs one context at a time. One process for all of a server's workers
would remove that time slicing and all but one copy of the weights, and would allow passes of many batches.

The design: workers keep HTTPS, decoding and encoding, and put activations in shared memory. The device process
serves `Replica.train_group` and `predict`, and owns the slots and the replay sampler. On a leave it stops before its
successor starts, so that the GPU never has to hold both.

It was not built, since nothing could verify it. Two measurements would decide: the total rate of 1, 2, 4 and 8
processes that each repeat `experiments/replica_step.py`'s step, and `cutlayer bench --device cuda` at those worker counts
against that script's plain PyTorch. Note that on an accelerator a shared pass still calls each layer once for each
batch, so it launches no fewer kernels.

## What ran instead

A server, the history checker, a killed worker, a leave under load and the clinic's commands ran on the CPU under
Python 3.12 and the CUDA build of torch 2.11. The node's imports and `load_kernels` make no CUDA call before it forks its first
workers. That was checked by replacing `torch._C._cuda_init` and `_cuda_getDeviceCount`.
