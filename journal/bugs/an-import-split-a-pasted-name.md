# An import split a device whose name was pasted

**Found by** a model that imported 262 variants of five small files, as people and spreadsheets save them: three CSV files of readings, one of rows, and line protocol.

**How it showed.** One row's device had a no-break space. Its reading went to a second device that looks the same, with exit 0. No other variant was misread.
Two refusals did not name their cause: a NUL byte got a list of three, and a time with an empty column was shown with a `??` that the file does not have.

**Fix.** Names that differ only by their kind of space, an invisible character or the encoding of an accent refuse the import, across all of its files. The message spells both with escapes. An export of `COPY` and a Parquet file come back as they are.
Changing such names to one form was not chosen: posts keep names as they are written, so the import would then miss the device that a sender has.

**Cost.** A look-up for each name that differs from the reading before. 3 million readings of 20,000 sensors took 4.1 to 4.9 s before and 4.2 to 4.5 s after, in three alternate runs on three cores of a shared machine.

**Tests.** `TestNamesThatOnlyLookAlikeAreNotSavedAsTwo`, `TestATimeThatLacksAPieceSaysSo`.
