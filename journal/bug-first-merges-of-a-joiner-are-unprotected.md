# A joiner's first merges ran at the full rate and without damping

**Found by** CI, in which `test_joiner_with_large_batches.py` failed once.

**Symptom.** After a joiner's first four batches of 512 rows, an absent client's sensitivity was 11.4 points below its baseline. The limit is 10.
After the next four it was 3.7 below.

**Causes.**

1. **The replay plan followed a timer.** The plan lowers the merge's rate and enables damping. The cache process updated it every 0.2 s, in which a small
   tail merges several large batches. A new client's replay already had its full weight, but the rate did not follow.
2. **The test's result was random.** Its seed fixed only the rows. Timing decided which steps shared a merge and which version computed the cached outputs,
   and the cache's generator has no seed. The absent client's own steps make its sensitivity [oscillate](threshold-oscillation.md): in 18 runs, its last
   evaluation before the joiner was up to 12 points below the baseline. The first evaluation after it inherits a part of that.

**Fix.** `ShareTracker.observe_ledger` also requests an update once 128 rows for each client have merged, which is the time constant of the live shares.
The node still sends the ledger to the cache process only every 0.1 s. So on a running server the plan's delay falls from at most 0.3 s to at most 0.1 s, and does not vanish.

These runs are paired: in one process, each seed's absent client trained once, and each variant continued from there.
They lack that delay of 0.1 s, so they show the largest possible gain.

| Variant | Largest loss of sensitivity: mean, standard deviation and maximum of 12 seeds |
|---|---|
| The plan arrives after four merges | 10.9, 6.1, 21.4 |
| **The plan follows the merged rows** | **5.0, 2.2, 8.1** |
| Also the lowest rate for a new client's first merge | 4.0, 1.6, 6.0 |

The last variant would slow every client's first round, and was not kept. On a running server of a busy machine, four batches took about 0.5 to 1.4 s, so the timer was seldom far behind.
There the loss was 1.9 ± 1.9 in 18 runs before the fix and 1.3 ± 1.8 in 30 after it, which does not establish a gain. None of those runs repeated CI's failure.

**Cost.** A joiner on a small tail is restrained up to 0.2 s earlier. With 600 clients, the threshold is 76,800 rows within 0.2 s.
Batches that are computed before a joiner's first commit, or within 0.1 s of it, can still merge at the full rate.

**Tests.** `test_merged_rows_update_the_plan_before_the_periodic_update` covers the fix.

The learning test keeps its rows and limit, and now runs on `SeededServer`: a worker's real classes in one process, with one step in each merge and a seed for the cache.
So do the six cases of `test_absent_client_keeps_its_sensitivity` in `test_joiner_with_other_cases.py`. Its case `cross_entropy` had failed once too.
That result varies with the cache's generator, and did not change when the plan was 64 merges late. Both tests use seed 0.

| | Large batches: loss, limit 10 | `cross_entropy`: lowest recall, limit 89 |
|---|---|---|
| Seed 0 | 6.5 | 91.4 |
| With PyTorch's AVX2 kernels, and its scalar ones | 5.9, 4.4 | 91.4, 91.4 |
| With relative noise of 2e-7 in each gradient | 6.0 ± 0.9, at most 7.5 in 43 runs | 91.4 in 4 runs |
| Many seeds of the server | 4.3 ± 2.4; 1 of 60 fails, with 12.5 | 93.7 ± 1.7; 1 of 40 fails, with 85.9 |
| Without the [fix for large batches](bug-large-batches-lower-sensitivity.md); without damping | 26.7; 15 of 16 seeds fail | 81.2; 6 of 6 seeds fail |

So neither limit is a bound that the servers always keep, and a change that alters the cache's draws acts as another seed.

Three such tests stay on a running server. In 15 runs on a busy machine, their margins were 18 standard deviations for equal cases, 11 for frozen heads, and 10 in `test_replay_overfitting.py`.
`tests/conftest.py` now seeds the global generators of PyTorch, NumPy and Python for each test.
