# A column named since stopped a restore

**How it showed.** With random names, a restore failed with `42702` as it set a retention, and left all tables closed.

**Found by** a model that tested the operator's tools.

**Cause.** Its query called the time `since`, and left the value its own name.

**Fix.** It names every column.

**Test.** `TestATableWithARetentionIsRestoredWhateverItsValueIsCalled`.

**Cost.** None.
