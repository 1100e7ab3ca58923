# The simulation could not reach "one stamp for a read"

**Found by** a review of the last release.

**How it showed.** `remove-safeguards` removed the check that drops a second hub's result of another stamp, and 400 seeds passed. The product was right.

**Cause.** Two hubs' results both count only if both are partial, which they were only past 4 MiB. No simulated result is that large.

**Fix.** The size at which a relay answers is part of the router's configuration, and two seeds in three make it tiny.
`TestTwoHubsAnswerOneReadAtOneStamp` aims at the case, and fails with the check removed. `remove-safeguards` runs it too.

**Cost.** None. The seeds draw two more numbers, so each now plays another run.
