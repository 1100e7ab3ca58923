# The holder of a lost history dropped each range's last write

**How it showed.** A whole machine was rolled back, and the cluster went on without the only other holder of some writes. When that returned, ranges with two such writes
stopped and kept them. Those with one dropped it without a word, even eight seconds after it was made. A tester (a model that wrote none of the code) found it.

**Cause.** A replica stops only for entries that it knows to be committed, and the commit index reached the log only with the next entry.

**Fix.** A replica logs the commit index once a whole tick has passed since its last write, which is 15 to 30 ms after it. If it has to drop entries
that it never saw committed, for a leader that went on without waiting for it, its log says so.

**What is left.** A write whose holder loses power within those milliseconds. Its disk is then the same as after a plain power cut in which the entry reached no other disk and was never
acknowledged. Stopping for every such entry would make that ordinary fault need an operator. The two can differ only if the commit is itself durable on a majority before the
acknowledgement, which is a second round of messages and syncs for every write. That was not built: it would still not prevent the loss, which needs a rolled-back machine, and would only let an operator choose.

**Test.** `replica`: `TestAReplicaKeepsTheLastWriteOfARangeThatWentOnWithoutIt`.

**Cost.** One more sync of the log after a burst of writes, and at most one a tick for a whole node. A range that is written steadily pays nothing.

**Expected to fail.** `TestAReplicaKeepsAWriteOfItsLastMomentThatTheRangeWentOnWithout`, and for the loss itself `TestNoWriteIsLostToARolledBackMachineWhileItsOtherHolderIsSilent`.
