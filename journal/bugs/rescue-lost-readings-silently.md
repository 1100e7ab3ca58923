# After a rescue, readings could be missing with no error

**How it showed.** One bit flipped in a table of one node. If any reading near it had been deleted, the node found no hole, and answered without about 5,000 readings.
If rollups were lost too, it stopped mending after two passes, and a new replica that pulled from it gave up 551,610 readings that a live peer had. A table that was cut
short or missing made the node exit at each start.

**Found by** a tester, a model that wrote none of the code, before the rescue was released. The short table also stopped `8c18952`.

**Causes.** The rescue left it to the audit to find what it had dropped, and the audit excuses any rollup that a deletion or a retention touches. It also sees only the newest
of several missing rollups, so a hole moved back by an hour with each pass, while each voter was asked only once. Only the rescued store knew not to give a hole up. Pebble's errors for a
short or missing table are not those of corruption.

**Fix.** A rescue records the keys that it could not read, in the hole of each range that may have had some (`storage/lost.go`). A key stays lost until it has been pulled over from
a replica that has not lost it. Pieces of history name the sender's lost keys, so a new replica inherits them. They are never given up while their table has them, except by `shoal recover`.
Such a voter does not count as complete while there is a voter to ask. Every hole is pulled for all times. Short and missing tables are damage, and cost only their keys.

**Tests.** Those in `storage/lost_test.go`.

**On the way.** Rebuilding every such replica from an intact peer would have lost a range whose three replicas are damaged in different places. Sets of keys let them mend each other.

**Cost.** A rescued replica compares all its keys with a peer, and so does every range of the node if the damage reaches across tables or partitions. If no voter has the keys, the range
[refuses the reads that may need them](hole-on-every-voter.md).

## A learner could replace the last copy

**Found by** a tester's reading of the fix. A learner that had inherited a loss counted as complete once every live voter lacked the same keys. Repair could so replace a silent voter that had them, and that one
deleted its replica when it came back. A learner with a hole now waits for every voter (`TestALearnerWithAHoleIsNotCompleteWhileAVoterThatMayFillItIsSilent`). So a range with a hole and a dead voter
stays a replica short until `shoal recover`.

A replica that had only fallen behind also inherited its peer's lost keys of all times, though it had those blocks. It now inherits only those from the partition at which its gap starts (`TestAReplicaThatFellBehindInheritsNoLossOfWhatItHas`).
