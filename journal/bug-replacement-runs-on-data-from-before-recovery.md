# A replacement server ran on data from before a recovery

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** In a recovered cluster, a directory from `replace-server` started on a data directory of the lost cluster. A single server was then healthy without the
steps since the recovery, and a suspended clinic trained. One of three servers ran the lost cluster's etcd member.

**Cause.** The node took the recovery's version number from the `recovery` file, which only `recover` writes.

**Fix.** `recover` derives `min_server_generation` from that number, so a replacement has a lower bound on its snapshots.
A second independent test showed that a cluster which an earlier release recovered has none. Its address revision could serve as the bound,
but an abandoned recovery can have raised that in the original servers, and the check would then stop them.
So `replace-server` now asks the running cluster, and stores the answer in the file `min-version`, which older servers ignore. A recovery sets both the epoch and the address revision to its number,
and the bound is the lower of the two, less one second's worth of versions. After two recoveries by 0.5.0, a replacement refused the data of both earlier clusters and ran on its own.
A directory that an earlier `replace-server` wrote has no such file.
As with the directories of `recover`, data of a cluster that was too young for a snapshot is not recognized by this check.

The same test replaced all three servers and started them on empty disks. They formed an empty cluster, which `status` took for the originals of an abandoned recovery,
so the next `recover` wrote retired addresses. An admin directory now never lowers its address revision below that bound
(`test_admin_keeps_its_addresses_if_the_servers_start_over_on_empty_disks`).

**Cost.** None.

**Test.** `test_replacement_opens_only_data_from_after_the_recovery`.
