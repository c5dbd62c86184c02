# Renamed files were trained twice in an epoch

**Found by** an independent test of the clinic's commands, run by a model.

**Symptom.** After an interrupted epoch and a new export under other file names, the epoch had 2,511 samples for 1,796
images. Without patient IDs, nine tenths of the holdout moved into training.

**Cause.** A sample's ID hashes its file name and its pixels, and an image without a patient is its own group.

**Fix.** An ID of the pixels alone would have redrawn every existing holdout and order. Instead, a file with an unknown ID takes
a known ID with the same pixels that no other file has. Held-out images are now recorded by their pixels too. 0.5.0 did
not record those, so their earlier names come from the image cache.

**Failed attempt.** A renamed training file was at first kept in training for good, so a new head's larger `--holdout` had no effect, as an
independent test of the fix, run by a model, showed. The ID of its first name now decides, which is that name's rank in the split.

**Cost.** The record grows by two or three hashes for each held-out image.

**Tests.** `test_renamed_files_continue_the_epoch_and_keep_the_holdout`, `test_new_head_splits_renamed_files_by_their_first_names`
and `test_holdout_of_release_0_5_0_survives_a_renaming`.

## Without the image cache

**Found by** an independent test of the clinic's fixes, run by a model.

**Symptom.** After 0.5.0, deleting the cache and renaming files without patient IDs before the next `train` moved the holdout into training.

**Cause.** The held-out files' earlier names were lost, and 0.5.0 stored only hashes of name and pixels together.

**Fix.** If training files were renamed, as many unknown files are held out as the record has lost. Without new files, that is exactly the earlier holdout.

**Limit.** Nothing stored tells files that were added at the same time from held-out ones, so the holdout then keeps only its size. No trained image enters it.
Release 0.4.0 stored no holdout, so this rule does not cover its records.

**Test.** `test_holdout_of_release_0_5_0_survives_a_renaming_without_the_image_cache`.
