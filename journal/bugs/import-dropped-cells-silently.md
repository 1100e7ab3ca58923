# An import dropped a sensor headed `quality`, and the state `None`

**How it showed.** `time,availability,performance,quality` saved two sensors and no note, even with `--sensor-columns` naming all three.
An alarm that went back to `None` read `Overheat` for ever.

**Found by** a review of the last release.

**Cause.** A column was the quality by its heading alone, before any flag was looked at. The words for a missing number were applied to texts too.

**Fix.** Flags come first. A wide file's column is the quality only if its cells are words or OPC codes, and a later number that is no code puts the file in doubt.
A text sensor keeps every cell that is not empty. Notes name the quality column, columns that fill only later, and count the words taken as no reading.

**Test.** `TestNoCellIsDroppedWithoutAWord`.

**On the way.** A file whose first `192` comes late has had its zeros taken as good. No flag could settle that, so there is now `--quality-codes`.

**Cost.** `NA` in a text sensor is now saved as that text.
