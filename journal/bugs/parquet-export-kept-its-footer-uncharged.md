# A Parquet export kept memory that it had not reserved

**How it showed.** An export of texts of 1 MB grew until the node was killed.

**Found by** a model that tested access and the limits on memory.

**Cause.** Only the largest row group was charged, and only after it was filled. The library also keeps the whole bounds of every page and row group for the footer, and each column's buffers at their largest. The other formats reserved nothing for a row.

**Fix.** The index of pages is given only the starts of its bounds. Each column's buffers are charged before a text is copied, and each row group's share of the footer before it is written. The other formats charge for their longest row.

**What failed.** The library's `SkipPageBounds` still writes an index, with empty bounds, by which a reader could skip pages that it needs. Wrapping the column's type alone left 492 MiB kept against 386 reserved, since a column with a dictionary takes its type from there.

**Test.** `TestAnExportKeepsNoMoreMemoryThanItReserved` and `TestParquetsIndexBoundsLongTexts`.

**Cost.** An export of long texts reserves about 130 MiB where it reserved 36, and one whose footer outgrows the statement's share is refused.
