# An import merged sections with different titles

**How it showed.** A file had `Device,Pump 1` above its header, and `Device,Pump 2` above a copy of it. Both pumps' readings went to one sensor.

**Found by** a tester, a model that wrote none of the code.

**Cause.** A repeated header cleared all doubt about the rows above it.

**Fix.** A row with a title's label and another text puts the file in doubt if the header follows, unless the title has a time or the file has a column of devices.

**Test.** `TestSectionsUnderDifferentTitlesAreNotMerged`.

**What failed on the way.** Titles with no label in common, such as `North` and `South`, look like notes, and are still merged: `TestSectionsWhoseTitlesShareNoLabelAreNotMerged` is expected to fail.

**Cost.** Sections of one device under titles such as `Page 1` and `Page 2` need `--single-header`.
