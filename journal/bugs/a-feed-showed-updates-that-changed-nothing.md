# A feed showed updates that changed nothing

**How it showed.** After `ADD COLUMN`, `UPDATE t SET n = n` gave -1 and 1 with equal values for every row. So did an update of a column that was dropped before the feed was read.

**Found by** testing feeds by hand together with `ALTER TABLE`.

**Cause.** The applier leaves out a change whose two rows are stored alike. It knows no columns, and a row from before `ADD COLUMN` is stored shorter.

**Fix.** The reader, which has the present columns, leaves out an update that differs in none of them.

**Test.** `TestAnUpdateThatShowsNoDifferenceIsNoChangeWhateverColumnsCameOrWent`.

**Cost.** An update's rows are decoded twice.
