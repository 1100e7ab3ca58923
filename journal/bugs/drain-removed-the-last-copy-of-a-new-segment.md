# A drain removed dead nodes that had the last copy of a new segment

**How it showed.** All the holders were drained within a minute of a seal, and history gave `58000`.

**Found by** a model that tested the storage of readings.

**Cause.** A census counts a file as lost only after its deadline, and the drain took a count of 0 for proof.

**Fix.** The drain of a dead node goes by the list of segments, which is whole or fails. It also waits while copies are being made.

**Tests.** `TestADeadNodeWithTheLastCopyOfANewSegmentIsNotRelieved`.

**What failed.** Nothing else was tried.

**Cost.** Such a drain lasts until the history is copied.
