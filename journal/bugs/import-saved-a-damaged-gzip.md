# An import saved the readings of a damaged gzip file

**How it showed.** With one bit flipped, the command reported a bad checksum and saved the garbled values. A good copy's values were then rejected as conflicts.

**Found by** a tester, a model that wrote none of the code.

**Cause.** What came before a read error was taken to be sound. That holds for plain text, but only the checksum at its end proves a gzip stream.

**Fix.** A gzip file that is not read to a good checksum saves nothing. That includes one that is cut short, since damage can look the same. Bytes after a whole stream still cost nothing.

**What failed on the way.** A tester showed that fewer than 10 such bytes gave the same error as a stream that is cut short, so nothing was saved. The importer now opens each stream itself.
Such bytes stay an error, and an unfinished last line is left out, since they may be a damaged stream in which that line goes on.

**Tests.** `TestNothingIsSavedOfAGzipFileThatFailsItsCheck`, `TestBytesAfterAWholeGzipFileCostNoReading`.

**Cost.** The start of a truncated file must be unzipped to be imported. Gzipped line protocol of more than one batch is decoded twice, and needs room in `TMPDIR`, as CSV does. The time was not measured.
