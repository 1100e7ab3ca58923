# A move by hand crowded a zone, and made another zone's nodes unready

**Found by** a model that tested the placement of history, by reading, and one that checked a record of requests, on real nodes.

**How it showed.** The zone that lost its voter was unready until the balancer undid the move, a minute later.

**Cause.** `shoal.move` checked machines, and not zones.

**Fix.** It refuses, and names the zone to choose from.

**Test.** `TestAMoveThatWouldCrowdAZoneIsRefused`.
