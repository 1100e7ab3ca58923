# A TRUNCATE of large rows stalled the cluster

**How it showed.** `TRUNCATE` of 700 rows of 1 MB on three nodes of 512 MiB got `53000`, and so did the queries after it. Nodes reached 825 to 1,308 MiB, and had no clock 20 s after a restart.
It was so both before and after a command's checks were bounded.

**Found by** the model that fixed a small `INSERT` over large rows.

**Cause.** A replica writes each row again to delete it. `TRUNCATE` read only keys, so it took this for a small commit.

**Fix.** It also reads the rows, and counts those over 1 KiB toward the transaction's memory. By itself, it replaces the table once they pass 4 MiB, or if there is no memory to read them.
In a transaction block, rows that do not fit get `54000`, with a hint to run it by itself.

**Test.** `TestTruncateDoesNotDeleteManyLargeRowsOneByOne`.

**What failed on the way.** Reading the rows was itself refused with `53000` once, hence the second reason to replace the table.

**Cost.** One more scan of the table. A table with large rows gets a new OID, and a write that races that gets `40001`.
