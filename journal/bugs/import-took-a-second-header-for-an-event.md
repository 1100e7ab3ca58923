# An import took a second header for an event

**How it showed.** Readings below `Start,c,d`, `Time of event,c,d` or `Sample no,c,d` were saved under the first header's sensors, as in the release. So were those below a narrower header, such as `Recorded,c`.

**Found by** a tester, a model that wrote none of the code. The narrower header showed during the fix.

**Cause.** [The fix of later headers](import-confused-rows-and-later-headers.md) took any cell with a space or an event's word for an event, and most narrow rows too.

**Fix.** A row of different words is a header unless its whole first cell is one of a few events, with no word for time. A narrower row is one if the next row of data is as narrow.

**Test.** `TestASecondHeaderMayHeadItsTimesWithAnyWords`.

**Cost.** Other events that fill their row, such as `Calibration,done` in a file of one sensor, need `--single-header`.
