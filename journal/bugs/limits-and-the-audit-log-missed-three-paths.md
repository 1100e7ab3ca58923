# Limits to plants and the audit log missed three paths

Found by a model that tested 0.6.0 (U808, U809), and by one that tested the fixes (N930).

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A `DELETE` of 50 devices took 5,000 orders, and left no entry | Only the statement's own rows were counted | A deletion that can cascade is announced after its actions, with all their rows | `TestTheAuditLogCountsTheRowsThatADeletionCascadesTo` |
| A limited user used up the ids of a closed table | `nextval` asked only for the role | It asks for the right to insert into the sequence's table | `TestALimitedUserTakesValuesOnlyForTablesThatTheyMayWrite` |
| A limited user who closed a result early was rolled back, and JDBC's `commit()` succeeded | Redacting the cluster's errors replaced `ErrAbandoned`, which has no code | That is no error of the cluster, and passes unchanged | `TestALimitedUserWhoLeavesAResultKeepsTheirTransaction` |
