# Two documented procedures lost data when followed literally

**Found by** an independent test of the operator's tools, run by a model.

| Symptom | Cause | Fix |
|---|---|---|
| A single server started empty after `replace-server` with its own address. | The page said to delete the data directory, which is safe only with three or more servers. | The page says so first, and the command says where the data must go. It is not refused, since it also replaces a single server's key. |
| Abandoning a recovery brought back a clinic that had been removed on the recovered servers, with its cached rows. | The originals cannot know of it, since the two sides refuse each other. The page named only lost steps. | The procedure now repeats those changes. |

**Cost.** None.

**Test.** `test_replacement_opens_only_data_from_after_the_recovery` checks the command's output. The second fix is only text.
