# Default score reports revealed held-out labels

**Found by** a review of validation, run by a model, and listed as a limit of 0.5.0.

**Symptom.** A server sees the outputs for a clinic's held-out images. With 3 to 5 score reports on 24 patients, it could solve for
their labels, and clinics reported by default.

**Cause.** A score is an equation in the unknown labels, whose coefficients the server knows. Each report adds equations on the
same patients.

**Fix.** A clinic reports only after `--report-scores`. The state directory stores the consent instead of the refusal, so a new
head, which starts with an empty `training/`, no longer resumes reports that the clinic had declined.

**Options that lost,** by argument and not by a trial. Rounding only raises the number of reports that the server needs, and a clinic sends
some every time it trains. Noise that hides one label of 24 over a year of reports would exceed the changes that the operator looks for.

**Cost.** The dashboard has held-out scores only from clinics that opt in. The warnings of forgetting do not use them.

**Test.** `tests/cli/clinic/test_validation.py::test_train_validates_within_its_share_and_reports_only_with_consent`.
