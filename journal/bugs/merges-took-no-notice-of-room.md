# Merges of segments took no notice of room on the disks

**Found by** a model that reviewed history, by reading.

**How it showed.** By reading, the merges that follow a migration write all history again, and the old files stay until a census. It was not reproduced on real disks.

**Cause.** Nothing compared a merge with the room that was left.

**Fix.** A step that frees no readings waits until it fits every member. The policy passes over it, so later deletions are still purged.

**Test.** `TestWithNoRoomOnlyStepsThatFreeReadingsAreTaken`.

**Cost.** A nearly full node keeps its ranges' segments smaller and more numerous.
