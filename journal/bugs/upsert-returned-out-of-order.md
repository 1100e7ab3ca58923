# An upsert returned its rows in another order than they were sent

**Found by** a review of the last release.

**How it showed.** `INSERT ... ON CONFLICT DO UPDATE ... RETURNING` gave the new rows first, so a client that pairs ids with objects by position got other rows' ids.
`RETURNING 100 / n` also failed for a proposed row that was never stored.

**Cause.** The updated rows were appended to the inserted ones, and `RETURNING` was part of the query that proposes rows.

**Fix.** The changes are sorted by the position of their keys. `RETURNING` runs afterwards, over the rows that are stored. One that calls a function of the session stays with its row, as `currval` needs.

**Test.** `TestUpsertReturnsTheStoredRowsInTheOrderSent`.

**What failed on the way.** A lone upsert first assumes that its keys are free, so `RETURNING` still failed there. After an error it now looks the keys up, and tries again.

**Cost.** One more small query for an upsert with `RETURNING`.
