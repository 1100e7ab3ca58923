# A node that waited to join stopped a recovery midway

**How it showed.** Two of three machines were lost, and their replacements were started first. `shoal recover` revived the meta range and then failed. A second run worked.
A tester, a model that wrote none of the code, found it before it was released.

**Cause.** The revived meta range admits a waiting node at once. The next steps call every member once, and that node does not answer yet.

**Fix.** A node that joins during a recovery has 30 s to answer. Passing it over would be unsound, as it may be given replicas meanwhile.

**Test.** `TestAReplacementThatWaitsToJoinDoesNotStopARecovery`. **Cost.** The recovery waits for that node's start.
