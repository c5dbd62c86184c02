# In a network's second year, the dashboard turned a gain into a loss

**Found by** an independent test of a clinic's year, run by a model.

**Symptom.** Four clinics all improved. The dashboard said "up 0.210" on day 360 and "down 0.090" on day 380, without a new report.

**Cause.** Means are computed from the stored reports. A report that expired also left the means of later times, at which it was still its clinic's latest.

**Fix.** The scores just before a clinic's oldest unexpired ones stay. The mean starts at the end of the first unexpired week, the earliest time at which every term is known.

**Test.** `test_expiry_changes_no_later_mean` in `tests/storage/test_history.py`.

**Cost.** One point of a clinic that still reports can be older than 371 days. A leave erases it like the others.
A true mean and the expiry of that point exclude each other: the only other source is a stored mean, which would reveal a leaver's score.
