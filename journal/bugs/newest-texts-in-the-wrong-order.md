# The newest texts came with other readings' times

**How it showed.** `SELECT * FROM text_readings ORDER BY ts DESC LIMIT 3` over several sensors gave right times with
shuffled texts, so a machine in `fault` showed an older state. With more sensors it failed with `XX000`.

**Found by** a review of the last release.

**Cause.** A backward scan reverses each run that it appends. It took the run's start from the vector of times. The codes of
texts leave their vector after each sensor, so from the second sensor on the two lengths differed.

**Fix.** `readingScan.addRun` reverses the last `len(values)` of each vector.

**Test.** `TestNewestTextsKeepTheirTimes`. The differential test had no text readings, which is why this hid. It has now.

**What failed on the way.** Nothing.

**Cost.** None.
