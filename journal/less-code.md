# Removing code, and what could not be removed

## The problem

The Python source had 35,243 lines in 0.4.0 and 39,102 after the [move to packages](package-layout.md).
A review of 0.4.0 had estimated that about 750 lines could go without a change of behaviour. The goal was
a source that ends shorter than it started. **It was missed:** the changes below add 81 lines in total.

## Where the growth came from

Each figure is the sum of the commits' net lines under `src/`, from `git log --numstat`.

| Period | Lines | Total |
|---|---|---|
| 0.4.0 | | 35,243 |
| Up to the move: commits that added lines, nearly all features and fixes | +4,312 | |
| Up to the move: commits that removed lines | -453 | 39,102 |
| Since then: features, of which releases are 1,681 and thresholds with scores 503 | +2,979 | |
| Since then: the changes of this entry | +81 | 42,162 at `4460db8` |

Of those 42,162 lines, 6,883 are blank, 3,956 are imports, and 3,740 are comments and docstrings.

## Each change

| Change | Lines |
|---|---|
| Nine blocking methods are derived from their coroutines by `make_blocking`. | -28 |
| The request to leave is inlined into its caller. | -10 |
| The commands share their number type, `--json` and `--timeout`. | -5 |
| One function checks the format version of versions, backups, histories and small values. | -4 |
| Comments cite the journal only beside switches that are off. | -3 |
| The load client records failures and results in one place each. | +1 |
| `TaskSettings.is_multilabel` replaces eight comparisons of the loss's name. | +4 |
| `server/ipc/calls.py` serves three kinds of calls. Its users lost 47 lines. | +11 |
| Longer names wrap lines. | +34 |
| `etcd/member.py` is split into the supervisor and `DiskTracker`. | +35 |
| `clinic/scans/labels.py` is split into the file's loop, `ColumnRoles` and `RowParser`. | +46 |

The wrong guess was that shared logic means fewer lines. The copies were 5 to 15 lines each, and a
shared function costs about that much in its signature, its docstring and its callers' imports.

On a busy machine, `cutlayer bench --servers 3 --workers 1
--clients 16 --processes 1 --rate 1500 --duration 8 --warmup 3` took 1.57, 1.71 and 1.69 ms of the servers' CPU
time for a sample before the changes, and 1.60, 1.64 and 1.79 at `4a03227`, in alternating runs without a
violation. That commit has the shared calls, both splits and the blocking methods.

## What stayed

| Proposal | Result |
|---|---|
| One transport for the calls of nodes and of cache processes | They share the return, its errors and the matching of IDs, but not their connections. A node multiplexes calls on a lane that may drop frames. A cache process uses one connection for each call, because it must learn the callee's first version before it sends a key, and because a block must not delay other calls. |
| One checksummed envelope for all files | New files use `checked_format`. Versions, backups and the receipt must still be read as 0.3.0 and 0.4.0 wrote them, so a common envelope would add a format and remove none. The slots of `steps` and the key shares have fixed sizes and are overwritten in place. |
| `prometheus_client.Histogram` | The hand-written histogram is three lines, and takes 150 to 220 ns for an observation against 730 to 1,340. Its counts travel in a status reply, and the library already formats them. |
| `aiohttp.web.Application` | Routing a step took 5.3, 9.6 and 6.9 µs against 0.4, 0.6 and 1.1. That is small beside a step, but the worker's routes are three conditions, and the node's router gets messages instead of HTTP requests. |
| Shared path types for the commands | Tried: it added 22 lines, mostly imports. |
| Constructor arguments for all callbacks | Done for the renewal and the fault report. `on_answer`, `on_step_end` and `wait_until_idle` belong to objects that need their caller first. The first two have no default. |
| `FlushNotice` | It [gains](scale-out.md) with a large tail. |
| The autograd chain of `tail/cpu/` | It now serves float32 too. |
| The `acknowledged` ring, `start_step` and `WeightPredictor` | Each is documented behaviour, and users would gain nothing from its removal. |

The times are of three alternating runs in one process, on a busy machine. The client's second step path,
`FlushRequest`, `Client.call`, input folding and two of three quorum functions had already gone.

vulture reports only entry points, fields that are read by name and attributes of other libraries. Coverage
was not measured. A search for repeated runs of five lines found declarations and the signatures of
`Client` and `AsyncClient`. No function body of over 70 characters occurs twice in `src/`.

Three sample tables were written again in 134 ways, as spreadsheets and people save them. No variant gave
an image a wrong label. Findings written as `(1)`, `1-` or with an exponent skip their rows, with a report.

## Tests

`tests/virtual_time.py` runs a coroutine on a clock that advances instead of waiting. Converting the
relay's tests to it showed that one was vacuous: `test_recipient_requests_nothing_after_its_own_stall`
passed without the guard, because the first interval always counts a piece. It now stalls in the second
interval, and has a control. Five other rewritten tests were each run against a planted bug, and failed.

Tests with real sockets or processes keep their real sleeps. A virtual clock would advance while the
kernel or another process still works.

On a busy machine, 56 test files, most of which start servers or programs, took 2,166 s. The time goes to the
servers' timeouts and to new interpreters, which need 2.5 s of CPU time for torch and 5.7 s with an
optimizer. Both are what those tests check. The searches of memory, the suspected cause in
`test_memory_erasure.py`, were only a fifth of its time. So the tests stayed, and their schedule changed.

| Processes | Files ordered by their number of tests | The six longest first |
|---|---|---|
| 8 | 591 s | 529 s |
| 16 | 349 s | 286 s |

These times come from a model of xdist's scheduler, with the measured durations and 100 files of 20 s
for the rest of the suite. `make test` now gives each process two cores instead of four. On two cores
nothing changes.

A later run of the whole suite on a busy machine took 3,144 s in total. Its ten longest files, of 88 to 388 s,
are the ones that now start first. The longest, `test_one_function.py`, bounds the duration with 16 processes.
