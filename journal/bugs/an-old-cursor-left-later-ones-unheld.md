# An old cursor left later ones unheld

**How it showed.** Once a cursor `WITH HOLD` had been open for an hour, no snapshot of its session was held. Later cursors, long results and
`REPEATABLE READ` transactions could then get `72000` after 30 s.

**Found by** a tester, a model that wrote none of the code, by reading.

**Cause.** A session had one hold, on its oldest snapshot, until all its readers had ended. That hold lapses after an hour.

**Fix.** Each snapshot has a hold with its own age, which ends with its last reader.

**Test.** `TestALaterCursorIsHeldAfterAnOldOneHasLapsed`.

**Cost.** None.
