# A snapshot changed its answer after a recovery

**Found by** a model that tested the operator's tools.

**How it showed.** A `REPEATABLE READ` transaction was open while a range was recovered from a survivor that was behind. It counted 241 readings, and then 240.

**Cause.** The revived range answered at stamps that only its lost replicas had closed.

**Fix.** A recovery reads the clock before each revival. The range refuses all stamps from the survivor's last closed one to that, as it does those that a reboot has left uncertain.

**Test.** `TestARecoveredRangeRefusesTheSnapshotsThatItsSurvivorMissed`.

**Cost.** Such a snapshot ends with `72000` even if no write was lost. The order has one more field, which a survivor of release 0.4.0 ignores.
