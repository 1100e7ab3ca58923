# A limited user held any advisory lock, and an UPDATE left no trace

**Found by** the models that tested 0.6.0 and read its fixes (K832).

| How it showed | Fix | Test |
| --- | --- | --- |
| A writer who was limited to a plant kept a migration tool's lock from an admin | A lock belongs to no plant, so such a user gets `42501`, as for `TRUNCATE`. Locks of their own for each plant would have let two jobs run at once with no word | `TestALimitedUserCannotKeepAnAdvisoryLockFromAnAdmin` |
| An `UPDATE` of a whole table had no entry in the audit log | One of 100 rows or more is logged in the background, ten an hour for a name and host. Announcing each would make it wait for the meta range, and push that user's definitions out | `TestTheAuditLogHasAnUpdateOfManyRows` |

**Not changed.**

- A node that is cut off cannot know that a user was dropped. Refusing all logins there would leave no way to see why a cluster has no majority. Versions of the catalog are in one order, so a copy that lacks the drop has nothing from after it: the user reads only definitions that they could read before.
- A feed or backup that forgot deleted values at once could not tell what was deleted, or undo it.
- A drained machine's key needs [an enrolment](what-an-operator-was-not-told.md), which is a feature.
