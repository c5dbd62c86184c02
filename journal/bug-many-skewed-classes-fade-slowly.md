# With many skewed classes, an absent clinic's accuracy falls slowly (open)

**Found by** an independent test of the documented learning scenarios, run by a model, with one server and frozen heads.

**Symptom.** Three clinics trained 40 classes of Gaussian features with Zipf frequencies under `cross_entropy`, and stopped. Two joiners had five of the classes.
An absent clinic's balanced accuracy fell by 2.7 to 3.6 points in 6 epochs (three seeds), and by 6.9 and 7.8 in 24, where it was still falling. `status` warned.
With joiners of the same frequencies it fell by 2.4. The loss is the same without the [fade of rare classes](bug-paediatric-joiner-lowers-sensitivity.md).

**Cause.** Not established, and no fix was tried. A quota of 384 rows holds two or three of each rare class, which replay may memorize.

**Test.** `tests/server/worker/test_joiner_with_few_of_many_classes.py` is expected to fail. The mark is not strict, because the result depends on the timing of merges.
