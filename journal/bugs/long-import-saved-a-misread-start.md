# A long import saved its start before the end had shown it to be misread

**How it showed.** Past 8 million readings, a late `1,5` or `192` stopped the import, but `1.234` had been saved as a fraction and bad readings as good.
A doubtful `1,250` was refused though a later number settled it. A short file met the same if earlier files had nearly filled the batch.

**Found by** the model that fixed the importer, in a search of long imports and of the statements that it builds.

**Cause.** Guesses were checked against the rows read so far, and a full batch was sent at once.

**Fix.** When a batch first fills within a CSV file, the rest is decoded for its doubts alone and copied to a temporary file, from which it is then loaded.

**Test.** `TestAFileOfSeveralBatchesIsCheckedBeforeAnyIsSaved`. By hand on three nodes: 21.6 million readings with batches ending inside a repeated hour,
and 9 million with texts and bad readings, twice, and newest first with and without `--backfill`. All counts were right.

**On the way.** Reading the file again would need no room, but a pipe cannot be, and a log may grow between the two passes.

**Cost.** The rest is decoded twice, and needs room in the temporary folder. The command's CPU time went from 11 s to 17 s for the 21.6 million,
and from 13 s to 16 s for the 9 million, in single runs on a crowded machine.
