# A drain waited for ever for a segment with no sound copy

**Found by** a model that tested the placement of history, by reading.

**How it showed.** The drain neither ended nor said why.

**Cause.** The node's damaged copy counted as needed, and no other node could fetch it.

**Fix.** The drain is called off after 30 s, and names the segment. Copies that are damaged in different places can mend each other meanwhile.

**Test.** `TestADrainSaysThatEveryCopyOfASegmentIsDamaged`.
