# A post with no timestamps lost its new sensors at full memory

**How it showed.** On a full node of 256 MiB, a post had a known sensor, a new sensor and a new device, all with no timestamp. It got 400, at which a gateway drops it, and one of its three readings was kept.

**Found by** a model that tested the second fixes to MQTT. One that tested the third showed it on a real node.

**Cause.** The known sensor is saved by the time that a leader refuses the others, so a 503 would double it at each try.

**Fix.** Such a post's refused readings are written again as rejected ones, which take lasting memory only for their device. Those of a new device are kept under a known device of the same plant and post, so the same users can read them.
What is left after that gets 503 and a warning, and never 400. No format changes.

**Not chosen.**
- A 503, and the first try's time for an equal body. A restart or another node forgets that time, and a new post with equal values would lose its readings.
- Letting new devices in for their rejected readings. A known device may take all its neighbours' sensors, so memory would have no bound.
- Asking the leaders first, and saving nothing. One wrong name would stop a sender's known sensors.

**Test.** `TestANodeWithNoRoomLeavesNewSensorsWithTheirSender`, `TestALineThatNoDeviceOfItsPlantCanKeepStaysWithItsSender`.

**Cost.** Up to two more writes for such a post. A sender that makes up names and gives no times now fills the disk with rejected readings.
In one run, a full node of 256 MiB kept 2.35 million of them in a minute. Its peak resident size rose from 356 to 433 MiB within the first 540,000, and no further.

A new device whose plant has no known device in the post [was fixed later](a-new-plant-doubled-a-post-at-full-memory.md).
