# Nested `IN` was exponential

**How it showed.** `(...) IN (a > 2, a > 3)`, nested 40 deep in under 1 KB, grew until the node died, whatever the timeout.

**Found by** a review of the last release.

**Cause.** For a list that varies by row, the subject was built again for each item, and each item was built twice.

**Fix.** `anyEqual` evaluates the subject once, and each item for the rows that are still open. Building any tree now counts its parts, reserves their memory and looks at the context.

**Test.** `TestNestingDoesNotDoubleTheWork` nests in the subject and in an item.

**What failed on the way.** Nothing.

**Cost.** None.
