# An import dropped an exported byte-order mark

**How it showed.** A text of the first column that began with U+FEFF came back from its export without it.

**Found by** a model that tested clients, imports and the console.

**Cause.** A mark was stripped from every row, for the sake of joined files.

**Fix.** It is kept in a row that is as `COPY` writes one.

**Test.** `TestRowsAreSavedAsMeantOrNotAtAll`.

**Cost.** A part with a mark and no header keeps that mark, if it is joined to a file that looks like an export.

[import-kept-a-joined-files-mark.md](import-kept-a-joined-files-mark.md) has since replaced this fix.
