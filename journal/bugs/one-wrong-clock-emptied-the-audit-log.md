# One wrong clock emptied the audit log

**Found by** a model that tested the fixes of access.

**How it showed.** All nodes restarted. The first had a clock two years ahead, and a client logged in to it. Once the others were back, the log's earlier changes were gone.

**Cause.** A node that had no cluster time dated its events by its machine's clock, and the meta range expires entries by the date of each new event.

**Fix.** Such events wait until the node has cluster time, and are then dated back by its timer. The first control showed the bug too: an injected offset never reached that fallback, so the real clock was still the wrong one. A restart of that node alone, with no client, did not show it.

**Tests.** `TestOneWrongClockExpiresNoEntryOfTheAuditLog`.

**Cost.** A node that stops before it has ever read the clock records no events.
