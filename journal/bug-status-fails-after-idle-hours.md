# After four idle hours, a suspension broke `status`, `suspend` and `restore`

**Found by** an independent review of the number formats, run by a model.

**Symptom.** A joiner harmed clinics that had not trained for four hours, and was suspended. From then on the admin commands
failed with "Expected `float`, got `null`" for a `harm_share`.

**Cause.** A loss is divided among the senders of recent rows, whose counts decay and never reach 0. The quotient overflowed,
the share became NaN, and JSON wrote `null`. The other commands failed because they decoded the whole status to learn one
version number.

**Fix.** A count below one row is 0, so a clinic gets no blame a few minutes after its last step. Commands read their version
from `/admin/settings`. The balancer's speed divided by a decaying sum while a server had no worker, and now needs a minimum.
There is no cost.

**Test.** `tests/replay/test_forgetting.py::test_clients_that_stopped_hours_ago_get_no_blame`.
