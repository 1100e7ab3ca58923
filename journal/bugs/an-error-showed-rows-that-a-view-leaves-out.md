# An error showed rows that a granted view leaves out

Found by a model that tested 0.6.0 (K808).

**How it showed.** `WHERE formula::int > 0` on a granted view with a join printed another site's formula.

**Cause.** The reader's condition was pushed below the view's own.

**Fix.** Plans are kept apart for senders who are limited to plants. In theirs, a granted view that reads a closed table is a barrier, and a grant on a view counts only in such a plan.
Only comparisons of stored columns pass it, in the form that a shared `WITH` already uses, which is true if its operand fails. So `formula = 'x' AND id = 1 / 0` is no oracle either.
The barrier goes once conditions have stopped moving, so sums still run at the replicas. `EXPLAIN ANALYZE` through it is refused, since it counts the hidden rows.

| Option | Verdict |
| --- | --- |
| Hide the error's text | That it happens is still one bit a query |
| A barrier in everyone's plans | Slows dashboards that need none, as soon as someone grants all tables |
| `OFFSET 0` | A view of readings would read all of time, and send every row |

**Tests.** `TestNoErrorTellsOfARowThatAGrantedViewLeavesOut`, `TestAGrantedViewStillReadsOnlyWhatIsAskedForAndSumsAtTheReplicas`.

**Cost.** Nobody else's plans change. Through such a view, a limited user's other conditions are tested after its joins, and their own conditions use no index.
