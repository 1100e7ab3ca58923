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
Another tester still merged `101,Pump` with `102,Pump`, `Tank 1 May 2024` with `Tank 2 May 2024`, and `Instantaneous` with `Average`. A row now counts as a title if it has the shape of the first, a number after a name is kept, and a summary needs a figure. A third showed that this refused some dated titles, which are saved again, and `Total,12 kWh`. Allowing that merged `Raw,1 min` with `Average,15 min`, as a fourth found, so it is refused after all. Titles that differ only in what reads as a date are still merged (`TestANumberBeforeAMonthMayBeADevices`, expected to fail). Other day-first dates straight after a name stay refused.

**Cost.** Sections of one device under titles such as `Part 1` and `Part 2`, or with other remarks beside a repeated header, need `--single-header`.
A lone word among the data, with no header near it and no title's label, is still one malformed row.
