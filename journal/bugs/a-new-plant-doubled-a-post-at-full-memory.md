# At full memory, a new plant doubled a post's other lines

**Found by** the model that [kept new sensors as rejected](a-post-with-no-times-lost-new-sensors-at-full-memory.md), as what that fix left.

**How it showed.** A post with no timestamps had a known device, and a new one of another plant. It got 503, and each try stored the first line again.

**Cause.** A new device's readings could be kept only under a known device of the same plant and post.

**Fix.** A full leader takes rejected readings for one fixed device, `(strays)`, even if that is new. Such readings go there as `stray plant`, and the post gets 400. Only the leader's choice changes, and no format.

**A twin,** found by reading. A device with over 8 MiB of names in a post is written in parts, whose refused readings were not kept at all. Its parts are now written once more, one at a time.

**Not chosen.** A known device of another plant, whose readers may not see this one's. A device for each plant, since a sender can make up plants too.

**Tests.** `TestAPostWithNoTimestampsIsNotDoubledByFullMemory`, and `TestANodeWithNoRoomLeavesNewSensorsWithTheirSender` with a real node.

**Cost.** One device's memory. A user who is limited to some plants does not see these strays. A leader of 0.4.0 [needed a further fix](an-older-leader-doubled-a-post-at-full-memory.md).
