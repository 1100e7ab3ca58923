# Over MQTT 3.1.1, saved messages stayed in memory

**How it showed.** The subscriber had 1,831 MiB after 20,000 messages of 50 kB.

**Found by** a model that tested posts and brokers.

**Cause.** Paho keeps each until it sends the acknowledgement, which is written past it.

**Fix.** Its store keeps nothing.

**Test.** `TestPahoKeepsNoMessageThatItHasHandedOver`.

**Cost.** None.
