# `shoal.backfill` showed a device's readings in parts

**How it showed.** Moving 15,000 rejected readings of each of three devices showed one of them with 5,000. The promise is 100,000 of a request at once.

**Found by** a review of the last release, as part of [a wider bug](device-torn-within-a-request.md) whose fix left this out.

**Cause.** A batch ended at 20,000 rows or 16 MiB, whatever their devices.

**Fix.** The rows are read by device, and a batch goes on to its device's end, unless that has over 100,000. The rows are still removed in batches of the old size, after their readings are saved.

**What failed.** `ORDER BY` the device sorted all the chosen rows in memory. The reads themselves are ordered instead.

**Test.** `router`: `TestADevicesRejectedReadingsAreMovedTogether`.

**Cost.** Fewer ranges are read at once. One device's chosen rows must fit in the statement's memory. Otherwise it is refused, with a hint to choose fewer, and they stay where they are.
