# Ambiguous images did not count as the loss of a class

**Found by** an independent test of the clinic's commands, run by a model.

**Symptom.** 55 of 60 rows were skipped as `ambiguous_image`, and the command exited 0 with 5 images.

**Cause.** A cell with several matches counted as a missing file, and files that all classes miss equally are excused.

**Fix.** It counts as an image that is present and skipped. A path that may belong to another export still counts as missing,
or one table could no longer cover several exports.

**Cost.** Such a table stops the command until its paths are written out.

**Test.** `test_ambiguous_images_are_no_sign_of_a_larger_archive`.
