# Two ways in which an import differed from what was written

Testers found both, models that wrote none of the code.

## A posted reading was stored again, 1 µs later

**How it showed.** A gateway posted 900 of 1,000 readings with times in steps of 100 ns. A backfill of all 1,000 left 1,411. Also, in a `COPY` with such times, an exact repeat was rejected as `inexact`.

**Cause.** Line protocol cuts a time down, and SQL and CSV round it. SQL remembered only the rounded times of a statement.

**Fix.** Neither rule changed, since either change would move readings that are sent again across an upgrade. SQL looks for each reading whose time it rounded up at the microsecond before,
and gives it that time if the same value is there. The importer sends such times as text, so that SQL can tell. A statement also compares what rounding took from two times.

**Tests.** `TestAPostedReadingWithAFineTimeIsNotStoredAgain`, `TestAnExactRepeatAmongFineTimesIsStoredOnce`.

**Cost.** A statement with such times makes one more read for each 8,192 readings, also in a transaction block, and an import of them is not packed. A reading whose time was rounded up
counts as a repeat of an equal one in the microsecond before, as it does in line protocol.

**Still open.** Line protocol does not look at the microsecond after. A reading that SQL or an import stored first is rejected as late when it is posted, and a backfill of that stores it again
(`TestAnImportedReadingWithAFineTimeIsARepeatInLineProtocol`, expected to fail). SQL sees the finer digits only in a statement's text or a `COPY`'s, not in a parameter. An `INSERT` still rejects an exact repeat
if another of its times rounds to the same microsecond of a minute.

## Texts were trimmed, and empty ones dropped

**How it showed.** An export by `COPY` came back without its empty texts, spaces, carriage returns and `NaN`, with exit status 0.

**Cause.** Go's reader of CSV does not say which cells were quoted, and every cell was trimmed.

**Fix.** Texts are taken from the row as it is written. `COPY` does not quote a text for its spaces, so a file with its header keeps those too. A file that quotes all its headings still has `""` for a missing cell.

**Tests.** `TestQuotedTextsAreSavedAsTheyAre`, `TestAnExportIsImportedAsItWas`.

**Cost.** Rows with texts may be split twice. A file that was imported trimmed gives other values when it is imported again.
