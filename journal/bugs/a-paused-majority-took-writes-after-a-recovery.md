# A paused majority took writes after a recovery without it

**How it showed.** Two of three nodes were paused, the cluster was recovered from the third, and they went on while it ran. In two runs of three they acknowledged six writes in their first 60 ms, and only then exited. Nodes that were killed and started again took none in three runs.

**Found by** a model that tried to narrow [the known issue](recovery-left-a-second-cluster.md).

**Cause.** Only a handshake tells a node of a recovery, and the two still had their connections to each other.

**Fix.** After standing still for 2 s, a node greets the meta range's voters before it acknowledges a write of rows or readings. Six runs of six then took none.

**Tests.** `TestAPausedMajorityAcknowledgesNoWriteAfterARecoveryWithoutIt`.

**Cost.** The first writes after such a pause wait for a handshake, or for 0.5 s if a voter is silent.

**What remains.** Queries and definitions in those first moments, and all that the known issue has: lost nodes that reach no survivor.
