# Code review

A model that had written none of the code followed one batch from the client to its commit, and
compared the code with the installed aiohttp 3.14.5, uvloop 0.24, PyTorch 2.13, safetensors 0.8 and
pydicom 3.0.2. It found no lost or doubly applied step. It found these defects.

## Defects

| Defect | Evidence | Fix |
|---|---|---|
| `POST /v1/admin/server-address` committed any host and port. Only the command line parsed them. | With the host `127.0.0..1`, both remaining servers of three exited with `UnicodeError`, which is no `OSError`. The address was then part of the committed state. | The node parses the address. |
| JSON integers are unbounded, and MessagePack's are not. | `seen_version` = 2⁷⁰ got status 500, and the node exited within 3 s. | The request types bound it. The other integers of a request were bounded already. |
| An exception while carrying out the commit machine's actions dropped the remaining ones, and a control handler caught it. | The 500 above. A dropped swap or write is never finished. | The driver ends the node, whoever called it. |
| `asyncio.wait_for` in Python 3.11 drops a cancellation that coincides with the result. | A test. A periodic task that calls a peer would outlive its cancellation, and a stop would hang. | `asyncio.timeout`. |
| After one health request, a connection without a certificate could stay for an hour, or for days by sending a byte every 19 s. | Reading. | It is closed 30 s after its handshake. |
| After a device-side assertion every CUDA call fails, so the worker would have failed every later batch while reporting itself alive. | Reading. The test mocks the error; no GPU ran it. | The batch is rejected, and the worker exits. Exiting without an answer lost: the client would resend the batch to every worker. |
| A control request could arrive while the node's task group was stopping, which raises. | Reading. | The worker pool stops first. |
| An invitation could expire beyond what `cutlayer invitations` can format. | Reading. | At most 3,650 days. |
| After the missing-state alarm, a client was told only that the server was not ready. | Known before. | The health reply carries the node's problem. |

## Dependencies

| Assumption | Fact | Result |
|---|---|---|
| aiohttp bounds the pipelined requests of a connection | 3.12.0, 3.13.5 and 3.14.0 have no such limit; 3.14.1 has one of 32 | `aiohttp>=3.14.1` |
| Importing pydicom needs no network | 3.0.0 fetches example files that its wheel lacks, on import | `pydicom>=3.0.2` |
| `mallopt` accepts an mmap threshold of 1 GiB | glibc before 2.35 refuses more than 32 MiB, and setting the trim threshold then fixes it at 128 KiB. From its source; not run | 32 MiB is set first |
| safetensors 0.5.0 and msgspec 0.19.0 suffice | The protocol and version store tests pass on them | unchanged |

## Wrong guesses

- A peer that dies during its TLS handshake might leave uvloop's transport without a socket, and so
  crash the node. With a reset, a close, a shutdown or a corrupt record, uvloop 0.21 and 0.24 both
  kept the socket and reported an `OSError` or the end of the stream. The test stays.
- An aborted handshake might raise something other than `OSError` in a worker. 6,000 connections
  that ended at six stages of a handshake or request left no log line, no descriptor and 6 MiB.
- A read-only server directory might crash a node when an address changes. That was handled.

## Structure

`StepStatistics` replaced other objects' callbacks, and expired abandoned requests after 600 s.
`StepService` now calls it, also when a request is abandoned. Feeding its histogram from the workers'
step times would remove one timer, but those include the client's upload and download, and the
latency alert should not fire for a slow clinic. Both timers stay.

`worker.py` was split, since it also held the connections' time limits. Two copies of a call to all
peers, of the stop signals and several of the commands' options became one each.

## Left as it is

- Nothing limits the rate of anonymous handshakes and join attempts.

## A second review

Another model read the server, commit, cache, merge and client changes from 45be681 to 2081358, none
of which it had written: the round's schedule, the relay, forked and replaced workers, tensor bodies
without copies and the cache's queue. It did not review `bench/` or `experiments/`. It found no lost or
doubly applied step.

| Defect | Evidence | Fix |
|---|---|---|
| A queued block that had been moved to the disk was verified only if its content was not the queue's own `b""`. A missing file yields that same object, so an empty block would have been listed. | Reading, and the identity was checked. | A flag, taken before the read. |
| Relayed proposals can overtake each other. The parent then replaced its successor as the one to acknowledge, until the resend after 1 s. | A test, which failed first. The simulation reorders messages, but passes with a delay of 1 s. | A proposal that is known to be committed replaces nothing. |
| The quota policy kept its state in two fields, and a deposed round's merge can overlap the next in another thread. | Reading. | One value. |
| As process 1 of a container, `train` exited with 0 after SIGTERM, because the kernel ignores the signal that it raises. | Reading. | It exits with 143. |
| A finding that the clinic never labelled got the probability 0, which reads as a confident negative. | Reading. | The cell is empty. |
| Two command-line options and the head's device handling were each written twice. | Reading. | One each. |

Suspicions that were wrong:

- `Tensor.aminmax` might skip a NaN in a vector's remainder. It reported NaN and both infinities at
  every position of 1 to 69 values, aligned or not, and at sampled positions of longer vectors.
- A reply that shares memory with its gradient might be overwritten by the next batch while it is
  sent. Autograd allocates each gradient anew, and predictions are copied.
- A forked worker might inherit a CUDA context or a key. The fork precedes both.

Left as it is:

- The timeout for a stalled merge doubles after each slow one and never falls. Lowering it after a
  fast computation would let a follower's short applies undo what its merges need.
- A node whose event loop is always over 40 ms late never requests missing pieces of a relayed
  proposal. It waits for the coordinator's resend, or fetches the version.
- A worker reads a batch before the node can refuse it. So a batch that a client sends after its leave
  can stay in the free memory of a worker that was already replaced, until that worker ends.
