# Three faults of the fix for busy sequences

**Found by** a tester, a model that wrote none of the code, on three processes. [That fix](short-waits-for-a-sequence-added-up.md) caused the first and third, and made the second worse.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Two clients each sent one `DEFAULT` beside 499 rows with their own ids. A `smallserial` was used up after 92 values | A `VALUES` list drew a value for each of its rows, and could not give them back beside another writer | It draws for the rows that take that sequence's default |
| A `statement_timeout` of 500 ms ended a bulk load after 3.8 s with links of 10 ms, and after 12.4 s with 50 ms | Nothing between two draws looked at the context. The deadline used to cut them short | Each draw and each `setval` looks first |
| One row with two serial columns was refused after up to 2.98 s | The first change of a second sequence counted as a statement's second | Changes are counted for each sequence |

**Tests.** `TestAListOfRowsDrawsOnlyForThoseThatTakeTheDefault`, `TestATimeoutEndsAStatementBetweenItsChangesOfASequence`, `TestOneDrawFromEachOfSeveralSequencesHasOneDeadline`.

**What failed.** A long list first counted only the rows that had its first row's form. Another tester showed that one `NULL` then made it draw again, and waste two thirds of the values.
Each row's own item is now looked at.

**Cost.** A cancel still waits for the change of the counter that is under way. A list that calls `nextval` draws more than once,
and is then timed like a query. A row with several serials has 2 s for all of them, as before that fix.
