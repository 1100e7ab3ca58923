# An import saved a mixed sensor by the order of its rows

**How it showed.** With `--mixed-sensors text`, 80,000 words and one number were all saved as text if the number came last. If it came second, it alone was saved, as a number, and the exit code was 1.

**Found by** a model that tested the fixes of imports.

**Cause.** One number in the first MiB made a sensor one of numbers, whatever the flag said.

**Fix.** Under that flag, one word there makes it text. A first word past it refuses the file.

**Test.** `TestAMixedSensorIsSavedAsTextOrRefusedInAnyOrder`.

**Cost.** Under that flag, a sensor of numbers with one word such as `Error` goes to the text table.
