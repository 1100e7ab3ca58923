# An added column broke drivers' cached statements

**How it showed.** After `ALTER TABLE ... ADD COLUMN`, every later `SELECT *` of asyncpg or pgJDBC failed with `0A000`, until they reconnected. On PostgreSQL none fails.

**Found by** a tester, a model that wrote none of the code.

**Cause.** Both drivers prepare the statement anew if the error's routine is `RevalidateCachedQuery`. Shoal sent no routine.

**Fix.** That error now has it.

**Test.** `TestAChangedResultTypeIsReportedAsDriversKnowIt`. The tester's script ran both drivers.

**What failed on the way.** Nothing.

**Cost.** None.
