# One query of a text sensor made every node set all its data aside

**How it showed.** A text sensor was forgotten under a retention, and reported again before its range was next saved. A query for its newest
text failed with "stored data is damaged", went on to the next replica, and each node in turn moved its whole store to `damaged/`.

**Found by** a review of the last release.

**Cause.** Forgetting leaves an empty chain for each old dictionary until the next save. The sensor's codes start again at 0, so such a key can lie inside
a new dictionary, and `loadDictionary` stopped there. Behind that, every failure to decode counted as damage to the disk, in reads and in applying alike.
But such a failure is the same on every replica, so all of them gave up together.

**Fix.** The lookup steps over empty chains. Damage is now only a failed checksum, a missing file or a read that the disk keeps refusing. Bytes that
make no sense fail the read that met them. In a command they give the new status `Invalid`, which the client gets as an internal error, and the replica goes on.

**Tests.** `TestAForgottenTextSensorThatComesBackShowsItsNewTexts`, `TestRandomTextsOutlastCorrectionsAndExpiry`, `TestANumberThatIsReadAsTextFailsOnlyThatRead`,
`TestACommandThatMakesNoSenseFailsAlone`, `TestARowThatMakesNoSenseFailsOnlyWhatTouchesIt`.

**On the way.** Only taking the word "damage" off a command's error left the store stopped, and the node replaying the same entry for ever. A command of
an unknown kind still stops the store, since a newer replica would apply it. So does a panic in applying, as it leaves memory half changed.

**Cost.** None.
