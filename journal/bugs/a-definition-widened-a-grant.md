# A definition widened a grant

Found by a model that tested 0.6.0 (U801, U802).

**How it showed.** After `GRANT SELECT ON ALL TABLES`, a new primary key or `RESET (by_plant)` showed a limited user every plant's rows, also through views.

**Cause.** A grant named a relation, and what that opened was worked out at each read.

**Fix.** Every definition compares what each grant opens before and after, and revokes those that would open a further table. That also covers `CREATE OR REPLACE VIEW`. A commit makes the same comparison with what others did meanwhile, and gets `40001`.
A plan from before a table was kept by plant is no longer let through by a later grant.

| Option | Verdict |
| --- | --- |
| Store the opened tables in each grant | A new format, so no fix until finalizing. A backup's `GRANT` would open everything again |
| Refuse the definition | Breaks an ORM's migration over a grant that meant nothing, and `RESET` is documented to close the table |
| **Revoke, with a notice and an event** | Chosen. A stored grant always means what `GRANT` would mean now |

**Tests.** `TestNoDefinitionWidensAGrant`, `TestAGrantAndAChangeThatWidensItDoNotBothCommit`, `TestAGrantOnATableByPlantOpensNoSnapshotFromBeforeItWasOne`.
