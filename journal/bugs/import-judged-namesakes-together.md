# An import judged the sensors of one name together

**How it showed.** With `--mixed-sensors text`, one device's word made text of another's numbers. With `split`, another's number cost it the text `None`. A file for each device gave the right result.

**Found by** a model that tested clients, imports and the console.

**Cause.** What the sample showed was kept by the sensor's name alone.

**Fix.** It is kept by all four names. Only a cell that is no number, of a sensor that the sample does not show, goes by its namesakes, so that a file sorted by device still loads.

**Test.** `TestEachDevicesSensorHasItsOwnKind`.

**Cost.** A longer key for each cell's look-up, which was not timed.
