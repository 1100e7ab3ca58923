# A stopped keeper's old mistake seconded another wrong clock

**Found by** a model that tested clocks, buckets and sequences.

**How it showed.** One keeper's clock jumped, and its node was stopped. Later a second jumped for 12 s. `now()` was 20 days ahead, and 354 of 600 readings were freed.

**Cause.** A keeper's last answer counted toward the median for as long as it stayed in the set.

**Fix.** An answer counts for 1.5 s, the longest that a round may take. Without a majority of such answers, a node goes on by its own timer.

**Tests.** `TestASilentKeeperDoesNotSecondAWrongWallClock`, in the clock's seeded world.

**Cost.** None that was measured.
