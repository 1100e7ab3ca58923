# An old cursor left later ones unheld

**How it showed.** Once a cursor `WITH HOLD` had been open for an hour, no snapshot of its session was held. Later cursors, long results and
`REPEATABLE READ` transactions could then get `72000` after 30 s.

**Found by** a tester, a model that wrote none of the code, by reading.

**Cause.** A session had one hold, on its oldest snapshot, until all its readers had ended. That hold lapses after an hour.

**Fix.** Each snapshot has a hold with its own age, which ends with its last reader.

**Test.** `TestALaterCursorIsHeldAfterAnOldOneHasLapsed`.

**Cost.** None.

**A twin.** Snapshots with one stamp shared a hold, so if nothing was written between them, a new cursor took on an old one's age. A tester (a model) found it by reading.
They now share only if their times are equal too, and the earliest of a stamp is published (`TestALaterCursorIsHeldThoughNothingWasWrittenSinceAnOldOne`).
