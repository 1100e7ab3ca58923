# The holder of a lost history dropped each range's last write

**How it showed.** A whole machine was rolled back, and the cluster went on without the only other holder of some writes. When that returned, ranges with two such writes
stopped and kept them. Those with one dropped it without a word, even eight seconds after it was made. A tester (a model that wrote none of the code) found it.

**Cause.** A replica stops only for entries that it knows to be committed, and the commit index reached the log only with the next entry.

**First fix.** A replica logs the commit index once a whole tick has passed since its last write. That left a write whose holder loses power within 30 ms. Its disk is then the same as after a plain power cut in
which the entry was never acknowledged, and stopping for every such entry would make that ordinary fault need an operator.

**Second fix.** A write is answered only once it is secure (`replica/secure.go`). Either it is on so many voters that one rollback cannot lose it, which needs no new message, or a majority has logged its commit.
The second round is made of messages of its own and not of a further entry, since a leader that is handing over can propose nothing.

**A twin,** found by reading. The conflict showed only in entries, so a holder that came back after the leader had trimmed its log took a snapshot, and one that had been replaced deleted itself. Either dropped
all of the lost history, not just its last write. A range's state now names the entries at which its term leapt, and the holder compares those with its log.

**Tests.** `replica`: `TestAReplicaKeepsTheLastWriteOfARangeThatWentOnWithoutIt`, `TestAReplicaKeepsAWriteOfItsLastMomentThatTheRangeWentOnWithout`, `TestAWriteThatIsNotSecureHasAnUnknownOutcome`,
`TestAHolderThatReturnsTooLateForTheLogStillKeepsItsWrites`, `TestAHolderKeepsItsWritesThoughItsRangeWasMergedAway`.

**Cost.** A write waits for the slowest of three voters, not the second. While one is down or slow it takes a second round trip and sync. If the majority is lost between the rounds, a write that has been applied gets `40003`.
Eighty contended transfers (`TestAcrossCuts/transfers`, two cores of a quiet machine, five runs) took a median of 1.89 s against 1.87 s, with a spread of about 0.9 s. On an overloaded machine they took 5.9 s against 4.9 s.
Peer protocol 4 gains two kinds of message, and the replica's state a list.

**What is left.** The loss itself: `TestNoWriteIsLostToARolledBackMachineWhileItsOtherHolderIsSilent` is expected to fail.

**Checked again.** The reason holds. The two that answer have the same disks as after a power cut before the write, when they must serve. [Comparing timers](restored-memory-forgets-marks.md) tells nothing across a start.

**A refusal was tried.** With replicas that never stop waiting for a silent voter, the range took no write without the lost one. But no restarted majority served while one node stayed away, with no rollback at all:
`TestWithoutAMajorityARangeRefuses`, `TestARestartWaitsOnlyWhileAVoterIsSilent` and `TestNothingIsAcknowledgedBeforeItIsSynced` found no leader. The first promise says that such a majority serves.
If that node is gone for good, the only way on would be `shoal recover`, which loses the same write. So it was undone.
