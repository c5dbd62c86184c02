# A replacement server ran on data from before a recovery

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** In a recovered cluster, a directory from `replace-server` started on a data directory of the lost cluster. A single server was then healthy without the
steps since the recovery, and a suspended clinic trained. One of three servers ran the lost cluster's etcd member.

**Cause.** The node took the recovery's version number from the `recovery` file, which only `recover` writes.

**Fix.** `recover` derives `min_server_generation` from that number, so a replacement has a lower bound on its snapshots.
A second independent test showed that a cluster which an earlier release recovered has none; that case is expected to fail. Its address revision could serve as the bound,
but an abandoned recovery can have raised that in the original servers, and the check would then stop them.
As with the directories of `recover`, data of a cluster that was too young for a snapshot is not recognized by this check.

The same test replaced all three servers and started them on empty disks. They formed an empty cluster, which `status` took for the originals of an abandoned recovery,
so the next `recover` wrote retired addresses. An admin directory now never lowers its address revision below that bound
(`test_admin_keeps_its_addresses_if_the_servers_start_over_on_empty_disks`).

**Cost.** None.

**Test.** `test_replacement_opens_only_data_from_after_the_recovery`.
