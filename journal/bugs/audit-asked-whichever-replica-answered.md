# Torture's audit asked whichever replica answered

**How it showed.** [A replica that lacked archived blocks](new-replica-lacks-archived-blocks.md) could pass every lap. A review of the last release found that.

**Cause.** The audit ran once, through any node, and a heavy read spreads over all replicas. Its sums of old readings could also come from summaries, with no block read.

**Fix.** After each lap the whole audit also runs through every node in turn. The faults file meanwhile keeps that node's reads on its own replica of each range in which it votes,
and the node confirms that with a file. Old readings are summed a second time, by a term that no summary can give.

**Test.** `TestAuditNamesTheReplicaThatDiffers` deletes one device's rows, or its blocks, from one stopped node, with every checksum intact. Only that node's audit may fail, and it must.

**What was set aside.** Comparing the stopped nodes' folders would need each log replayed, and would restart the cluster after every lap. A session setting would be a feature that no user needs.

**Cost.** One more audit for each node and lap. Learners, followers, the meta range, the benchmark's tables and a cluster that runs elsewhere are not compared in this way.
