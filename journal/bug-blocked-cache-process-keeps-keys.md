# A cache process that was blocked on a failed disk kept its keys

**Found by** the design work on [the cache process](cache-process.md), by reasoning.

**Symptom.** A thread that waits for a disk cannot be killed, and the process keeps its heap for as long. With a frozen ext4 on a loop device, a killed child kept all its memory.

**Cause.** The erasure of memory relied on the exit.

**Fix.** If a killed child has not exited after 1 s, `stop_child` calls `process_mrelease`, which frees its private memory. That covers workers too.

**Limits.** The call needs Linux 5.15. It does not free the row files that the process has open, which hold the blocks that workers sealed while it hung and it had not read.

**Test.** `test_killed_child_loses_its_heap_while_a_thread_waits_for_a_frozen_disk`, which needs root.
