# At a low replication rate, no cache block was ever listed

**Found by** an independent test of the core, run by a model, as a suspicion from the code.

**Symptom.** Seven servers at 0.01 MiB/s had not listed one block of 0.6 MiB after 680 s and two attempts.
In virtual time, three servers fail too if one copy takes 240 s at the rate.

**Cause.** A block's copies were spread over its whole pacing interval, here 61 s apart, so a majority had it after 183 s.
An unlisted share or block expires after 120 to 150 s. Its server then rotates its escrow key, which rightly voids the listing.
Each retry met the same expiry.

**Fix.** A waiting copy checks every second whether the earlier copies have ended, and then starts. On a slow link the copies therefore
overlap no more than before. The wait between blocks, which enforces the rate, is unchanged. The same block is listed after 4 s.

**Rejected.** Fitting the copies into the retention. The files of a voided attempt would then expire during the next one, and void it too.

**Failed attempt.** The first version did not yield to the event loop before the local copy. That changed the simulation's schedules at the
default rate, and one of its 12 planted bugs went unseen. With the yield, all seeds are unchanged.

**Cost.** Where one copy takes over a second at the rate, the limit holds on average over a block's interval, and no longer over each copy's.

**Test.** `test_low_rate_lists_a_block_before_its_first_copy_expires` in `tests/server/cache/test_service.py`.
