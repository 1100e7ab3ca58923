# In an outage, backlogs waited up to 20 s, also those of healthy ranges

**Found by** the review before this round.

**How it showed.** 150 gateways resent old readings to a range without a majority. Their 503s took 12 to 21 s, and a backlog for a healthy range waited as long.

**Cause.** One queue serves all ranges. Each doomed request waited its turn, kept its place for a whole lease, and only then started its deadline.

**Fix.** A request that has to queue checks its ranges, at once and then every 200 ms, with a read that asks only for a closed stamp. It stands aside meanwhile, and `58000` ends it within its own deadline.
A range that has just taken a write or answered a check is not asked. One that turns out to be for a range in an outage gives up its place as soon as it is decoded.
A long post was at first checked by its first lines alone, so behind healthy backlogs it still waited its turn. After 150 ms it is now read into a temporary file, and checked by all its devices.
Reading ahead into memory was dropped, since a queue that is long enough to matter holds more text than a node can spare.

**What failed on the way.** The promise check still saw refusals after 3.0 s: a check that found no evidence in 1.5 s let the request go on, with a fresh deadline. The last check's time now counts,
which `sim` `TestTimeThatARangeKeptAQueueingBacklogWaitingCountsTowardItsRefusal` shows.
Refusing at once from the memory of an outage was considered and dropped: it would refuse a range that had just come back.

**Tests.** `sim` `TestBacklogsForARangeWithoutAMajorityAreRefusedInTimeAndHoldUpNoOther`, `TestBacklogsThatAreQueuedAsAnOutageBeginsAreRefusedInTime`; `httpapi` `TestAPostThatQueuesIsRefusedForItsLastLine`, `TestAPostThatQueuesIsSavedWholeWhateverTheDiskTakes`.

**Cost.** A new kind of read, in peer protocol 4. While requests queue, a range that takes no writes gets about five such reads a second from that node, or five for each request through a hub.
A long post that queues is decoded twice, passes through the disk, and gives up its first 150 ms in the queue.

**Still open,** each with a test that is expected to fail. A write that has queued waits for a slow leader as a large one does, and the promise check saw four refused after 3.3 to 4.8 s
(`sim` `TestASmallBacklogThatHasQueuedIsRefusedInTimeByASlowLeader`). A long `INSERT` or `COPY` is checked by its first 2,048 rows (`sql` `TestALongInsertQueuesWithASampleOfAllItsRows`).
