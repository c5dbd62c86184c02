# An independent check of pending steps, wire formats and bfloat16

A model that wrote none of this code read it, and checked its promises with a separate recorder and
counting tail. The clusters ran on loopback, on a shared and overloaded 32-core machine.
[An earlier check](independent-check.md) covers the fixes before it.

## Method

A batch is one counter and 32 random signs. Its gradient returns the signs and every counter of the
replica, so it shows which batch it belongs to and which steps its weights hold. The export shows how
often each batch trained.

Seventeen client processes use only the public interface. For 100 s, three servers are killed singly
and together, wiped, paused, partitioned and deprived of their majority. Workers are killed and paused,
and the coordinator is slowed until its role moves. There are three runs: a small tail, the same with
slow rounds, and a tail of 3 million parameters.

| Promise | Client programs and checks |
|---|---|
| A batch trains at most once (P1), and equal payloads are separate steps. | Repeats after timeouts, cancellations, Ctrl-C and SIGKILL, with and without `step_id`; threads; a fork; a copied state directory. |
| What `wait`, `flush` or `close` reports is durable (P2). | Each such counter is 1, also after all servers are killed. |
| A gradient belongs to its batch (P3). | The signs match in all five formats, with a strided buffer that is overwritten after each call. |
| An early gradient is no older than any acknowledgement (P4). | It holds every step that its client knew to be acknowledged. |
| No replica holds a step twice, and steps commit in order (P9). | No counter in a gradient exceeds 1. Versions rise with step IDs, without gaps. |
| Errors are true, and a minority gives no gradient (P8). | `UnavailableError` and `unapplied_step_ids` mean a counter of 0. Every program ends. |
| `predict`, `leave` and a normal exit wait for pending steps. | The prediction or the export holds them. |
| `Trainer` sends each image of an epoch once. | Every counter is 2 after two epochs with SIGKILLs and changing batch sizes. |

## Faults found

| Fault | How it showed | Fix |
|---|---|---|
| Ctrl-C could train a batch twice. The coroutine had finished, so its step counted as returned, but the caller never got the result. | 9 of 264 interrupts that were followed by the documented repeat. | The blocking client reports a discarded result, which makes its step repeatable. |
| The bfloat16 layers skipped a weight's gradient hooks, and the backward hooks of a GroupNorm and its ReLU. | Relative gradient errors of 0.7 to 2.0, where autocast had at most 0.08. | Such layers take PyTorch's path. |
| Inputs were rounded to bfloat16 before a leading normalization. | Activations of 300 ± 1 gave logits 55% off, where autocast had 0.4%. | Inputs are rounded only for an `nn.Sequential` that starts with a matrix layer. Other tails pay for a cast, which was not measured. |

## Results after the fixes (d21be03)

- The three runs had 48 server faults, 15,304 gradients, 13,749 acknowledgements, 507 interrupts and no
  violation. A client with a window of 64 had 2 to 4 steps pending on average, and at most 14.
- A planted bug, which acknowledges resent steps without consulting the ledger, caused over 1,500
  violations in each of two runs. It survived a run of 30 s whose four faults all hit the coordinator.
  The run with slow rounds was added for that reason.
- 25 tails matched PyTorch in outputs and both gradients over three local steps, in float32 and
  bfloat16. They have grouped, dilated and Winograd convolutions, shared and transposed weights, hooks,
  in-place layers, slices, attention and checkpointing.
- 20 heads matched in all five formats, with a relative error of about 0.1 at most in `int4`. Their
  outputs include zeros, negative, subnormal and huge values. Every format refused NaN and infinity.
- Muon's threaded merge ran with replay, bfloat16 and three faults of the coordinator. Clients at scales
  from 0.003 to 10,000 all reached 99%, their gradients included their gains, and all servers predicted
  the same bits after a restart with a wipe.

Not covered: power loss, GPUs, more than three servers, peak load, erasure, model splitting and
`freeze_head`.

## Limits that remain

Both are errors, not wrong results.

- An `int4` gradient is channels-last, so `view` fails on it, also in a head's custom backward function.
  `3e79681` has since made it contiguous.
- Under bfloat16, a tail that calls `view` only in a branch that the start-up probe misses rejects the
  batches that take this branch.

## Changed tests

