# A TRUNCATE forgot the sensors that a DELETE had emptied

**Found by** a model that tested [the fix for connectors' further tries](a-further-try-undid-a-truncation.md) (N1061).

**How it showed.** A Kafka member was killed, a device's readings were deleted, and 70 s later the table was truncated. The member's restart brought all 100 back. Without the `TRUNCATE`, none came back.

**Cause.** `TRUNCATE` asked each sensor for its newest reading and deletion. A sensor with no reading left leaves memory within about a minute, and only its row of corrections stays. Readings that a retention hid were not counted either, so they came back if it was then lengthened.

**Fix.** It reads the rows of corrections themselves, once for a group in place of once for each sensor, and takes no less than the table's cutoff. No format changes.

**Tests.** `TestAHeldReadingStaysAwayIfItsSensorLeftMemoryBeforeATruncation` and `TestAHeldReadingStaysAwayIfItWasHiddenAtATruncation`.
