# A query saw part of one device's readings of a request

**How it showed.** A `COPY` of 600 readings for each of 1,000 devices, in time order, showed a device with 250 and then 500. A post of 3,000 texts of 4 KB
showed 1,042 and then 2,084. So did a post with long sensor names, and a backfilling `COPY`. The promise is 100,000 at once.

**Found by** a review of the last release.

**Cause.** A statement saved every 250,000 readings, whatever their devices. The router cut a device at 4 MiB, and the decoder of posts at 8 MiB of names.

**Fix.** A statement of several batches gathers them by device in a temporary file (`sql/spool`), and saves them at its end. A device that is more than one command
is staged in its range, as rows that expire, and one `Reveal` then applies all its chunks at one stamp. If that leaves any reading out, all are written again in the usual way,
which tells repeats from rejections. No step holds more than a batch in memory.

**Tests.** `TestADevicesReadingsOfOneRequestAppearTogether`, `TestTextsThatAreSavedTogetherAreJudgedOneByOne`, `TestStagedWritesAppearAtOneStampWhereverTheirDeviceGoes`,
`TestReadingsComeBackByDeviceAndInOrder`.

**On the way.** Appending chunks at once and hiding them until the last would have held up the device's other writers and its range's closed stamp for as long as a client takes to send.
At first a node that was short of memory for a moment took a new sensor out of some chunks only. The later ones were revealed, so 210 of 10,000 readings were then rejected
as late. Now no chunk adds to such a sensor (`TestASensorThatOneStageHadNoRoomForGetsNothingFromTheOthers`).

A tester, a model that wrote none of the code, found that over 16 MiB of one device's texts were sorted only within each batch, so that most were rejected as late if they came
newest first. They are now sorted across the temporary file (`TestADevicesLongTextsAreSavedInWhateverOrderTheyCome`), which reads it again for each batch if their order is random.

**Cost.** A long statement saves nothing until its input ends, and needs room for that input on its node's disk. A staged device is written twice, and its range applies
nothing else meanwhile, so past 1 GiB it is refused. A backfill must have one device's texts in memory.
