# The task as replicated state

## Problem

In 0.3.0 each process read `task.toml` and the tail's code for itself. A follower with
`rule = "sum"` sent contributions of another size, which crashed the two unedited servers. An edited
learning rate applied whenever that server coordinated. A replaced worker read the files again and
disagreed with its own node. Also, a delta's unknown fields were dropped, and nothing checked the
tables of a snapshot.

## How the task enters a version

| Option | Result |
|---|---|
| In version 0 | Rejected. Each node derives version 0 from its own directory, so an edited directory with an empty disk derives another one, and 0.3.0 clusters would need a second mechanism. |
| The first coordinator commits its own | Rejected. With differing 0.3.0 files, an election would choose the task. |
| The same, but only servers with equal tasks connect until then | Chosen. A coordinator needs a majority, so it commits the majority's task. New, upgraded and recovered clusters share this path. |

It costs a new cluster two commits, for the task and the feature level. The coordinator waits for a
working worker first. Otherwise a `max_batch_size` that does not fit a GPU would be committed, with
no worker left to receive `configure`.

## A server with another task

The first plan kept such a server running without a vote, to answer `status`. It cannot load the
stored state under another rule, and its etcd member would still vote. It now sends its reason to
the peers and exits. They show the reason until it returns, or until they restart.

An edited tunable value only gives a warning: after any `configure` all files are out of date, and a
server must still restart. To tell an edit from an outdated value, the version keeps the text of
the adopted file.

Workers import a copy of the code, which the node restores from memory before each worker starts.
A zip archive in memory was rejected, because a tail may open files beside `__file__`. Installed
packages cannot be copied in general, so a worker checks their digest and refuses to start.
Functions of `cutlayer`, `torch` and `torchvision` count by name, or every upgrade would lock a
cluster out; the sizes of the stored tensors are still compared.

Not built: a command that accepts changed code. Even a changed comment needs a new cluster.

## The state checksum

The checksum is the XOR of one hash for each table entry, so a round hashes only what it changed.
It detects accidents, not forgery. With 600 ledger entries, 100 of them changed, on one core of a
busy machine (three runs):

| | Without | With |
|---|---|---|
| The coordinator builds a candidate | 0.05 ms | 0.32-0.34 ms |
| A follower applies the tables | 0.01-0.02 ms | 0.13-0.21 ms |

Hashing that whole ledger takes 0.25-0.39 ms, so here the incremental form gains only a factor of
two. It is kept because the registry and the block lists, which this measurement lacks, seldom change.

Two details would have caused false alarms. An int in a float field is decoded as a float, so the
coordinator hashes the decoded delta. A replaced server replays the first versions with newer
addresses, so the addresses count only after their first change.

## Rules for later releases

- A new field of a replicated record is `msgspec.UNSET`, and a new message or task key is unused,
  until the feature level allows it. An unset field changes neither the encoding nor the checksum.
- The default of a fixed key never changes, since servers compare their parsed files.

Only level 1 exists, so mixed releases are tested in the handshake alone.

## Check against 0.3.0

Three 0.3.0 servers with three different learning rates trained 190 steps, one server missing the
last 130, and were killed. After the upgrade they did not commit, and `status` named the values.
Once two files agreed, all three became healthy with one digest, an equal export, 128 cached rows and
a warning for the third file. A 0.3.0 client then trained 300 steps during 27 `configure` commands.
Its slowest step took 165 ms, against 151 ms before the upgrade. The 0.3.0 backup restored.
