# One large message stopped the subscriber for good

**How it showed.** A string of 65 MiB was posted again and again.

**Found by** a model that tested the connectors.

**Cause.** A 413 was retried as an outage is.

**Fix.** A string is cut to what the cluster would keep. At a 413, as from a small node, the lines are sorted by time and sent in halves, and a single line is refused.

**Test.** `TestAMessageThatFitsNoPostStopsNoOther`.

**Cost.** None.
