# A long result through a hub lost its snapshot

**Found by** a review of the last release.

**How it showed.** On 18 nodes, a client of a quiet node that kept reading a million rows got `72000` after 30 s.

**Cause.** Such a query starts on a guess, whose stamp comes later and is kept in `Guess.Stamp`. The session's hold looked only at `Snapshot.Stamp`, found 0, and held nothing.

**Fix.** `Snapshot.KnownStamp` tells the stamp of either kind, and the hold uses it. The other readers of `Stamp` in `sql` belong to statements that never start on a guess.

**Test.** `sql` `TestALongResultHoldsASnapshotThatBeganAsAGuess`.

**Cost.** None beyond that of any held snapshot.
