# Suspected faults of operation that led to no change

Independent tests and reviews, run by models, listed these. Those in the table were examined by reading the code, and by a run where one is described.

| Suspicion | Finding |
|---|---|
| `--failure-timeout` scales neither the peers' connect timeout of 1 s nor their stall timeout of 3 s | Either only causes a reconnect after 0.1 s. Failure detection does not use them. |
| A suspended clinic can still hold a pool with uploads | It is bound by the same [limits](bug-slow-transfers-block-other-clinics.md) as an active one. |
| With slow transfers and frequent leaves, six generations of a worker can live at once | Ending them sooner would abort other clinics' transfers again and again, and replacing them less often would delay erasure. |
| At 10,000 clinics, erasing a leaver's history takes longer than a score report's timeout | The node does not cancel the request, so the report is stored after the erasure. |
| A changed comment in the tail's code stops a server | The server cannot know that an edit is harmless. It warns while it runs, and names the remedy. |
| After a recovery from an older backup and then from a newer one, a batch that was in flight raises `StepExpiredError` | True if the ledger moves 64 steps ahead. A step's record names no recovery, so the client cannot rule out that it was applied. The [remedy](../docs/client.md) is documented. |
| `backup` and `restore` hold the whole file in memory | True, and [documented](../docs/releases.md). |
| One of two loaded servers still runs 20 s after SIGTERM | True, and [documented](../docs/operations.md#restart-and-upgrade): its stop ends the majority, so it waits up to 120 s for its peer's cache rows, and the systemd unit allows 150 s. In a run it exited with status 0 after 25 s, in which 164 steps were acknowledged. It warned of an unflushed cache with 0.0 MiB queued, while its peer still took batches. |
| Block files take 13 MB under a budget of 2 to 3 MiB | Unlisted files expire after 120 to 150 s. In a run with faults and restores, four servers held 3.5 to 4.3 MB, and 120 s later exactly the listed 1.8 MB. |
| Deleting a release makes a concurrent request about another one fail with "try again" | True in 10 of 10 runs. Nothing was created, and each repetition succeeded. The [guard](releases.md) keeps a late retry from undoing a deletion, so the admin cannot retry by itself, and a guard for each name would have to store deleted names. |
| In a partial partition, `replace-server` moves a running server | True, and it acts like one lost disk. In a run on three servers, the peers refused the old server, which then had no majority, and the new one became healthy. All 1,371 acknowledged batches were applied once, and no cached row was lost. |

One more was run. It skips a step of the upgrade, and loses nothing.
The `replace-server` of 0.5.0 writes a directory that a newly recovered cluster refuses; the refusal names this release's command.
Its certificate has no generation, like those of the lost cluster, so accepting it would admit them too.
