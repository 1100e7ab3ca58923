# Erasing a dropped column filled a tight disk

**Found by** a model that tested [that erasing](a-dropped-columns-values-stayed.md) (N1063). No release had it.

**How it showed.** A disk of 1,050 MiB had 470 free, beside a table of 300,000 rows of 1.6 KB. After `DROP COLUMN`, the free room fell to 144 MiB, or 241 with a feed, and live posts got 503 at times. Without the drop, nothing changed. An upgrade starts the same work for every column that was ever dropped.

**Cause.** The job went on until a range refused it a loan, as a user's `UPDATE` does. Loans reach to the edge of a full disk, and the compactions that followed went past that.

**Fix.** Before each batch, every disk needs room for 16 times what has been stored again of that table, or for all its data, or 32 GiB. So a small table is erased on almost any disk, and a large one takes about a sixteenth of a tight disk's room and then waits, which the log says.
A fixed share of free space was not chosen, since it would keep even a small table's values for ever.

**Cost.** On a tight disk a large table keeps its dropped values until there is room. The count is in memory, so each new leader takes a further sixteenth.

**Test.** `TestErasingLeavesMostOfATightDisksRoomAndGoesOnOnceThereIsMore`.
