# Abandoned staged writes kept their disk

**Found by** a tester's reading of the code.

**Causes.** A range forgets no stamp after its last write, so in an idle one a stage never expired. And deletions from the store's own tables never asked for a compaction.

**Fix.** A leader that finds an expired stage on its disk proposes a command that does nothing, after which every replica prunes it at its next save. Pruned stages count toward a compaction.

**Test.** `TestAbandonedStagesOfAnIdleRangeFreeTheirDisk`. It stands in for the node's sweep, whose one call no test covers.

**Cost.** The leader of a range that has ever staged a write reads its stages twice a minute.
