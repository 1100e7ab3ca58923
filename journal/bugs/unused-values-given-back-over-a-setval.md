# A statement gave its unused sequence values back over a setval

**Found by** a tester, a model that wrote none of the code.

**How it showed.** An `INSERT` held the values 8 to 15, and used 8. Meanwhile another session loaded rows up to 15 and called `setval` with 15. Once the first had ended, the next value was 9, a duplicate key.

**Cause.** A statement gave values back if the counter was where it had left it. A `setval` can put it just there, or lower it so that others draw up to there.

**Fix.** The counter's row also counts the calls of `setval` that leave it as it was. Values are given back only if neither that count nor the one of set-backs has changed since they were taken.

**Test.** `sql` `TestAStatementGivesNoValuesBackOverASetval`.

**Cost.** A counter's row can have a third number. A statement that overlaps such a call leaves a gap.
