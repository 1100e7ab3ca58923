# Upserts failed each other

**Found by** a model that tested the fixes to corrections, and wrote none of them. No release had it.

**How it showed.** Before an upgrade was finalized, two clients each corrected one reading and added another. 147 of 392 statements got `40003`, and none in 0.4.0. After it, the same held for a reading in a stretch that had once been deleted.

**Cause.** A new reading may fill a deleted time, so its command has the stamp at which the write began. That stamp also applied to its overwrites.

**Fix.** A Correction says that the stamp does not concern its late readings, if none has a barred time. Below cluster version 6, a write with late readings checks its times at that stamp too, and sends it only if a free one has changed.

**Tests.** `TestACorrectionThatAlsoAddsAReadingGivesWayOnlyToADelete`.

**Cost.** Below version 6 such a write takes one more read. As in 0.4.0, it does not notice a reading that was both saved and deleted between its two checks, and counts as coming after that deletion.
