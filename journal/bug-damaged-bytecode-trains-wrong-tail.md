# One flipped bit in bytecode committed negated gradients

**Found by** an independent test of power losses and disk faults, run by a model.

**Symptom.** After a flip in `code/__pycache__` and a restart, one server trained with another constant in the loss and stayed healthy.

**Cause.** The code's digest covers sources only. Bytecode was deleted only when a source had changed, and Python does not verify it.

**Fix.** The node deletes that bytecode whenever it checks the copy: at its start, and before it replaces a worker.

**Cost.** The task's own modules compile at each start. Installed packages keep their bytecode, and are trusted like their native libraries.

**Tests.** `test_damaged_bytecode_of_an_intact_copy_is_not_run` in `tests/storage/test_task_code.py`.
