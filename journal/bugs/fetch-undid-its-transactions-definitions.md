# A fetch undid its transaction's definitions

**Found by** a model that tested the fixes of access.

**How it showed.** A cursor's query called `add_retention_policy`. Between its `DECLARE` and its `FETCH`, a table was made and filled, and a user dropped. `COMMIT` succeeded with none of that.

**Cause.** A cursor or portal keeps the catalog of its opening, and an edit of that replaced the transaction's own.

**Fix.** A function of `shoal` or a policy gets `25001` if the transaction's definitions are no longer those that its statement knows. A policy is also set only for rows that are fetched.

**Tests.** `TestACursorCallsNothingUnderOutdatedDefinitions` and `TestOnlyTheFetchedRowsSetARetention`.

**Cost.** In a transaction that has definitions, another session's change of the catalog can cause the refusal too.
