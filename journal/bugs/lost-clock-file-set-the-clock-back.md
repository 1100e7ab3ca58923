# A lost `clock` file set the clock back

**Found by** a review of the last release.

**How it showed.** With one keeper, one flipped bit in its record made queries show old data with no error, and writes ended in `40003` until the clock had counted up again.
The same followed when most keepers lost their records.

**Cause.** A survey was content once all keepers had answered, even if all had forgotten, and then started from the set's first stamp.

**Fix.** A survey with no reliable majority leaps 2^38 ticks past the highest value that it knows, in a recovery and in a handoff alike.
A starting node raises the clock to the highest stamp in its replicas, so a second loss leaps from beyond the first.

**Tests.** `TestTheClockDoesNotGoBackWhenMostKeepersHaveLostTheirRecords`, `TestAKeeperThatLosesItsRecordAgainLeapsFromItsNodesStamps` and `TestALostClockFileSetsNothingBack`.

**On the way.** Raising alone leaves a gap: a node that starts late can answer a query that already has its stamp. Waiting for every node with data would let one dead node stop the clock.
The leap needs neither.

**Cost.** Snapshots that are open across such a loss end with `72000`.
