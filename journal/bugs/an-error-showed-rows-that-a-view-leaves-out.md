# An error showed rows that a granted view leaves out

Found by a model that tested 0.6.0 (K808).

**How it showed.** `WHERE formula::int > 0` on a granted view with a join printed another site's formula.

**Cause.** The reader's condition was pushed below the view's own.

**Fix.** Plans are kept apart for senders who are limited to plants. In theirs, a granted view that reads a closed table is a barrier, and a grant on a view counts only in such a plan.
Only comparisons of stored columns pass it, in the form that a shared `WITH` already uses, which is true if its operand fails. So `formula = 'x' AND id = 1 / 0` is no oracle either.
The barrier goes once conditions have stopped moving, so summaries, indexes and the order of keys still serve. If an aggregate can fail, or any call can while a condition reaches a small table, it stays until the nodes are placed. `EXPLAIN ANALYZE` through it is refused, since it counts the hidden rows.

| Option | Verdict |
| --- | --- |
| Hide the error's text | That it happens is still one bit a query |
| A barrier in everyone's plans | Slows dashboards that need none, as soon as someone grants all tables |
| `OFFSET 0` | A view of readings would read all of time, and send every row |

The first version always kept it until then. A reviewer found seven queries of ten million readings that took 41 to 1,122 ms in place of under one. They now take 0.2 to 5.4 ms on a shared machine.
The second lifted it whenever no aggregate could fail. But summaries take their buckets from conditions on time too, so `formula = 'x' AND ts > now() - interval '300000 years'` failed only if a hidden row matched.

**Tests.** `TestNoErrorTellsOfARowThatAGrantedViewLeavesOut`, `TestNoFailingOperandOrAggregateTellsThatAHiddenRowMatches`, `TestAGrantedViewStillReadsOnlyWhatIsAskedFor`.

**Cost.** Nobody else's plans change. Through such a view, a limited user's conditions with a function of a column are tested after its joins.
Their query reads no summaries if it has a function and also a condition that reaches the small table, such as one on its own column.
