# One dead node in an upgrade stopped all freeing

**How it showed.** Two of three nodes were upgraded from 0.4.0, and the third died. A table with a roll-up then freed nothing, and `shoal upgrade finalize` was refused for that node. Release 0.4.0 went on freeing.

**Found by** a model that tested [the fix that caused it](a-recovered-rollup-lacked-buckets-silently.md).

**Cause.** Below cluster version 6, freeing waited without limit for any replica that was down. Three nodes have nowhere else to put that replica.

**Fix.** Up to three nodes do not wait, at any version. All their ranges have the same nodes. So one that returns either catches up, or finds no range with a majority that could make it free anything.

**Test.** `TestFreeingWaitsForOneOfOverThreeNodesUntilAnUpgradeIsFinalized`.

**Cost.** If both others are lost for good while it catches up, it is a survivor that was up but behind, which is still open below version 6.
