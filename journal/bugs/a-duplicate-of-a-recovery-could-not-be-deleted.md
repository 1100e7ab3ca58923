# A duplicate that a recovery had left could not be deleted

**Found by** a model that tested 0.6.0 (B807).

**How it showed.** In a table that a foreign key refers to, `DELETE` asked for `REINDEX`, which failed at the duplicate.

**Cause.** No parent could give up its key while its index was lost.

**Fix.** It can be deleted, since no child can come to refer to it meanwhile. Simply lifting the refusal would have cascaded to the children of a key that the other duplicate still has.
So the parent is searched for that key, and the row that keeps it is written again unchanged, which makes two such deletions conflict.

**Test.** `recovery`: `TestADuplicateThatARecoveryHasLeftCanBeDeletedThoughRowsReferToIt`.
