# Compressed rows did not fill a clinic's quota

**Found by** an independent test of the servers, run by a model.

**Symptom.** One batch of one row cut a clinic's cached rows from 128 to 79. A new clinic that sent 256 rows at once and stopped kept 44.

**Cause.** A one-row batch cannot be compressed by itself, and all rows of a block have the size of its largest. Before a client's first
block was listed, its row limit was that of uncompressed rows.

**Fix.** Such rows are compressed when their block is sealed, with the scales of its other rows. The first limit assumes a strong
compression, and the merge evicts any surplus.

**Cost.** A new clinic can replicate more rows than it keeps, once.

**Tests.** `test_row_of_a_one_row_batch_does_not_enlarge_its_block`, `test_first_rows_of_a_client_can_fill_a_quota_of_compressed_rows`.
