# An old view disagreed with its text, and finalizing moved another's shifts

Found by a model that tested 0.6.0 (K811, B817).

**How it showed.** A view of Chicago's quarters from 0.5.0 gave three quarters from December, where its author's text gave two from January. A view of shifts with an origin of the type `timestamp` moved by the zone's offset at finalizing, and nothing said so.

**Cause.** 0.5.0 fixed an origin as an instant in the session's zone, and then took only its month in the bucket's. 0.6.0 kept that for every old view of months, and for no other.

**Fix.** [The earlier decision](../revised-functions.md) was that the author's text could not be had back. It can: a fixed time is always spelled in full, with the offset of the zone that it was read in, so dropping the offset gives what was written.
Finalizing to version 8 does that to old views of months, and to roll-ups that have frozen nothing, and they then use the present function. A restore does it to a plain view. Other widths were never wrong, so they stay where 0.5.0 had them. Finalizing names each view that it concerns.
An author who wrote exactly `2026-01-01 00:00:00+00` cannot be told from one who wrote the date. Their months now start at local midnight, as they did in 0.5.0 in the zones east of UTC.
The first version also dropped the offset of `2025-12-31 23:00:00+00` for Berlin, and a reviewer saw right months go wrong. An instant that starts a month in the bucket's zone now stays as it is.
An origin with a cast to `timestamptz`, or another spelling of an offset, means that instant, as the same text does today. So such months can move, and finalizing says to check them.

**What stays.** A roll-up with frozen parts keeps its buckets. A part cannot be cut at another day, and its readings are gone. Each of its rows is right for the bucket that it names.

**The text of what stays.** Such a roll-up, and a view of other widths with a `timestamp` or `date` origin, still had a text that gave other rows. Finalizing and restoring now write the origin as it takes effect: the first of its month, or a cast to `timestamptz`.
The roll-up goes on using the old function, which gives the same for both texts, so no row can move. Refusing to read it was the other way, and would have shut away the only copy of its buckets. A width, or a roll-up's origin, that is no literal is left as it is.
An origin of months that was written in another zone than its buckets is stored with the same bytes as one that was not, so no program can tell what its author wrote. That view agrees with its stored text.

**Tests.** `TestAnOldViewThatKeepsItsBucketsAgreesWithItsStoredText`, `TestAnOldViewOfMonthsComesToAgreeWithItsAuthorsText`, `TestFinalizingMovesNoShiftsOfAnOldViewAndNoFrozenMonths`.
