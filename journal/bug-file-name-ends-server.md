# A file name that is not UTF-8 in the task directory ended a running server

**Found by** an independent test of the operator's tools, run by a model, from a review's lead.

**Symptom.** The node exited with a `UnicodeEncodeError`.

**Cause.** The periodic check for edits encoded the name, and expected only configuration and file errors.

**Fix.** Reading the task's files raises a configuration error that names the file, which `status` shows as a warning. There is no cost.

**Test.** `tests/storage/test_task_code.py`.
