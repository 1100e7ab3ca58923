# Two corrections left a mix of both

**Found by** a model that tested locks and corrections, and wrote none of the code.

**How it showed.** From (0, 0), the corrections (0, 1) and (2, 2) left (2, 1) on over 100 of 150 devices.

**Cause.** A round dropped a value that equalled the stored one. Nothing checked it when the command was applied, or in a later round.

**Fix.** A command names the readings that it left as they were, and its device is held if they have changed. A held device starts again with all its readings, and its rejections are worked out anew. Readings of one time are settled within the request, and not in a further round.

**Tests.** `TestACorrectionAlsoSetsTheValuesThatItFoundEqual`, `TestRivalCorrectionsEndAsInSomeOrder` in the simulation, `keepCorrecting` under power cuts, and the story `ofRivals` of `shoal torture`.

**What lost.** Writing equal values again is simpler, but gives a gateway that resends a window with each upsert a tombstone and a layer each time. So a resent value stays the stored reading: a `DELETE` whose snapshot shows it removes it, and leaves the new readings that came with it.

**Cost.** A round copies its readings. Three clients on one device made 1,106 corrections in 6 s, against 1,238 (one run of each).
