# A restore rounded and merged readings that line protocol had saved

**How it showed.** In a table with `ts timestamptz(0)`, ten posted readings 100 ms apart came back as two, and the restore reported ten.
With `sensor varchar(8)`, a longer posted name stopped every restore.

**Found by** a review of the last release.

**Cause.** Line protocol ignores a column's length and precision, and the restore's `COPY` applied them. Readings were not counted at the end.

**Fix.** `COPY ... (VERBATIM)` takes readings as line protocol does, and a restore uses it. The table keeps its definition, and old backups need no change.
A restore now counts every table.

**Test.** `TestPostedReadingsAreRestoredWhateverTheirColumnsLimits`, `TestARestoreCountsItsReadings`.

**On the way.** Refusing such tables would break the migrations of ORMs, which write `varchar(n)`. Applying the limits to line protocol would turn away readings
that are saved today.

**Cost.** One `count(*)` for each table of readings, and a new option of `COPY`.
