# `Trainer.evaluate` counted 200 patients as one

**Found by** an independent test of the client library, run by a model.

**Symptom.** With `None` or empty IDs in `patients`, all those images formed one patient, so scores were withheld. A float tensor of 200 nine-digit IDs gave two patients.

**Cause.** IDs were compared as text, and the text of a tensor is rounded.

**Fix.** An image without an ID is independent, as in the commands, and a tensor is compared by its value.

**Test.** `test_only_images_with_equal_ids_share_a_patient` in `tests/clinic/test_classifier.py`.

**Cost.** None.
