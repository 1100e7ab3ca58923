# A post with no timestamps lost a missing table's lines

**How it showed.** A post had one sound line and 5,000 of a missing table, all with no timestamp. It got 400, at which a gateway drops it, and none of the 5,000 was in any table.

**Found by** a model that tested the second fixes to MQTT.

**Cause.** Such a post cannot get 503, since each try would store the sound line again.

**Fix.** Its lines that lack their table are kept as [strays](a-mistyped-measurement-jammed-its-sender.md) at once.

**Test.** `TestAPostThatCannotBeSentAgainLosesNoLineOfAMissingTable`.

**Cost.** None. Lines of such a post that lack memory [were fixed later](a-post-with-no-times-lost-new-sensors-at-full-memory.md).
