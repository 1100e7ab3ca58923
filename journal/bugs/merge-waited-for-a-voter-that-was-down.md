# `shoal.merge` waited 30 s for a voter that was down

**Found by** a model that wrote none of the code, and then shown on three processes.

**How it showed.** With one node of three killed or paused, the call got `53000` after 31 s, and the message named no node.

**Cause.** A merge needs every voter. The leader's refusal was taken for that of a range which is busy with another change, and was waited out.

**Fix.** After such a refusal, an order ends if gossip has a node down that it needs: any voter of a merge, or the target of a move. The error names that node. The same cases now end in 1 to 2 s.

**Test.** `TestAMergeThatNeedsANodeWhichIsDownNamesIt`.

**Cost.** An order no longer waits out a short restart of such a node. It still waits up to 30 s for another change, or for a voter that is only slow.
