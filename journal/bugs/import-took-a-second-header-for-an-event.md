# An import took a second header for an event

**How it showed.** Readings below `Start,c,d`, `Time of event,c,d` or `Sample no,c,d` were saved under the first header's sensors, as in the release. So were those below a narrower header, such as `Recorded,c`.

**Found by** a tester, a model that wrote none of the code. The narrower header showed during the fix.

**Cause.** [The fix of later headers](import-confused-rows-and-later-headers.md) took any cell with a space or an event's word for an event, and most narrow rows too.

**Fix.** Any row with a word or nothing for its time puts the file in doubt, if the next row of data is no wider. That holds in files of texts, in those with a column of sensors, and for a row with a stray quote.

**Tests.** `TestASecondHeaderMayHeadItsTimesWithAnyWords`, `TestASecondHeaderOfNumbersOrUnderAnEventsNameIsNoticed`, `TestARowThatCanHeadNoDataCostsOnlyItself`.

**What failed on the way.** The first fix asked for different words, and let a few events pass. So `Start,101,102` and `Restart,c,d` were still one malformed row.
No list of words can tell those from totals or an event. A first header with a single row of texts was also dropped as a title, if the second had no word for time.
The second fix took `Exported,<time>` for data below a footer of totals, and refused the file (`TestADatedNoteIsNotTheDataOfAFooter`).
A row with an empty time among the data did so too. It now costs only itself if its cells are near the readings above, under a header that names its times and has no number
(`TestARowWithAnEmptyTimeCostsOnlyItself`). Different whole numbers are still refused: `,101,102` among readings near 100 is, byte for byte, also a header of two channels.

**Cost.** A file with totals, events or rows without a time among its data needs `--single-header`, where the release counted malformed rows.
