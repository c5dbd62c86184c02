# Packages by process and audience

## The problem

In 0.4.0, `server/` had 63 flat modules for three processes, and files named `cache_*` ran in all
three. `client/` held the client library, the clinic's trainer, the admin's library and the HTTPS
transport. `commit/` claimed to have no I/O, but held the version store and the etcd gateway.
Clinics imported four modules of `tail/`.

## The move

One script moved the files and rewrote imports, dotted names in strings, and paths in docs and
planted bugs. It was rehearsed three times on a copy, because the source kept changing until the move.
The contracts of import-linter came first, and showed which definitions were in the wrong module:

| Definition | Now in | Why |
|---|---|---|
| `require_role` | `protocol/records.py` | Workers imported it from the node. |
| `ErasureApi` | `server/node/control/erasure.py` | It runs in the node, and shared a file with the cache process's eraser. |
| `Profile`, `find_conflict` | `state/profile.py` | `recover` imported them from the peer handshake. |
| `KEY_RETENTION_SECONDS` | `server/ipc/cache_messages.py` | The node and the cache process both enforce it. |
| `REFERENCE_BATCH_SIZE` | `model/batch_size.py` | It made clinics import the merge. |
| `remove_client`, `audit_client` | `admin/erasure.py` | They made the client import the admin. |

## What stayed, and why

- `tail/input_folding.py` belongs in `model/`, but the docs of 0.4.0 publish its name, and a
  forwarding module would be code kept only for old programs. It is one of two exceptions in the contracts.
- The node imports the worker's entry point, because it forks its first workers. That is the other.
- `protocol/jit.py` was planned for `system/`. Its cache files now use the checked format, which raises
  a protocol error, so the move broke the layers.
- `server/setting_checks.py` serves both `init` and the node, so it lies below both.

## What failed

The first full test run after the rehearsal had 15 failures and 3 errors, although ruff and mypy were
clean. Most were imports inside strings: tests write `sitecustomize.py` files that shorten a server's
timeouts. Python only prints an error in such a file and continues, so those tests timed out instead of
failing at the import. Four of them had indented imports, and were missed a second time. The rest were
paths relative to `__file__`, and planted bugs that name a renamed method.

## Speed before and after

The move is 146e673, and its parent is 549dd65. They ran alternately, without a warm-up run, on a VM with 32 AMD EPYC
cores whose host was busy: its cores waited 96 to 167 s in total during each run.

```sh
cutlayer bench --servers 3 --server-cpus 0-11 --clients 64 --warmup 5 --duration 10
```

| | Samples/s | Server CPU ms for each sample | p99 in ms |
|---|---|---|---|
| Before | 5,408, 5,437, 5,674 | 1.85, 1.91, 1.87 | 995, 959, 966 |
| After | 5,386, 4,894, 5,706 | 1.87, 2.03, 1.84 | 1,073, 1,185, 934 |

No run had a violation. The median throughput is 0.9% lower, which is 0.4% below the earlier range, and the median
CPU time is equal. The later commit has both the best run and the worst, in which the cores waited 148 s against 96 s
in the run before it. These runs show no change, but could not show one of a few percent.

Of the 2,472 functions in `src/`, 2,458 have the same syntax tree in both commits. The other 14 differ in a module's
name or an import. Only one of those is on a step's path, where it reads the same constant under a shorter name.

## A newcomer's test

A model that had not seen the project got only the repository at 12ea5bd, and made three additions from
CONTRIBUTING.md. It ran them together on one server: a client trained three steps in the new format under
the new rule, and the new command answered. That took 80 s from opening the guide, and the first attempt worked.
The three were done together, so they have no separate times. All were then discarded.

| Addition | Files changed | What the guide did not name |
|---|---|---|
| A format of flat float32 values | A new codec, `protocol/tensors.py`, `protocol/task.py` | No file. It did not say that the module must have the format's name. |
| A rule of half the `sum` rule's rate | `tail/merge/__init__.py`, `protocol/task.py` | No file that this rule needed. Others need `tail/replica.py`, which tests a rule's name, or `server/setting_checks.py`. |
| A command that counts the clients | `server/node/control/administration.py`, `cli/admin/releases.py`, `cli/main.py` | No file that this command needed, but the function must be called `NAME_command`. A new class of routes needs `server/node/process.py`. A change of state needs two lists in `state/registry.py`, and a feature level in `state/task_state.py`. |

The guide also named no page of the manual to update. It now gives numbered steps for all three. Those for a
change of state come from reading the code, and were not tried.
