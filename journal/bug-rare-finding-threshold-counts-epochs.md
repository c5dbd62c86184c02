# A rare finding's default threshold counted each label once an epoch

**Found by** an independent test of the clinic's commands, run by a model.

**Symptom.** Two films with a hernia among 1,002 gave a threshold of 0.002 after 10 epochs, and `predict` named it in 60% of
healthy films.

**Cause.** The minimum of 10 labels was compared with the ledger's counts, which grow in every epoch.

**Fix.** The checkpoint keeps the IDs of up to 10 positive and 10 negative samples of each finding, and kept heads and models
keep their numbers. Dividing the counts by the number of epochs is wrong once the set of images has changed, so only files of
0.5.0, which hold nothing else, get that estimate.

**Cost.** 20 IDs for each finding. A release or a model of 0.5.0 can stop predicting a finding that it had on under 10 images.

**Test.** `test_default_threshold_counts_an_image_once_in_any_number_of_epochs`.
