# Leaving a shared segment took no notice of room

**Found by** a model that read the erasing of shared segments.

**How it showed.** In a test, a range began to write an abandoned file again although its disk had no room for it.

**Cause.** Only merges asked for room.

**Fix.** This step asks too.

**Test.** `TestAnAbandonedFileIsWrittenAgainOnlyIfTheDisksHaveRoom`.

**Cost.** Deleted readings stay in such a file until there is room.
