# Repeats and flushes around a client's exit

## The problem

Four programs that followed the manual of 0.4.0 miscounted or failed.

| Program | Result | Cause |
|---|---|---|
| Catches Ctrl-C around a `with` block, restarts and resends its pending steps | They trained twice. | The exit closed the client a second time, without an exception, and that removed their records. |
| Resends `unknown_step_ids` after the block | They trained twice. | The block's flush acknowledged them, and an acknowledged step of a running process counted as done. |
| Exits with pending steps, with host names or in a child of `multiprocessing` | They were lost, with exit status 0. | `ThreadPoolExecutor` refuses work once the main thread ends, and asyncio resolves names in it. A forked child runs no `atexit` handler. |
| The README's example, restarted | `StepConflictError` | The killed run's step committed after the new run had read the ledger. |

The first two have one root. A record followed what the client had received, while a program acts on
what it has been told.

## When a pending step stops being repeatable

| Option | Verdict |
|---|---|
| At the next step after its background acknowledgement (0.4.0), with the second close fixed | It still depends on a race that the program cannot see. |
| After 64 steps, or at a clean close | The shortest rule. But a program that saves its position after each `train_step`, and has short epochs, would lose up to 64 batches at each crash. |
| Never: require `step_id` | No state at all, but the documented answer to `OutcomeUnknownError` would train twice. |
| Once `train_step`, `wait` or `flush` has reported it, and the program moves on | Chosen. The outcome depends only on the program's own calls. |

The last option has a cost. A frozen head with fixed batches and epochs below 128 steps, which never
waits and is then killed, has up to 64 batches of its next epoch answered as duplicates. We prefer
that to training a batch twice, and `step_id` avoids both.

To compare the first and the last, a program sent 1,500 one-row batches without `step_id` to three
servers with the counting tail of `tests/client/steps/test_pending_cluster.py`. A run saved its position
either after each `train_step`, or after a `flush` every 10 steps. It got SIGKILL or SIGINT after 0.1
to 0.5 s and was restarted. This was one run of a throwaway script for each version.

| Client | Interruptions | Trained once | Twice | Three times |
|---|---|---|---|---|
| 0.4.0 | 35 | 1,414 | 81 | 5 |
| Chosen | 89 | 1,500 | 0 | 0 |

The `steps` file keeps its format. It now holds 64 records or more for a program that never waits,
so `StepFile` reuses the parsed form of unchanged slots. That cache was not timed by itself. A first
version dropped fresh records after a recovery had rolled the ledger back, because their IDs looked old.

### A client that is left open

At first the flush at exit finished no step, in case the program had caught an exception. That dropped
batches without any fault. A program with a frozen head submitted 20 batches without `step_id` and
ran three times on the counting tail, so each counter should have been 3.

| The program's end | 0.4.0 | First version | Now |
|---|---|---|---|
| A `with` block | not run | 3 | 3 |
| A normal exit, or garbage collection | 3 | 1 | 3 |
| `sys.exit(0)` inside a `with` block | 3 | 1 | 3 |

The loss was not limited to 64 batches, because duplicates do not count as newer steps: every later run
trained nothing. A normal exit now counts as a `close`, unless Ctrl-C cancelled the last step. The cost
is that a program without a `with` block, which catches an exception elsewhere, trains its resent
batches again, as in 0.4.0. A SIGTERM handler that calls `sys.exit(0)` looks like the last row, and its
steps must be repeated, so that row is still 1 in a program with a signal handler. So is a `with` block
in a generator that is closed early.

## The flush at exit

| Need | Options | Choice |
|---|---|---|
| Name lookups and `fdatasync` after the main thread | Run them on the event loop, where one slow lookup stalls every client. Start a thread for each, which Python 3.12 refuses during its exit. | Sixteen daemon threads that start with the loop. |
| A handler in every process | `atexit` misses forked children. A permanent non-daemon thread would hang programs that join all threads. | `multiprocessing.util.Finalize`, which the main process runs too. |
| A failing exit status | `os._exit` discards the program's unclosed files. | Fail the interpreter's last flush of `sys.stderr`, which gives status 120. Forked children end in `os._exit` anyway. |

Two cases needed more. In a child, a thread can create its client after the handlers have run; a test
found this. A fork server's child imports the program before it discards its handlers.

With a stand-in for the client, the handler ran and set the status on Python 3.11, 3.12 and 3.13,
in the main process and with all three start methods. On 3.13 it cannot see that a child is ending
with an exception. Nor can it see an exception that the program caught, or that ended another thread.
Without a `with` block, the last reported step then counts as finished.

## One step path

`train_step` used `POST /v1/steps/N` and recorded its outcome itself. It is now a step that is alone in
the window and is answered by its acknowledgement. Two details keep its promises: it returns the
gradient of the attempt that was acknowledged, and a stream with `Cutlayer-Acknowledged` carries only
steps that the `acknowledged` file proves. Merging the paths also exposed a fault in `submit_step`: after
three unusable replies it said that nothing was applied. It now raises `OutcomeUnknownError`.

Both clients ran alternately against one server on loopback, with 200 steps of 32 float32 rows, on 32
shared cores. The ranges overlap, so the change is neither a gain nor a measurable cost.

| Three runs, in ms a step | `train_step`, median | Its CPU time | `submit_step`, median | Its CPU time |
|---|---|---|---|---|
| 0.4.0 | 29.2-32.0 | 9.3-12.7 | 24.9-25.8 | 12.4-13.5 |
| One path | 31.0-33.9 | 11.8-12.8 | 24.9-26.1 | 12.7-13.3 |

`Client.call` was undocumented and is gone. `start_step` and the `acknowledged` file stay, because
both are documented and their removal would give users nothing. Without the file, a frozen head's
interrupted batch would raise `StepExpiredError` in every later epoch.

## Figures that left the manual

They are of release 0.3.0 or earlier, with `train_step` and float32, on a busy 32-core machine.

| Situation | Result | `python -m experiments.` |
|---|---|---|
| 4 of 9 servers paused or black-holed | The slowest step of 18 clients took 0.9-1.2 s, and a first step 0.7-0.8 s. | `client_failover --rounds 4 [--black-hole]` |
| 5 of 9 down for 10 s | All steps ended 0.9-1.2 s after their return. | the same |
| 2 Mbit/s, 100 ms each way, a 2 s queue, 1% loss, BBR | 32 rows took 18-20 s, where the link allows 16.8 s, with no failover. | `client_link --steps 4` |
| 10,000 enrolled clients on 3 servers | Joining took 81-141 s, and `status` 0.09 s. A one-row step took 39.5-41.3 ms against 38.1-40.8 ms with one client, and 71 ms while their first cache blocks were replicated. | `enrollment --clients 10000` |
