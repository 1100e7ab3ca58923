# An import took a title or a row of units for the header

**How it showed.** `Zeit;Vorlauf;Druck` above `;°C;bar` gave sensors named `°C` and `bar`. A title `Date,13/03/2024` gave one named after the date.
A second header dropped the rows above it, or had the rows below it saved under the wrong sensors.

**Found by** a review of the last release.

**Cause.** The row with the best score won, wherever the data was, and nothing looked at the rows that were skipped.

**Fix.** The header is chosen among the rows just above a run of times: one with no time in it, as wide as the data, that names the time, and has no units.
If two are left, or a skipped row holds data, or data follows another header, nothing of the file is saved.

**Test.** `TestReadingsAreNamedByTheHeaderAboveThem`, and `TestRowsAreSavedAsTheyAreWritten` for other tables.

**On the way.** Taking the first row of data does not work alone, since loggers put dates and numbers in their title rows.

**Cost.** Some files with two rows of words above the data now need `--column ts=Heading`.
