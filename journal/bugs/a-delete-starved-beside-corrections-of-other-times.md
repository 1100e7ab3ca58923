# A DELETE starved beside corrections of other times

**Found by** a model that tested the fixes to corrections, and wrote none of them. No release had it.

**How it showed.** Beside a gateway that kept correcting its newest reading, a `DELETE` of old ones got `40003` after 29 s. Release 0.4.0 took 0.5 s.

**Cause.** A tombstone reaches back to the last reading of its own layer, so that of a new layer covers all earlier times. The check took the tombstones of all layers together.

**Fix.** A window that was located in a layer is compared only with that layer's tombstones. Tombstones that do not reach back lost by reasoning, since a sensor's newest reading is worked out from them.

**Tests.** `TestCorrectionsOfOtherTimesDoNotRestartADelete`.

**Cost.** None.
