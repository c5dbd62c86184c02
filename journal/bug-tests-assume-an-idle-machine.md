# Two tests failed on a busy machine

**Found by** runs of the whole suite beside other load, by a model.

- `test_lost_disk_forms_no_quorum_with_a_stale_member` waited for two writes of the marker, and then truncated the WAL. Writes of the record's watermark count too,
  so the WAL's watermark could still be the old one, which is [a documented limit](../docs/recovery.md#limits). Delaying that watermark reproduced the failure.
  The test now also waits until it covers the earlier WAL.
- `test_only_the_first_transmission_of_a_large_proposal_is_relayed` sends no heartbeats, so after a pause all its peers counted as silent. It now sets a longer silence limit.

Neither test lost an assertion, and the product is unchanged.
