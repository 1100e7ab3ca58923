# A repair waited for a move (H802)

**How it showed.** A range that lost a voter while it moved another had two live voters for twice as long as one copy takes.

**Found by** a model that tested 0.6.0.

**Cause.** A range has one learner at a time, and gave it up only if it stalled.

**Fix.** A learner that is still copying is given up if the voter that it replaces answers, and the planner has a place for a repair. Without that last condition, no drain could end while a dead voter has no successor.

**Test.** `TestAMoveGivesWayOnlyToARepairThatCanStart`.

**Options.** Letting the learner replace the dead voter needs a new kind of change in the replicas, and zones seldom allow it.

**Cost.** The move's copying is lost, and one by hand fails.
