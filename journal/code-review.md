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

- The default worker count follows the CPU affinity, not a container's CPU quota. Pass `--workers`.
- A restarted worker that hangs before its first message, in the task's own import for example, is
  never restarted again. A time limit would also have to fit the slowest tail's start.
- Nothing limits the rate of anonymous handshakes and join attempts.
