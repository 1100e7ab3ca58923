# A write passed the renaming of its column

**Found by** a model that tested locks and corrections, and wrote none of the code.

**How it showed.** An `INSERT` of 50,000 rows was under way while a column was renamed, copied and dropped. Its values were gone in 9 of 12 rounds.

**Cause.** Only a change of a table's own name or id took a lock and raised a barrier.

**Fix.** Renaming or dropping a column does too. Locks and the check of a write's names share `Table.KeepsColumnsOf`.

**Tests.** `TestRenamingOrDroppingAColumnEndsTheWritesUnderWay`.

**Cost.** These statements need every range that can have the table's rows. A `REPEATABLE READ` transaction that has read the table gets `25001` for them.
