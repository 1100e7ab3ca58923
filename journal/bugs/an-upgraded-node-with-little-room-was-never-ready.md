# An upgraded node with little room was never ready

**How it showed.** Nine nodes each had room for half as much history again. One never became ready in its turn, so an upgrade by `/ready` could not go on.

**Found by** a model that tested the fixes to sealed history.

**Cause.** It waited for its ranges' files. They fit only once it gives up those that 0.4.0 put on it, which needs the other nodes upgraded.

**Fix.** Until the upgrade is finalized, readiness does not wait for a file that does not fit and that lies on a node outside its range. `shoal.weak_segments` still lists it.
A census also cuts a file that one voter has no room for down to three copies, since two full nodes could otherwise each keep what the other lacks. That came from reading, after one run ended with four segments misplaced for a cause that was not seen.

**Test.** `TestAnUpgradeDoesNotWaitForRoomThatOnlyItsEndCanMake` and `TestAFileThatOneVoterHasNoRoomForKeepsThreeCopiesAndFreesTheFullestDisks`.

**What failed.** At first only the range's members were asked if one had the file, so the case still failed. Until finalization, all nodes are asked.

**Cost.** Such a file is only as safe as in 0.4.0 until it has moved.
