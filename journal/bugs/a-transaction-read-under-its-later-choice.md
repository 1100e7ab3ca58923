# A transaction read a late reading that its commit rejected

**Found by** a model that tested the fixes of access and definitions.

**How it showed.** It wrote a late reading, set `late_readings = 'store'`, and counted the reading.

**Cause.** The read foresaw the commit by the last choice, and the commit went by that of the write.

**Fix.** Such a read gets `25001`, as a further write does.

**Tests.** `TestATransactionReadsNoLateReadingThatItsCommitRejects`.

**Cost.** Such a script must commit its readings before it changes the choice.
