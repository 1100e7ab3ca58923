# An INSERT in a transaction counted a reading that was already late

**How it showed.** psycopg's `executemany` of a late and a good reading reported two rows, and raised nothing. The commit's warning said so, but drivers hide that.

**Cause.** A transaction's readings were judged only by its commit.

**Fix.** An `INSERT` or `COPY` that leaves its readings to the commit first asks what that would reject, by the rules which already serve the transaction's queries. It leaves those out of its count and its `RETURNING`.
The transaction's earlier readings of the same times take part. They are found by an index, which is built only once a statement has a time that is not the newest so far.

**Not chosen.** Failing the statement or the commit. The transaction's good readings would be lost, and the late ones would not be kept.

**Test.** `TestAStatementInATransactionCountsNoReadingThatItsCommitWouldReject`.

**What failed.** At first those reads started a lead, which the commit then waited out: a transaction of one reading took 7.3 to 9.1 ms, against 2.6 to 3.5 in 0.5.0. A commit's readings are now an urgent write, as its rows are, which offsets the reads.

| psycopg, three local nodes, three alternating runs | 0.5.0 | Now |
| --- | --- | --- |
| One reading and a commit | 1.9 to 2.3 ms | 2.0 to 2.2 ms |
| `executemany` of 1,000 | 37 to 41 ms | 35 to 41 ms |
| `COPY` of one reading for each of 50,000 sensors | 69 to 89 ms | 132 to 167 ms |

**Cost.** One read at a replica for each such statement. A reading that others make late before the commit is still only in its warning.
