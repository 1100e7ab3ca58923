# A held view raised the error of a use that was switched off

**How it showed.** A view of sums was used twice, once under `$1 <> '' AND ts > $1::timestamptz`. With `''` the query failed with `22007`. So did one whose use lay in a branch of `CASE` that was not taken.

**Found by** a tester.

**Cause.** Held rows are narrowed by copies of their uses' comparisons, without what guards those. At first that needed all uses to test one column.
[Narrowing by different columns](view-used-twice-held-the-whole-table.md) made it common.

**Fix.** A copied comparison passes all rows if its value fails. A use that does run then raises the error itself. The receiving node works that out, so fragments keep their format.

**Test.** `TestAUseThatIsSwitchedOffRaisesNoError`. About 700 generated queries with computed values also agreed with PostgreSQL 15.

**What would not do.** Copying only values that cannot fail loses `now() - interval ...`. Copying the guards misses a `CASE` around a subquery.

**Cost.** When a value does fail, its comparison narrows nothing, so more rows are held. A computed value that is compared with anything but a `timestamptz`, or
in a list of times, is now tested under an `OR`, which may narrow the scan less.

**On the way.** Another tester found that only errors of data were let pass, and not an unknown name, unit or setting, or a limit. Those now pass too, and a replica raises one in a parameter only if it uses that parameter
(`TestAUseThatIsSwitchedOffRaisesNoErrorOfANameOrALimit`).

**Later.** [Patterns and joins](switched-off-test-failed-in-a-join.md) were mended in the next round.
