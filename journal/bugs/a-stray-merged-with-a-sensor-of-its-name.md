# A stray merged with a sensor of the same name

**Found by** a model that tested the fixes of posts.

**How it showed.** At full memory, a post with no timestamps had `power.x=7` for `readings`, `x=7` for the missing table `power`, and the like for a new device. The reply counted seven kept readings, and there were three rows. No release had this.

**Cause.** A rejected reading's key is its sensor, time and value. A stray's sensor was `power.x`, and a stray device's `l.new.y`, which are ordinary names.

**Fix.** The reason starts such a name, as in `stray:power.x` and `stray device:l.new.y`.

**Not chosen.** The reason in the key, which changes a format. Another time for strays, which helps only lines with no timestamp.

**Test.** `TestANodeWithNoRoomLeavesNewSensorsWithTheirSender`.

**Cost.** Longer names. Any text can name a sensor, so a sender that itself names one `stray:power.x` can still meet a stray's row.
