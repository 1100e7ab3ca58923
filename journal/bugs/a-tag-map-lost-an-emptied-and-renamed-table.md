# A tag map lost a table that was emptied and renamed

**Found by** a model that tested the manual's procedures and earlier fixes.

**How it showed.** After one transaction had truncated and renamed a mapped table, the token's posts got 503, or went to a new table of the old name.

**Cause.** A map follows its table's id, which `TRUNCATE` replaces.

**Fix.** Such a transaction gets `25001`. To follow instead, a pending commit would have to store more.

**Tests.** `TestATagMapIsNotLeftBehindByATableThatIsEmptiedAndRenamed`.

**Cost.** The two statements need a commit between them.
