# An epoch that ended with one image stopped `train` for good

**Found by** an independent test of the clinic's commands, run by a model.

**Symptom.** With 65 images at batch size 32, a head with `BatchNorm1d` raised a ValueError on the last batch. The ledger then stood at
the last image, so every rerun failed at once, with any `--batch-size`. `finetune` had the same last batch. A tail that calls `squeeze()` passed `init`, and its loss
then rejected that batch.

**Cause.** Batch statistics need two values per channel, and an epoch's last batch holds whatever remains.

**Fix.** A last batch of one image takes a second from the preceding batch. Where it cannot, `Trainer` fills it with other training
images for the head's forward pass, and sends only the first row. With a built-in loss, the servers restore the axis that `squeeze()`
drops, and `init` warns of a tail that fails on one row in another way.
`finetune` shuffles and has no ledger, so it omits a last batch of one image; it still counts that image's label.

**Not enough.** Moving one image alone leaves a ledger that already stands at the last image stuck, and fails at
batch size 2 and for a single new image. Evaluation mode for that pass does not help a head that calls `squeeze()` or has no running statistics.

**Cost.** At most one full forward and backward pass of the head in each epoch, in place of a small one. The padding enters the running statistics.

**A custom loss** with `squeeze()` or a deviation over rows still passed `init`. It is now called on one row too, with the labels that it
accepted for three. The servers do not repeat the row instead, because they cannot know whether the loss is a mean or a sum.

**A refusal that was undone.** `init` first refused such tails and losses. An independent test found that it then refused 10 of 57 that 0.5.0 accepts, among them
contrastive losses, which have no meaning for one row and work with larger batches.

**Predictions** had the same last batch, so `predict` and `evaluate` failed on 33 images with such a tail. That image now runs with the preceding batch's. Repeating it
instead would give a layer with batch statistics a variance of 0, and so a wrong answer without an error. A single image alone still fails.

**Limit.** Such a tail or loss rejects a batch of one row. With `Trainer`, that batch then arises only at a
batch size of 1 or 2, or if a run starts with one image left in its epoch. Adding or removing an image gets past it.

**Tests.** `tests/clinic/test_one_row_gradients.py`, `test_last_image_is_predicted_by_a_tail_that_needs_two_rows` and `tests/tail/test_validation.py`.
