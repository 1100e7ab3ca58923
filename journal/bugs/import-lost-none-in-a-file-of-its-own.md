# An import lost the text None in a file of its own

**How it showed.** An alarm was `High` in one hourly file and `None` throughout the next. Only `High` was saved, with a note and exit code 0, so the alarm seemed never to end. In one file both were saved.

**Found by** a model that tested the fixes of imports.

**Cause.** Each file decided alone whether such a word is a gap, and took it for one if it showed nothing else of the sensor.

**Fix.** Those cells and their statuses are held apart until all files are read. They are saved if the sensor has words and no numbers.

**Test.** `TestATextThatSpellsAGapIsKeptInWhicheverFileItStands`.

**Cost.** Until then they take memory or temporary space, as readings do.
