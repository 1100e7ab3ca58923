# The console's figures were false

**How it showed.** It showed no errors while posts got 503. After a node died, the past had a sixth fewer queries. `CREATE TABLE AS` and `COMMENT` looked done after a rollback.

**Found by** a model that tested the console in Chromium.

**Cause.** A post that was refused before its body was read was never counted. Traffic was summed over whoever answered. Rollbacks were guessed from the command's tag.

**Fix.** Every refused post counts. Steps from before a node was lost are marked, and do not replace complete ones. The session says whether a statement made changes.

**Test.** `TestPostsThatFindNoMajorityCountAsErrors`, `TestTrafficThatLacksALostNodesPartIsMarked` and `TestEveryChangeThatIsUndoneIsMarked`.

**Cost.** None.
