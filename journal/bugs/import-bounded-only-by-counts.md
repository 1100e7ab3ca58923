# An import bounded its batches and statements only by counts

**How it showed.** 1,100 texts of 64 KiB with a bad quality were tried for a minute, and then kept nowhere. The command would also hold 8 million texts of any size in memory.

**Found by** the model that fixed the importer, in a search of long imports and of the statements that it builds.

**Cause.** 5,000 flawed readings went in one statement, which can be over the 64 MiB of a message. Rows, and the batch of readings, were only counted too.

**Fix.** A statement ends at 4 MiB, and a batch at 1 GiB of texts and flawed readings.

**Test.** `TestLongTextsThatAreMarkedBadAreKept`, `TestLongTextsFillABatchBeforeTheirNumberDoes`.

**Cost.** Such a batch sorts fewer than 8 million readings.
