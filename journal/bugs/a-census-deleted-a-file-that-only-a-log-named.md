# A census deleted a file that only a returning replica's log named

**Found by** CI. `TestAReplicaThatHasDivergedKeepsItsSegments` failed once, and then in 5 of 80 runs on a busy machine.

**How it showed.** After a false `shoal vouch`, the node with the first history returned, and a census deleted its newest segment.

**Cause.** The node had crashed just after the seal, before its log recorded that as committed. So its state did not name the file, and only what a state names was spared. Up to 0.5.0 a write beside a dead voter waited for that record.

**Fix.** A replica that has diverged, or has no leader, also spares what its unapplied entries name, as a recovery's plan already counted those.

**Test.** The same, unchanged.
