# More small differences from PostgreSQL

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Text `COPY` stored `a\.b` as `a.b` | The end marker was known only alone on a line | The line is malformed | `TestEveryLineIsLoadedOrRefused` |
| A finished portal answered `SELECT 0` in a failed transaction | It was seen to be finished first | `25P02` | `TestFinishedPortalFailsWithItsTransaction` |
| A portal could run after a `COMMIT` or `ROLLBACK` outside a block | Only the end of a block closed portals | Those close them too | `TestPortalEndsWithATransactionOutsideABlock` |
| `ARRAY['5']::interval day[]` held 0 | Elements were read without the type's fields | They are read with them | `postgres/modifiers.txt` |
| A volatile subject of `IN` with columns was refused | It was bound again for each column of another type | Once if the columns only widen to its type, and otherwise for each, as in PostgreSQL | `TestAVolatileSubjectOfInIsComputedOnceForEachRow`, `postgres/volatile.txt` |
| A volatile subquery ran once if its outer column was a constant | The constant was written into it | The column stays | `postgres/volatile.txt` |
| `nextval` numbered rows before `ORDER BY`, and rows that `LIMIT` dropped | Outputs were computed first | Such outputs are computed last | `postgres/session_order.txt` |
| Under `LIMIT` with `OFFSET`, or in a subquery or a condition below a `LIMIT`, `nextval` drew a whole batch of values | The limit saw rows only after their batch was computed | Such calls get one row at a time below a limit | `postgres/session_order.txt` |
| `currval` failed with `55000` after `RESTART IDENTITY` | A restart gives the sequence a new counter, by which sessions knew it | The catalog keeps its first counter's id | `TestCurrvalOutlastsARestart` |
| `SET TIME ZONE INTERVAL '2' HOUR` set two seconds | The interval's fields were dropped | It is read with them | `TestTheIntervalOfATimeZoneIsReadByItsFields` |
| With `FORCE_NULL` and `FORCE_NOT_NULL`, an empty field was NULL | The first also applied without quotes | Only with them | `TestForcingBothWaysSwapsNullAndTheEmptyString` |
| `ln` and `log` of a subnormal number were those of the least normal one | So is Go's on amd64 | The number is scaled first | `TestLogarithmsOfSubnormalNumbers` |
| `power` of a subnormal number was wrong for a fractional exponent | Go's takes that logarithm | The number is scaled first | `TestPowersOfSubnormalNumbers` |
| `lastval` answered after its table was dropped | Only the session was asked | The catalog must have the sequence | `TestLastvalEndsWithItsSequence` |
| `nextval` ran past a `LIMIT` in a `WITH` query, without end in a recursive one, and past the first row of `EXISTS` | A volatile `WITH` query was stored whole before it was read, and `EXISTS` took batches | One that a limit reads once is not stored, and `EXISTS` takes single rows. The rest is in [rows-that-nobody-read-made-calls-and-errors.md](rows-that-nobody-read-made-calls-and-errors.md) | `postgres/session_order.txt` |
| A read-only transaction could become writable after a query | Only the isolation level was checked | `25001` | `TestAReadOnlyTransactionStaysSoOnceItHasBegunItsWork` |
| `READ ONLY` that was set under a savepoint outlasted its release | A release kept every setting | It restores that mode | `TestReadOnlyEndsWithTheSavepointUnderWhichItWasSet` |

**Found by** testers, models that wrote none of the code. The volatile subquery showed while the others were fixed.

**What failed on the way.** Computing the subject of `IN` in a subquery made it run once for all rows, where the columns were constants.

**Cost.** `COPY` refuses lines that it took. PostgreSQL refuses them too, or takes a `\.` at the end of a line for the end of the data.
A sequence that was restarted has one more field in the catalog. Calls that change the session lose their batches below a `LIMIT`.
