# After the clock was set, a new batch was answered as a duplicate

**Found by** an independent reading of the client library by a model, and reproduced against mock servers.

**Symptom.** A second client of one state directory sent the same bytes as a running program's last step, and they did not train.

**Cause.** A record names its process by ID and start time. On Linux, psutil adds the boot time to that, which moves with the clock, so the running process looked dead.

**Fix.** On Linux the start time counts from the boot. Records of 0.5.0 are still compared by their Unix time.

**Cost.** After a reboot, a process with the same ID that started in the same hundredth of a second since the boot counts as the old one.

**Test.** `test_reported_step_of_a_running_process_stays_finished_after_a_clock_step`, which replaces psutil's boot time. No real clock was set.
