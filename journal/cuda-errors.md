# CUDA's errors and defaults

Nothing here ran on a GPU. It rests on torch 2.13's headers and Python sources, on messages that users
have reported, and on tests that raise those messages on a CPU.

## Library failures

`ATen/cuda/Exceptions.h` reports a failure of cuBLAS or cuDNN as a plain `RuntimeError`, so the replica
rejected the clinic's batch as invalid, and a worker whose warm-up failed that way started anyway.

| Option | Verdict |
|---|---|
| Restart the worker, and have the batch resent | Rejected: a batch that causes the failure would restart every worker in turn. |
| Treat every such failure as a lack of memory | Not enough: after a device-side assertion the next library call fails too, and that worker would never recover. |
| **Synchronize the device, and then treat it as a lack of memory** | Kept. The synchronization raises a pending assertion, which restarts the worker. Otherwise the batch is resent, or the warm-up fails. |

Statuses about arguments, such as `CUDNN_STATUS_BAD_PARAM`, still reject the batch, since every server
would repeat them.

## Defaults

`torch.backends.cudnn.conv.fp32_precision` is `"tf32"` by default, which keeps 10 bits of mantissa. It is
now off. Matrix products already default to full precision.

Replay differentiates in evaluation mode, which cuDNN's recurrent layers refuse. Training mode with no
dropout would avoid that, but a tail's call of `flatten_parameters` would still detach its weights from
the replica's flat array. Without cuDNN that call does nothing, so recurrent tails run without it. The
cost in speed is unknown.
