# A node that was restarted hourly never scrubbed its segments

**Found by** a model that tested disks, by reading.

**How it showed.** Damaged copies went on counting as sound.

**Cause.** The scrub rested before its first pass. That of Pebble always began at the first key.

**Fix.** It begins after a minute, and both begin at a random place.

**Test.** `TestTheScrubFindsADamagedSegmentSoonAfterAStart`. The random start has none.

**Cost.** Each start reads the node's history once, at 16 MiB a second.
