# Independent check of the promises

The project's tests and its history checker share an author with the server, so they can share its
mistakes. This check was made by a model that did not read the source, the tests, the benchmarks or
the journal, and did not use `cutlayer bench`. It worked from the requirements, the public interface
and `docs/`. Its harness is not in the repository.

No history violated P1 to P4, P8 or P9. One error message leaked a client's name, and a toy task
forgot more than T9 allows.

## Method

The tail has one weight per (client, batch) and a loss that is linear in them. With `rule = "sum"`,
a learning rate of 1 and no local steps, an export counts how often each batch was applied. Each
gradient echoes random values from every row that was sent, and shows every client's count in the
weights that computed it. The outputs are always 0, so replay adds no gradient and can stay on. It
was on with 3 and 5 servers, and off with 1.

Sixteen client processes record every send and reply. Thirteen use the library: with and without
`step_id`, with short timeouts, through a relay that drops connections, killed and restarted, on a
restored state directory, suspended, leaving, absent, or joining during a fault. Three speak HTTP:
one step to three servers at once, two payloads under one step ID, and an abandoned request with
its resend. They also resend old steps. After a certain refusal, a library client moves to another
batch, so a refused batch that was applied shows in the export.

| Servers affected | Faults |
|---|---|
| The largest minority, with the coordinator | Kill, pause, wipe, restore from a copy, overwrite in place, corrupt the version and cache files, corrupt every file |
| A majority or all | Pause; kill and restart; kill again during recovery; stale servers and a wiped one while the other holders are paused |
| One | SIGTERM; kill its workers and etcd |
| Any | 35 s of overlapping pauses of servers and single processes, with occasional kills |

The tail is exported after each fault. To test the checker, each history is doctored in seven ways:
a batch applied twice, a lost batch, a reply marked as a wrong gradient, a lower version, older
weights, a refused batch applied, and one version with two sets of weights. It caught all seven in
every history.

## Counts

Two complete runs of four minutes, on a shared 32-core machine with a load average of 11 to 54.

| Commit | Servers | Sends | Acknowledged | Of those, duplicates | Refused | Unknown | Batches applied | Violations |
|---|---|---|---|---|---|---|---|---|
| bd52a73 | 1 | 3,818 | 2,618 | 561 | 1,005 | 185 | 2,222 | 0 |
| bd52a73 | 3 | 8,311 | 6,833 | 1,032 | 1,100 | 357 | 6,129 | 2 of P5 |
| bd52a73 | 5 | 9,765 | 8,046 | 1,103 | 1,287 | 412 | 7,307 | 1 of P5 |
| 11b76fc | 1 | 3,413 | 2,221 | 474 | 1,027 | 158 | 1,888 | 0 |
| 11b76fc | 3 | 9,157 | 7,502 | 1,077 | 1,234 | 399 | 6,758 | 0 |
| 11b76fc | 5 | 9,915 | 8,179 | 1,130 | 1,302 | 418 | 7,417 | 0 |

A send without an outcome belongs to a client that was killed.

## Promises

| | Promise | Evidence |
|---|---|---|
| P1 | A batch applies at most once | Every count is 0 or 1, with one payload per step ID. |
| P2 | An acknowledged batch survives | It is in every later export, and the ledger equals the weights. Copied and wiped majorities refuse batches. |
| P3 | The gradient is for the activations sent | Every echo is exact. `sum` and `mean` match a local backward pass within 2e-5, with BatchNorm, replay and a custom loss among the cases. |
| P4 | Versions never go backward | Holds for numbers and weights. The number rises across `restore` and `recover`. |
| P5 | Private data stays private | Wrong roles get 403. See finding 1. |
| P6 | Joins during training | Joins during faults, and 37 at once into a full cache. |
| P7, T10 | Erasure | A leave with a minority off takes under 1 s. No rows stay listed, block files are deleted, and later steps are refused. |
| P8, T6 | Refusal without a majority | No refused batch was applied and no call hung. Errors within 0.4 s; a step within 0.7 s of resuming a paused majority. |
| P9 | No mixed versions | All observed weights form one chain, and a version has one digest. |
| P10 | A bounded, fair cache | Under a 4 MiB budget, an absent and a busy client keep equal shares. An absent client's listed rows survive every fault. |
| P11 | No forgetting | See finding 2. |
| P12, T7 | Bad links cost only their owners | Stalled uploads delay no step past 2 s. 32 rows pass at 2 Mbit/s. 200 resends within 2 s are duplicates or get 503. |
| P13 | No batch corrupts the tail | 26 invalid batches, bodies and step IDs change no weight. Extreme valid batches leave it finite. |
| P14 | No growth | Descriptors and version files stay bounded, and a server's memory grows by under 10%, over some 5,000 versions. |
| T5 | Failover within 2 s | Slowest step 0.6 to 1.0 s; 1.7 s in an earlier run at a load average of 93. |
| Docs | Commands and lifecycle | `init`, `server`, `up`, `invite`, `join`, `status`, `export`, `suspend`, `leave`, `backup`, `restore`, `trust-disk` and `recover` work as written. Ctrl-C, SIGTERM and SIGKILL leave no process. |

## Findings

1. **An error named another client.** When a duplicate voided a contribution, other callers were
   told `step 80 of client 'c6' is a duplicate`, a joiner without a certificate among them. At
   11b76fc the same error names no client.
2. **Replay reduces forgetting on a toy task, but not to T9's bounds.** A perceptron tail learns
   classes 0 and 1 from one client, then classes 2 and 3 from another, with default settings. Three
   runs are in the table below. The absence is shorter than the 2,000 batches after which replay
   raises a row's weight, which may be the cause; that was not tested.
3. **`cross_entropy` was not plain cross-entropy, and no page said so.** Gradients were 5 to 17% off
   a local pass until the client's log label counts were added to the logits. The check's first
   guess was a P3 violation. `docs/task-file.md` now describes `balance_labels`.
4. **Under `muon`, an idle replica's weights are not the committed ones.** The difference is
   proportional to the learning rate. `docs/architecture.md` now says so.
5. **Misleading messages.** After a rollback of all disks, a client is rightly refused, but is told
   that the servers have no majority or are not ready. Without a majority, `status` showed a running
   server as down. At bd52a73 ordinary faults logged `Fatal error on SSL protocol` with a
   traceback; the run at 11b76fc had none.

| Steps of the first and second client | First client's accuracy with replay | Without |
|---|---|---|
| 300, 600 | 94.6 to 87.8 | 98.6 to 46.8 |
| 200, 400 | 94.8 to 73.8 | 99.4 to 71.6 |
| 200, 400 | 98.2 to 92.2 | 98.6 to 78.4 |

## Not checked

- Network partitions, power loss and unsynced writes, and 9 servers.
- Timing at peak load, and T7's bound on p99: the load was about 30 small batches a second.
- Growth over hours, and accuracy against a sequential tail.
- That erased keys are unrecoverable, and what the clinic commands send.
- The counting histories under `muon` or with local steps, which make counts inexact.

## Repeat

The same harness ran again on `a743f0a`, after the code review's fixes: 16,561 applied batches on 1, 3
and 5 servers, and no failed check. `cutlayer bench --faults --servers 5 --workers 1` ran beside it
with 26 server faults and 47,938 acknowledged calls, and had no violation; its slowest step under a
minority fault took 2.08 s on the shared machine. The independent harness has not run on separate
machines.

It ran once more on `b7b9e0b`, after the last fix (disk-loss.md): 18,035 applied batches, and no
failed check.
