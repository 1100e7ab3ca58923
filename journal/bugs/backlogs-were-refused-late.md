# In an outage, backlogs waited up to 20 s, also those of healthy ranges

**Found by** a review of the last release.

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

## Small backlogs and slow leaders

**How it showed.** The promise check saw four backlogs refused after 3.3 to 4.8 s.

**Cause.** Any write that had queued became a large one, with a fresh deadline and 30 s for a slow leader. A check that went unanswered only put it back in the queue.

**Fix.** A write of up to 10,000 readings stays small. If it gets in within 1.45 s it keeps its deadline, and otherwise it gets one of a small write, which its wait to be visible shares.
A check that is still unanswered at an age of 1.5 s ends it.

**Tests.** `sim` `TestASmallBacklogThatHasQueuedIsRefusedInTimeByASlowLeader`, whose six cases took 2.2 to 3.5 s before, and `TestASmallBacklogIsSavedHoweverLongItHasQueued`.

**Cost.** On a slow cluster, such a backlog gets 503, `53000` or `40003` where it might have been saved after some seconds.

**What remains.** One that has rightly queued for longer than 1.45 s can still be refused over 2 s after it arrived. Only ending every queue at that age would prevent it, and a healthy cluster would then refuse backlogs.

## Long statements

**Cause.** A long `INSERT` or `COPY` queued with its first 2,048 rows, so a later row's outage was met only after its turn.

**Fix.** After 150 ms it reads on into a temporary file, as a post does, and queues with a sample of all its devices.

**Tests.** `sql` `TestALongInsertQueuesWithASampleOfAllItsRows`, `TestALongInsertThatQueuesIsSavedWholeWhateverTheDiskTakes`.

**Cost.** Such a statement passes through the disk, is decoded before its turn, and gives up its first 150 ms in the queue.