| Test | Verdict |
|---|---|
| `test_etcd_damage.py` | As strict. The offline check would remove the damage before the online comparison, which these tests cover, could meet it. Three new tests run with that check. |
| `test_routing.py` | It had lost two cases: a recovered server regains clients, and a short pause costs few. Both are back, in the queue model. A 0.3 s stall cost a server 45% of its steps over the following seconds. The router now [ignores outliers](load-balancing.md#a-short-stall), and the old bound of 5% is back. |
| Its control of 1.5 instead of 2 | Adequate. It measures 1.94, and only has to exceed the router's own bound of 1.3. |
| `test_local_steps_and_merge_match_sequential_sgd` | As strict. The frozen bias is documented, and is still compared with the export. |
| The checker's `sample_count` of a leaver | Necessary, as a leave erases it. The last step ID and the counters are still checked. |
| `test_memory_erasure.py` | Stricter, but it now runs only as root. |
| `test_node_faults.py`, `test_worker_pool.py` | As strict. They select processes by role, and allow exactly one more shared socket. |
| `test_cache_node.py` | As strict together with `test_memory_erasure.py`, which replaces its assertion on a mock. Without root, that assertion has no successor. |
| The broken LUTs | As strict. Three files that were skipped must now decode to the right pixels, and other tests still cover the skip. |
| `test_only_positive_is_unreadable` | As strict. A run-length mask is now valid and has its own test, so this one uses other text. |
| `test_prediction_uses_the_exported_tail` | It failed on CPUs with bfloat16. It keeps its tolerance on a float32 cluster. |

## Killing the command

`cutlayer train` ran 2 epochs over 4,000 images on 3 servers, with a tail that counts each image. It got
SIGKILL 12 times with 2 or 3 steps pending, three times together with a server, and each run drew a new
batch size. Every image was counted exactly twice. `tests/client/steps/test_pending_cluster.py` has a short form.

## The repeat after the last fixes (3b96157)

Another model that wrote none of the code repeated the check. It found no wrong result and no loss, and
changed no source. Each check ran once. They ran together, at a load average of up to 60 on 32 cores,
so they measure no latency.

| Check | Result |
|---|---|
| The recorder above | 44 server faults, 13,186 gradients, 11,721 acknowledgements, 472 interrupts and no violation. Its checks of numerics, formats and merging passed too. |
| `cutlayer bench --faults`, 240 s | 20 faults of 19 kinds, 105,720 acknowledged calls, 4,850 duplicates and no violation. Its p99 of 1,012 ms missed the target of 500 ms. |
| `make demo SERVERS=3` in a fresh clone | 91.2% accuracy. The ledger held all 2,355 acknowledged steps after the failover. |
| 17 reproductions of faults in release 0.3.0 | Each gave the right result or a refusal. Three wipes in turn kept all 25,600 cached rows, and a slow batch was computed once. |
| `class_weights = [1, 8]` through `cutlayer train` and `predict` | Two groups of images had positive rates of 0.2 and 0.7. The mean predictions were 0.19-0.20 and 0.73-0.74 with `multilabel`, and with `cross_entropy` with and without `balance_labels`. Uncorrected weights would give 0.67 and 0.95. The cross entropy ended at 1.41-1.50, where its optimum is 1.36 with the weights and 0.56 without. |
| `freeze_head` on three servers with replay; two of three clinics leave while all train | The leavers' shares and blocks were gone from every server, and the running `cutlayer train` exited with the reason. The third clinic's ledger had exactly its 38,400 samples. The saved heads equalled the public weights, and the library's gradients were zero. |
| Four clients with 64 steps pending each | Slow rounds filled all windows before each of four coordinator kills. A kill of all servers followed, with 61 to 64 pending. Each of 3,535 steps trained once, in order. |

The reproduction of a key that outlives a leave passed vacuously for two reasons. It read an escrow key
as the leaver's share, and it searched only the node process, which no longer holds keys. A search before
the leave exposed the second reason. The corrected check searches every process of the partitioned
server. Two held the key before the leave and 20 s after it, and none did after 60, 120, 240 or 610 s.

Not covered: power loss, GPUs, more than three servers, model splitting, and misread label files or scans.

| Changed test | Verdict |
|---|---|
| `test_pending_cluster.py`, with cross entropy | As strict. Both gradients equal the old tail's bit for bit in 500 random batches, and the old file still passes. |
| Its first kill of the command, at 2 pending steps instead of 3 (9f09dbd) | Slightly weaker, and the commit gives no reason. The form with 3 passed in one run of one, and the `Trainer` test still kills at 3. |
| `test_muon.py`, with decayed vectors | As strict. The tolerance is unchanged, and the test fails if vectors get no decay or twice the decay. |
| `test_routing.py` (00be3ca) | Stricter. One test fails without the outlier filter, and another if the filter hides a lasting slowdown. The bound of 5% is tested on one seed, and [3 of 24 seeds exceed it](load-balancing.md#a-short-stall). |
