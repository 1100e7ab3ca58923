# A short stall made a node forget the clock's silence

**Found by** a run of the whole suite on a busy machine.

**How it showed.** `node` `TestMajorityRestartsWithNoOperator` failed once: the only node of three that was up gave `53000` after 1.5 s, and not `58000`. It could not be repeated, so the cause is by reading.

**Cause.** Time in which a node did not run is left out of the keepers' silence. But it also counted as a pause in asking, which starts the count again. So a stall of a quarter of a second could undo all of it.

**Fix.** A stall is no pause in asking. A node that runs for under a second of its 1.5 s still has no evidence, and gives `53000`.

**Test.** `clock` `TestAStallIsLeftOutOfASilenceAndDoesNotEndIt`.

**Cost.** None.
