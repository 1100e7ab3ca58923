# A lost file and a stopped node left no node ready

**How it showed.** With one segment lost, stopping one of three nodes made `/ready` give 503 on both others.

**Found by** a model that tested the fixes to sealed history.

**Cause.** Each search for the file forgot that the silent node had already said that it lacked it.

**Fix.** That finding stands until a copy turns up.

**Test.** `TestALostFileLeavesNodesReadyWhileAnotherIsDown`.

**What failed.** Nothing else was tried.

**Cost.** None.
