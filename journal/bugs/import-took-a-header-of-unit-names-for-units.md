# An import took a header such as `Messpunkt,Volt,Ampere` for units

**How it showed.** Under the title `Logger 7,Hall,East`, the sensors were `Hall` and `East`, with exit 0. The release was right. `Time zone,UTC` and `Date,Monday` did the same. This was left by [the fix of titles](import-took-a-title-for-the-header.md).

**Found by** a tester, a model that wrote none of the code.

**Cause.** A row of unit-like words was set aside under any row, even a known title.

**Fix.** Never under a row that starts as a title does. If its first cell is empty, not under unknown words. If its first cell is no unit of time, only under a known heading for the times. Two rows that are left are a doubt.

**Test.** `TestAHeaderThatResemblesUnitsDoesNotYieldToATitle`.

**Cost.** The tester's file now needs `--header-line 2`, since it has the shape of `Messpunkt,Spannung,Strom` above `Format,Volt,Ampere`, which needs `--header-line 1`.
