# A paused sender got others' live posts refused

**Found by** a model that tested the changes for speed (N1023). No release had it.

**How it showed.** A node with no voter was paused while it loaded 4 MiB of texts for each device. Live posts of 2,000 readings through another node then got 503 every 2 s.

**Cause.** An [invited command](../offers.md) held the leader's window for 250 ms and 250 ns a byte, which is 1.3 s for those, and a small write's offer waits only a second. Once the invitation had lapsed, the paused sender's next offer was invited.

**Fix.** A small write counts a command that is on its way for only 250 ms. A sender that lets an invitation lapse gets no more until it offers, sends or asks again.

**Test.** `TestAPausedSenderOfHugeCommandsGetsNoShortWriteRefused`.

**Cost.** Over a link that takes more than 250 ms for one command, small writes can put a further window on it.
