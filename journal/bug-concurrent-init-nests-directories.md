# Two `init` commands at once both succeeded

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** One cluster's directories ended inside the other's. `recover` shares the code.

**Cause.** `shutil.move` moves into a directory that exists.

**Fix.** The staged directories are renamed, `admin` first, which fails for the second command. There is no cost.

**Test.** `tests/server/setup/test_initialize.py::test_only_one_of_two_concurrent_commands_succeeds`.
