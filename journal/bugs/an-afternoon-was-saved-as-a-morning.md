# An afternoon was saved as a morning

**Found by** a model that reviewed [the fix before](counts-shifts-and-areas-were-taken-for-doubts.md).

**How it showed.** `shoal mqtt` saved `{"time": "2026-03-13 00:30:00", "half": "午後"}` at half past midnight, and that device's later afternoons twelve hours early too. Beginning at 01:30, all were kept as `doubtful time`.

**Cause.** A key that had stood beside the hour 0 was taken for a shift's, as no clock of twelve shows 0. Japan's does, and so does the pattern `K` of Java and ICU.

**Fix.** Only an hour above 12 shows that.

**Cost.** `"shift": "PM"` just after midnight is in doubt until that key has stood beside an afternoon's hour.

**Test.** `TestACountOrAShiftPutsNoReadingInDoubt`.
