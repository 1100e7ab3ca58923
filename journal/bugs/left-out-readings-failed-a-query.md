# Readings that a query left out made it fail

**How it showed.** Two readings of 1.797e308 from one sensor gave `22003` to an `avg` of other devices, sensors or hours. `sum(value::int)` over texts
that were joined to a list of devices failed on the text of a device that was not in it.

**Found by** a tester, a model that wrote none of the code.

**Cause.** Since [sums-overflow-silently.md](sums-overflow-silently.md), the scan failed on each summary that had overflowed, though later conditions and joins drop some.
Single readings were also aggregated below a join, before it dropped them.

**Fix.** The scan marks such a sum with a NaN of its own, and the aggregate that takes it in fails. Single readings are aggregated below a join only if that cannot fail on a value or a name.

**Test.** `TestReadingsThatAQueryLeavesOutCannotFailIt`.

**Cost.** Over a join, a sum that cannot use summaries, or an aggregate of a function of `value`, now joins each reading. If that join runs at the receiving node, the readings go there.
A function of `ts` alone is still computed below the join.
