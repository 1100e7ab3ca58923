# Four differences from PostgreSQL

**Found by** models that tested 0.6.0. What PostgreSQL does with portals was taken from a run of 15.18.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `TRUNCATE` changed a table's `oid`, and so did a rewrite | It was made from the id, which those replace | From cluster version 8 the table keeps its first id for that | `TestATableKeepsItsOIDThroughATruncation` |
| A table or view could take a sequence's name | Only new sequences and indexes looked at all names | All do, except in a restore, whose backup may have both | `TestATableCannotTakeTheNameOfASequence` |
| A finished portal answered `SELECT 0`, where PostgreSQL gives `INSERT 0 0` or `SHOW` | The tag was fixed | It is the statement's own, with no rows | `TestAFinishedPortalRepeatsItsTagWithNoRows` |
| The portal of an `EXECUTE` showed the rows as of its first fetch | Only a query by itself was opened at its Bind | So is the `EXECUTE` of one | `TestPortalShowsTheRowsAsOfItsBind` |

**Left.** `DROP DEFAULT` of a serial column still drops its sequence. Shoal has no `DROP SEQUENCE`, and no other default may call `nextval`. So a sequence that was kept could be neither dropped nor used for a column again, and would hold its name for good. That takes sequences of their own, which is a feature.
