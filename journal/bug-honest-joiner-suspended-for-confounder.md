# A joiner with correct labels was suspended for contradicting a confounder

**Found by** an independent test of forgetting on public films, run by a model, with one server and frozen heads. It is open, and no fix has been tried.

**Symptom.** The only children of the earlier clinics had pneumonia. A joiner with healthy children was suspended for inverted labels after 384 to 960
samples, in 4 of 4 runs. The others had lost at most 0.4 points of AUROC.

**Likely cause, by reading.** The tail had learned age, so the joiner's labels look inverted. `MarginTracker.find_harm` then takes a margin that is
10% smaller for harm, even if the classes separate as well as before.

**Test.** `test_correcting_a_confounder_is_no_harm_while_the_classes_separate_as_well` is expected to fail.
