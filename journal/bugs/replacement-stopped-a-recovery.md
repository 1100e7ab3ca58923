# A node that waited to join stopped a recovery midway

**How it showed.** Two of three machines were lost, and their replacements were started first. `shoal recover` revived the meta range and then failed. A second run worked.
A tester, a model that wrote none of the code, found it before it was released.

**Cause.** The revived meta range admits a waiting node at once. The next steps call every member once, and that node does not answer yet.

**Fix.** A node that joins during a recovery has 30 s to answer. Passing it over would be unsound, as it may be given replicas meanwhile.

**Test.** `TestAReplacementThatWaitsToJoinDoesNotStopARecovery`. **Cost.** The recovery waits for that node's start.

## One that had died meanwhile still stopped it

**How it showed.** Two replacements asked to join and were killed. Their requests were still open at the survivor, so the revived meta range admitted them. The recovery waited 30 s and stopped,
with the data still unavailable, until it was run again with their ids. It was found in review, and then shown on processes, three times of three.

**Fix.** A newcomer came empty, so it matters only if a surveyed replica, its log or the clock lists it. It has the 30 s if so, or if it answers that it is starting. Otherwise it is passed over,
stays a member, and is asked again by each survey. The same case now ends in 2 s, or in 21 s if the replacements are paused.

**Test.** `TestAReplacementThatDiedBeforeItWasAdmittedDoesNotStopARecovery`. **Cost.** None found. A newcomer that dies after it was given a replica must still be named in a second run.
