# After the clock was set, a new batch was answered as a duplicate

**Found by** an independent reading of the client library by a model, and reproduced against mock servers.

**Symptom.** A second client of one state directory sent the same bytes as a running program's last step, and they did not train.

**Cause.** A record names its process by ID and start time. On Linux, psutil adds the boot time to that, which moves with the clock, so the running process looked dead.

**Fix.** On Linux the start time counts from the boot. Records of 0.5.0 are still compared by their Unix time.

**Cost.** After a reboot, a process with the same ID that started in the same hundredth of a second since the boot counts as the old one.

**Test.** `test_reported_step_of_a_running_process_stays_finished_after_a_clock_step`, which replaces psutil's boot time. No real clock was set.

## The fix let two boots collide

**Found by** an independent test of the clinic's fixes, run by a model, as a lead.

**Symptom.** A service with the same process ID and start time as in an earlier boot would take that run's steps for its own, and train a resent batch again.

**Fix.** A hash of Linux's boot ID is added to the start time. The record's format is unchanged.

**Test.** `test_process_of_an_earlier_boot_with_equal_id_and_start_time_is_not_running`, which replaces the boot ID. No machine was rebooted.
