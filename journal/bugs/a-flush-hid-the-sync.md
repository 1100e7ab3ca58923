# A `Flush` hid the `Sync` after it

**How it showed.** pg8000 sends `Execute`, `Flush` and `Sync` together. In autocommit mode its statements were treated as parts of a block:
concurrent updates got `40001`, a `DELETE` of readings got `25001`, and a `COPY` with a bad line saved nothing.

**Found by** a tester, a model that wrote none of the code.

**Cause.** A statement counted as a whole transaction only if the very next message was a `Sync`.

**Fix.** The node also looks past `Flush` and `Close`, as far as it has read. It cannot wait for more, since a client may wait for the reply to its `Flush`.
So a statement whose `Sync` comes in a later read is still part of a block.

**Test.** `TestAFlushOrACloseBeforeItsSyncLeavesAStatementAlone`.

**Cost.** None.

**A twin.** With `default_transaction_isolation` at `repeatable read`, a lone statement also counted as a block, because it keeps its snapshot.
A commit checks no reading against that snapshot, so a lone statement that writes only readings now acts as at the default level
(`TestALoneStatementDeletesReadingsUnderRepeatableRead`). One that changes rows still gets `40001` for a conflict, as the level promises.
