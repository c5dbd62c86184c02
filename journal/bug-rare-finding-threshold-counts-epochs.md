# A rare finding's default threshold counted each label once an epoch

**Found by** an independent test of the clinic's commands, run by a model.

**Symptom.** Two films with a hernia among 1,002 gave a threshold of 0.002 after 10 epochs, and `predict` named it in 60% of
healthy films.

**Cause.** The minimum of 10 labels was compared with the ledger's counts, which grow in every epoch.

**Fix.** The checkpoint keeps the IDs of up to 10 positive and 10 negative samples of each finding, and kept heads and models
keep their numbers. Files of 0.5.0 hold only the ledger's counts, so they keep its rule. When such a head trains again, each
earlier label counts as an image of its own.

**Failed attempt.** Files of 0.5.0 first got an estimate, the counts divided by the number of epochs. An independent test of that
fix, run by a model, showed that an existing release then stopped predicting a finding of 35 images that came in the last epoch.
A short `train` after the upgrade also forgot all earlier images, which set every default threshold to 0.5.

**Cost.** 20 IDs for each finding. A rare finding that reached 10 labels under 0.5.0 keeps its low threshold with that head, until one is fitted.

**Tests.** `test_default_threshold_counts_an_image_once_in_any_number_of_epochs` and `test_files_of_release_0_5_0_keep_their_default_thresholds`.
