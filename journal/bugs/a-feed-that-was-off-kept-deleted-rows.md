# A feed that was turned off kept deleted rows

**How it showed.** After `RESET (changes)` on a table of rows, the log kept the old values of deleted rows for up to ten minutes, however short `changes` had been.

**Found by** reading `Expirer.Free`.

**Cause.** It emptied the log of a feed that was off only if it had no note of that log. A feed that had been on always had one, until notes were renewed.

**Fix.** The note says whether the log has been emptied since the feed was off.

**Test.** `TestTheChangesOfAFeedThatIsTurnedOffAreFreedInTheNextRound`.
