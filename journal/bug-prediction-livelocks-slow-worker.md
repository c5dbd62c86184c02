# One prediction livelocked a worker on a busy CPU

**Found by** an independent test of the core, run by a model.

**Symptom.** While other servers committed, a slow worker answered a prediction, and the steps behind it, only after 30 s, when
the commits stopped. It refused nothing.

**Cause.** After loading the committed weights, the worker started again if a newer version had arrived meanwhile.

**Fix.** It uses the weights that it has loaded, which are at least as new as the request's read. The same loop could also spin
on loads that a new version overwrote, for steps too. After five of those the worker refuses its waiting requests, and they fail over.

**Cost.** Such a worker also skips the score that it was computing, and [postpones a cache block](bug-slow-worker-drops-cache-block.md).

**Tests.** `test_a_prediction_uses_the_weights_that_it_loaded_while_others_commit` and
`test_a_worker_whose_loads_are_always_overwritten_refuses_its_requests` in `tests/server/worker/compute/test_queue.py`.
