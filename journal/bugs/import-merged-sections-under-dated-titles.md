# An import merged sections whose titles had a date under the times

**How it showed.** Sections under `2024-04-13,Pump 1` and `2024-04-13,Pump 2` were saved under one device. So were those under `North` and `South`, if `13.04.2024,10:00` followed each.

**Found by** a tester, a model that wrote none of the code.

**Cause.** A row of several cells with a time counted as data. It was not compared with the first titles, and the title above it was forgotten.

**Fix.** A row of only times no longer parts a title from its header. A row with the form of a dated first title is compared as one, unless the sample's readings have that form too.
Titles that differ only as `Timestamp,1713000000`, refused since those that start like a header are compared, are saved again. The time must be all that follows the label.

**Tests.** `TestATitleMayHaveADateUnderTheTimes`, `TestATitleMayBeJustAUnixTime`. `TestReadingsBesideADatedTitleAreNoTitles` guards ordinary files.

**Considered, and not built.** Taking every row without a number for a title would refuse files of text readings.

**Still open.** A title with the very form of the readings is taken for one. `TestATitleThatReadsLikeAReadingIsNotTakenForOne` is expected to fail.

**Cost.** Dated titles that differ in a harmless word need `--single-header`, as others do.
