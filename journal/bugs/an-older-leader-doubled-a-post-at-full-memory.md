# At full memory, a leader of 0.4.0 doubled a post's other lines

**Found by** the model that [kept a new plant's readings](a-new-plant-doubled-a-post-at-full-memory.md), as what that fix left.

**How it showed.** One of three full nodes of 256 MiB had been upgraded. A post to it had no timestamps, a known device, and a new one of another plant. Three tries got 503, and stored the first line three times.

**Cause.** Only a new leader takes rejected readings for the device `(strays)` while that is unknown.

**Fix.** If they are refused, the post's node deletes a row of that device which cannot exist, and writes them again. A full leader of 0.4.0 takes deletions, and applying one makes its device known. No format or command changes.

**Not chosen.** A 400 that drops the new plant's lines, as 0.4.0 gave. Withholding every such post while a node is full, which would stop known sensors.

**Test.** `TestAPostWithNoTimestampsIsNotDoubledByAFullLeaderOfAnOlderRelease` has a stand-in for that leader. Beside real nodes of 0.4.0, the kept row also outlasted a kill of all three, and their upgrade.

**Cost.** One more commit and one more write, for the first such post. A post to a node that still runs 0.4.0 is treated as that release did.
