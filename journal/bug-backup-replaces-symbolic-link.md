# `backup` and `export` replaced a symbolic link

**Found by** an independent review of the file handling, run by a model.

**Symptom.** With a link to other storage as FILE, the command succeeded, the link became a regular file, and its target kept the
old backup.

**Cause.** The atomic write renamed its temporary file over the link.

**Fix.** `write_atomically` resolves its path first, which covers every file that the product replaces. There is no measurable cost.

**Test.** `tests/system/test_files.py::test_a_symbolic_link_is_kept_and_its_target_is_written`.
