# A Sparkplug sensor's status was false

**How it showed.** It stayed good after a death that followed a restart, a death with a fast clock, a bad quality beside NaN, and a bad quality of a template. A transient metric stayed `STALE`. Their leads added a recovery with no `Quality`, a bad value older than its birth, and a device that was not born again.

**Found by** a model that tested the connectors, and a model that tested posts and brokers.

**Cause.** The host knew only whether a device was alive, and only for one connection.

**Fix.** It follows each sensor's newest status and its time, and adds one whenever what the node says would not become the newest. It marks all as `STALE` when a connection ends. A roster, written before each post, lets the next run do that after a kill.

**Not chosen.** Reading the statuses back, which the role `ingest` may not. Nor a retained message, since a broker may hang up on a topic that it does not allow.

**Test.** `TestASensorsNewestStatusIsWhatItsNodeLastSaid`, `TestTheNextRunMarksWhatAKilledOneLeftAlive`.

**Cost.** A small file for each post, and two statuses for each metric at a restart. Between a kill and the next run, nothing can mark a sensor.
