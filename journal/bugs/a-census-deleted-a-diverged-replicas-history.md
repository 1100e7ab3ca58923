# A census deleted the history that a diverged replica kept

**Found by** a model that tested the core.

**How it showed.** After a rollback had made two histories, an operator who waited a few minutes and then chose the first got about a quarter of its 5,000,000 readings.

**Cause.** Only leaders name files in a census, and a diverged replica has none.

**Fix.** A node deletes no file of its own replica that has diverged. Nor does it while a replica has no leader, since a census can come before the two histories have met. It also reports their objects in the bucket as retired.

**Test.** `TestAReplicaThatHasDivergedKeepsItsSegments`. The bucket's part has none. Nothing can speak for such objects while their node is down.
