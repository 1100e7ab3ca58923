# A new leader let a repair take the voter of a zone that had returned

**Found by** a model that tested the placement of history, by reading.

**How it showed.** The range ended with two voters in one zone after all nodes were ready.

**Cause.** Only a leader that had seen the voter dead gave the repair up, since an operator's move looked the same.

**Fix.** No such move is allowed any more, so any leader gives up any that it finds.

**Test.** `TestALeaderThatIsElectedAfterAZoneHasReturnedLeavesItItsVoter`.
