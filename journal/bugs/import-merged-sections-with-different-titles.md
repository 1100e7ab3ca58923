# An import merged sections with different titles

**How it showed.** A file had `Device,Pump 1` above its header, and `Device,Pump 2` above a copy of it. Both pumps' readings went to one sensor.

**Found by** a tester, a model that wrote none of the code.

**Cause.** A repeated header cleared all doubt about the rows above it.

**Fix.** A file is in doubt if data follows a row without a time that says something the first titles do not, and that row
has a title's label or stands beside a repeated header. Dates and times are left out of the comparison. Totals, notes and restarts are known by their first cell.
Beside a column of devices, only a title counts whose label names a plant, line or sensor.

**Tests.** `TestSectionsUnderDifferentTitlesAreNotMerged`, `TestSectionsWhoseTitlesShareNoLabelAreNotMerged`.

**What failed on the way.** The first fix asked for a label in common, so `North` and `South` were still merged, and so were titles with dates, stray quotes, or names that look like dates.
The second compared only letters and digits, and had a loose idea of a date. A tester showed that it merged `Separator 1001` with `Separator 1002`, and `1.5 m` with `15 m`.
Titles are now compared as written, less only whole, possible dates (`TestANameIsNotTakenForADate`, `TestSectionsWhoseTitlesDifferOnlyInADateAreSaved`).
Another tester still merged `101,Pump` with `102,Pump`, `Tank 1 May 2024` with `Tank 2 May 2024`, and `Instantaneous` with `Average`. A row now counts as a title if it has the shape of the first, a number after a name is kept, and a summary needs a figure. A third showed that this refused some dated titles, which are saved again, and `Total,12 kWh`. Allowing that merged `Raw,1 min` with `Average,15 min`, as a fourth found, so it is refused after all.

**A later fix turned the defaults round.** A number before a month was a day unless a word stood right before it, so `Tank,1 May 2024` merged. It is now a name unless something shows it to be a day
(`TestANumberBeforeAMonthMayBeADevices`). A summary or a note was judged by its words alone, so `Raw,1` merged with `Average,15`, while `Total,12 kWh` was refused. It is now judged by its place:
it is no title if all the first titles follow it (`TestASummaryInThePlaceOfATitleMayBeOne`, `TestASummaryAboveTheSameTitlesIsNoTitle`). A title such as `10.0.0.15`, or a date on its own line,
was taken for data, and hid the titles above it (`TestATitleMayStartLikeData`).

**That fix added exemptions, and a tester merged files through them:** `Tank 1 May 2024 08:00` with `Tank 2 May 2024 08:00`, and `Total,Pump 2` with a section that had no title.
They are removed. A time no longer makes a number a day, a summary again needs a plain number and first titles that are unlike it, and `Tank_1 May 2024` keeps its number.
A plain `Total,12`, and a day after `Updated:` or `Downloaded,`, are saved again (`TestAPlainTotalIsNoTitle`). Of 534 generated pairs of titles, none is saved that `67c2df8` refused.

**`Date - 13 Apr 2024` and `Timestamp: 13 Apr 2024 10:00` were refused,** against the manual, as a tester found. They are saved, but only where that label starts the title,
so `Line End - 1 May 2024` keeps its number (`TestANumberIsADayAfterALabelThatIsJustDate`). That test found another merge. A title of several cells that starts with a word for time,
as `Time series,Pump 2` does, was taken for a stray header and never compared. It now is (`TestATitleMayStartLikeAHeader`), so a stray header right beside the file's own needs `--single-header` too.

**Considered, and not built.** The sections' times cannot decide: two devices can have times that do not overlap, as in every tester's file, and two exports of one device can overlap.
Allowing no difference at all would refuse joined exports that each say when they were made, which the release saves.

**Still open.** Harmless rows that read just like another device's title are refused: `Exp. 14 Apr 2024`, `North, 14 Apr 2024`, `Export 14 Apr 2024 10:00`, `Average,45%`, `Total,12 kWh`,
and `Note,cleaned` where the title does not come again (`TestHarmlessRowsThatCouldBeTitlesAreSaved`, expected to fail).
A later section's title that reads as a note or a total, as `Note,Pump 2` does, is taken for one if the file has no first title, or repeats it below.
Nothing tells it from `Note,calibrated 2024-05-01`, and the rules that refused such rows refused ordinary files. `TestATitleThatReadsLikeANoteIsNotTakenForOne` is expected to fail.

**Cost.** Sections of one device under titles such as `Part 1` and `Part 2`, or with other remarks beside a repeated header, need `--single-header`.
A lone word among the data, with no header near it and no title's label, is still one malformed row.
