# An import is one table, and its headings say what it holds

## The problem

The importer of `aa28e93` had 4,905 lines, twice as many as the release before. Most of the growth judged rows that are no data: is `Total,2` a total or
the title of a second pump, is `Tank,1 May 2024` a date or a tank? Each fix had a counter-example, and three stayed in the known issues. Meanwhile real files
were saved with wrong times and exit 0, because the first column that looked like dates beat the one headed `Date`:

| Input | What was saved |
| --- | --- |
| `--time-zone +02:00` | Two hours west, as the flag was read with SQL's POSIX sign |
| `24.03.13` | 24 March 2013, as dotted dates never had the year first |
| `CalibrationDate,Date,Time` | The calibration's date |
| `Time` with `1899-12-30 10:15:00` or `09.10.15` | That "date" |
| `AM/PM`, `Min`, `Sec` | Sensors, and times without those parts |
| `Status` with `Bad` | A good reading |
| `#` | A sensor of row numbers |

## The rules now

1. **No row below the header is judged.** It is data, or the file is refused. That removed all code about titles, sections and possible headers.
2. **Headings choose the columns of the time**, and cells only choose among columns that are headed so. That is also what lets `Ts` be a temperature.
   The pieces are joined into one text, and one grammar reads it, so a piece that does not fit gives a refusal and never a wrong time.
3. **Everything is read once, before anything is sent.** Readings are held by sensor, and spill to a compressed file past 128 MiB. That replaced batches, the
   second reading of long files, the undoing of a refused file, and hours that stayed open across batches. Any number of files now sort together.

The package has 2,451 lines, with the splitting of tags that came after it.

## Options that were weighed

| Question | Tried or considered | Chosen |
| --- | --- | --- |
| A footer such as `(2 rows)` | Refuse it, as any other row with no time | It loads, and is reported. No data follows it, so it cannot mislead, and every report generator writes one |
| 192 and 0 in one column of statuses | Take the codes for OPC DA's, as before; or 0 for good, as line protocol does | Refuse. The first is a second rule for quality, and the second saves -9999 as good where the release did not |
| `Firmware,Time` with no heading for the date | Take the only column that looks like dates | Refuse. It cannot be told from `LogDay,Time` |
| The decimal mark | Merge what each block saw, and judge at the end | The first MiB decides, and a number that it did not settle is refused. No state crosses blocks |
| A zone in the heading, `Time (UTC+2)` | Use it; or ignore it, as the first landing did | Refuse a flag that contradicts it, and use only the flag. Windows prints `(UTC+01:00)` for zones with summer time, and an independent check of 216 odd files counted the silence as a wrong time |
| `encoding/csv` | Kept at first | Replaced by 70 lines. It hides quotes and spaces, so the release split each row with text a second time |
| One goroutine for all decoding | It would save about 100 lines | No: decoding takes 4 to 10 s of CPU for the files below |

A wrong guess: the first draft had 3,413 lines, although it had no code about sections. Passing a time's pieces around as a structure, and
dealing readings to shares by a hash, cost as much as the titles had. Joining text, and one map that blocks fill in turn, were shorter and no slower.

## What it costs

A title of two cells above a header whose times have no known heading, such as `Logger,Hall 3` above `Logged,Temp`, now needs `--header-line`, unless a blank line parts them.
So do concatenated files need `--single-header`, `13.03.24` needs `--date-order`, and bytes after a gzip stream refuse the file.

220 variants of four samples (line ends, encodings, delimiters, titles, totals, date and number forms) gave the same readings and exit code in both programs. One did not at first:
a row of units `,-` under two columns. It is fixed and tested. The SKAB, NAB and Azure files load as before.

Three nodes on 16 cores, one run each, in seconds:

| File | `aa28e93` | Now |
| --- | --- | --- |
| 8 million readings, wide | 4.34 | 2.62 |
| 4 million, long, 10,000 tags, decimal commas | 2.73 | 1.51 |
| 4 million, a date and a time with AM and PM | 3.53 | 2.68 |
| 2 million with a status, which is now saved too | 1.98 | 2.17 |
| 4 million in line protocol | 1.55 | 1.48 |

The importer's peak memory was up to twice the release's, 1 GiB at most, while 256 MiB were held. That bound was then halved.

## Tests that changed

No black-box case of the earlier bugs relied on what was removed.

| Went | Why | As strict |
| --- | --- | --- |
| `sections_test.go`, with three expected failures, and the tests that told a second header from an event | Their mechanism | `TestAFileWhoseHeaderComesAgainIsRefused`, `TestNoFlagSavesReadingsUnderAnotherHeader`, `TestARowThatIsNoDataRefusesTheFileUnlessItIsSkipped` |
| The tests of the importer's own rule for quality | Package `quality` has the rule and its spellings | `status_test.go` |
| `TestADoubtfulFileCostsOnlyItself`, `TestBytesAfterAWholeGzipFileCostNoReading`, and the tests of batches | A refusal now saves nothing of any file | `TestARefusedFileLeavesTheOthersUnsaved`, `long_test.go` |
| Eleven titles, two decimal marks and one offset that loaded | They are refused, with the flag | The same cases expect the refusal |
| `08:00-10:00` before `10:00-11:00`, and `08:00-08:30` before `08:00-09:00`, both after a `T` | These are offsets by ISO 8601, and are now read so. Spans of equal length, or with no `T`, are still refused | None |

## The rules in detail, as of 0.6.0

### A file is one table

A row that could be a reading with no time, such as `,Auto`, or `,1.5 bar` with no plain unit beside it, is not taken for units, unless it has a label such as `Unit` in place of the time.

### Other tables

A title that the table could hold as a row needs `--header-line`, unless a blank row follows it and it leaves the last column empty or has one cell.
