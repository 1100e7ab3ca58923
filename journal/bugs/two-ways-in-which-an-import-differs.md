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

## The other order, parameters, and a panic

**How it showed.** A reading that SQL or an import stored first was rejected as late when it was posted, and a backfill stored it again. A time in a parameter was not recognised.
An `INSERT` rejected an exact repeat if another of its times rounded to the same microsecond of a minute. After the first fix, a text reading that quoted a fine time made a `COPY` panic.

**Cause.** Only a statement's or a `COPY`'s own text looked a microsecond away. Remainders were kept by the microsecond of the minute alone. Values were searched for times, which left a map unmade.

**Fix.** A posted reading that its range skipped is compared with the microsecond after, if SQL would round it up. A look before every write was ruled out, since it would cost each post a read.
An import marks such times in its `COPY`. The texts of parameters are kept if one has a fine time. Times that share a microsecond of a minute are read in full. Values are not searched for times.

**Tests.** `TestAnImportedReadingWithAFineTimeIsARepeatInLineProtocol`, `TestAFineTimeInAParameterIsARepeatOfThePostedReading`, `TestOnlyDifferentTimesInOneMicrosecondAreInexact`, `TestATextReadingMayQuoteAFineTime`.

**Cost.** One more read for a post that has late or conflicting readings with such times. An import of line protocol or Unix times that are finer than a microsecond is not packed, and makes one more read for each 8,192 readings. Neither was measured.

**Still open.** No reading keeps its finer digits, so nothing says which way it was stored. Equal values a microsecond apart, sent in separate statements, can be taken for one. A reading that was posted late, and
then backfilled both from a CSV and from the rejected readings, is stored twice (`TestFineTimesAreToldApartAfterTheyAreStored`, expected to fail).
So is one that is posted between SQL's look and its write, as a tester showed. For a reading that is stored already, a repeat and a neighbour with the same value are the same input, so no rule gets both right.

**Tried, and not kept: one rule.** With line protocol rounding as SQL does, and no look, the tester's cases all stored 200 of 200, where they store 291 to 316. But 1,000 readings that `8c18952` had taken, posted again
after the upgrade, became 1,499. Every gateway does that with what was in flight, and half of all times in nanoseconds would change, so this is worse than what it mends. Cutting in SQL was not built: a comparison rounds,
so `WHERE ts =` the text that was inserted would miss half of the rows.

**Tried, and not kept: each half apart.** Both trials were built and run, and each only trades one half for the other.

| Trial | What it mends | What it breaks |
| --- | --- | --- |
| SQL does not look at the microsecond before | Neighbours are no longer merged | 10,000 readings, most of them posted before, become 14,461 in a backfill, and an `INSERT` rejects 4,460 as late |
| `shoal.backfill` looks at the microsecond after | A reading that came late in both ways is stored once | A rejected row does not say that its time was cut. Of two equal readings at whole microseconds, one apart, the late one is deleted and never saved |

**Why no rule on today's data can do it.** Post a reading at 1.6 µs, or insert one at 0.6 µs: the stored bytes are the same. An insert at 1.6 µs is then a repeat in the first case, and new in the second.
Saving it is wrong in one, and dropping it in the other. Refusing it, or keeping it as `inexact`, fails about half of the readings of every import that overlaps a gateway's posts.

**What is left to try, and was not built.** Each reading, and each rejected one, would keep a bit that says which way its time moved. Keeping it only for a sensor's newest is not enough, since resends and backfills
meet older ones. That changes the log's commands, the blocks, snapshots, backups and the columns of the rejected readings, and what earlier releases stored would still lack it.
Two arrivals at once also need the comparison to be made when a command is applied. A second look at `COMMIT` would only shorten that race.

**A binary array of texts.** A tester found that finer digits were not seen in one, so the reading was stored again. Its elements are now searched like any text parameter.
`TestAFineTimeInAParameterIsARepeatOfThePostedReading` has the case. It costs one more pass over such an array.

## Texts were trimmed, and empty ones dropped

**How it showed.** An export by `COPY` came back without its empty texts, spaces, carriage returns and `NaN`, with exit status 0.

**Cause.** Go's reader of CSV does not say which cells were quoted, and every cell was trimmed.

**Fix.** Texts are taken from the row as it is written. `COPY` does not quote a text for its spaces, so a file with its header keeps those too. A file that quotes all its headings still has `""` for a missing cell.

**Tests.** `TestQuotedTextsAreSavedAsTheyAre`, `TestAnExportIsImportedAsItWas`.

**Cost.** Rows with texts may be split twice. A file that was imported trimmed gives other values when it is imported again.
