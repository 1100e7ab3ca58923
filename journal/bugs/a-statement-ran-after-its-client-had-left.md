# A statement ran after its client had left

**Found by** a model that tested 0.6.0 (M801, K826).

**How it showed.** A paused node woke, ran a `TRUNCATE` whose client had closed its connection, and wiped the 1,000 readings that had been loaded since. A new retention, a password and `setval` did the same.

**Cause.** Only `INSERT`, `UPDATE`, `DELETE`, `COPY` and `COMMIT` looked at their sender. And a commit that had passed that look could still take effect for 30 s.

**Fix.**

- Every kind of statement passes one guard, unless `changesCluster` lists it as harmless. Functions pass it when they are called, and an edit of the catalog each time it is tried or sent again. Its wait goes on after a pause, so a deposed leader would have handed it to the new one.
- A check leaves a gap, and the meta range has no clock with which to close it. So emptying a table of readings now locks it first, as every other removal does. No reading is acknowledged while the lock stands, and the last step fails once it has lapsed.
- The command that decides a commit carries the stamp up to which the last look holds: 2,000 ahead, or 5,000 for a large commit. One that runs out starts again with a new look, and twice the time.
- A deadline now also binds rows that follow their transaction's readings. A closed connection stops those only after 5 s, so that a client's leaving halves no prompt commit.

**Not chosen.** A default `Request.Deadline` of a few seconds. That is also a commit's rank and its whole lifetime, so large commits would have starved or expired.

**A wrong guess.** The first test expected a stalled commit to be refused on an idle range. It was stamped as of its start, which is right: nobody had read the range since.

**What remains.** A definition that removes nothing can still land if its node stands still in the instant between the last look and the first sending, and no other change of the catalog comes meanwhile.

**Tests.** `TestAStatementThatWasGivenUpChangesNothing`, `TestEveryKindOfStatementIsTriedAsGivenUp`, `TestNoReadingIsTakenBetweenATruncatesLastCheckAndItsEffect`, `TestRowsOfACommitThatStallsAfterItsLastLookAtItsSenderAreNotSaved`. Half of the simulation's commits have a guard.

**Cost.** Posts get 503 for the two changes of the catalog that a `TRUNCATE` takes. `shoal import` and `shoal restore` clear their deadline after each batch, which takes a round trip and also mends O816.
