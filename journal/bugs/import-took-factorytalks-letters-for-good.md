# FactoryTalk's status E counted as good

**Found by** public reports.

**How it showed.** A reading with a communication error was saved.

**Cause.** No rule knew its letters D, E, S and U.

**Fix.** They are bad in a column that has no other word and also has good rows, and refuse the file where they may be states. Line protocol leaves them alone, as they are grades there too.

**Test.** `TestFactoryTalksLettersAreBadAndGradesAreNot`.
