# An import saw a direction in three rows

**How it showed.** A newest-first file had only 02:30, 02:45 and 02:00 of the night when summer time ends. It was read as oldest first, so two readings were an hour off, with exit code 0.

**Found by** a model that dealt random readings of that night into files.

**Cause.** A step back of under half an hour counted as disorder, which ruled out that direction. It may be the clock's turn with a gap in the readings.

**Fix.** Where a sensor has no rows around the hour, any one step back leaves its direction possible, so the file is refused.

**Test.** `TestRowsOfTheRepeatedHourThatFitBothDirectionsAreRefused`.

**Cost.** Such a file must be cut, and each part imported with `--repeated-hour`.
