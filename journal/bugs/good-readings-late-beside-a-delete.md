# Good readings were rejected as late beside an unrelated DELETE

**How it showed.** A gateway posted in order to a sensor that had once had a reading from a fast clock. Deleting single readings of the day before made 9 to 16 of 20 posts fail as `late`.
A backfill of vacant times lost readings to `rejected_readings` likewise.

**Found by** a tester, a model that wrote none of the code.

**Cause.** After any deletion of a sensor since the request's snapshot, a range skipped what would go to a further layer, so that a repeated command could not bring deleted readings back.
The router called whatever was skipped and missing late.

**Fix.** A new kind of Write holds back the whole device, and says so. If no copy of the command is in doubt, those readings were never saved, so no deletion was of them, and the router
sends them all again as of the stamp that held them. Otherwise the request fails with an unknown outcome. A held Reveal keeps its Stages, and only the Reveal is sent again.
A backfill's check of vacant times now outlasts a deletion that cannot have let anything fill them. A backfill that a live write has passed is held too, where it showed in two parts before.
The old kind is applied as it always was.

**Replaced in part.** Sending held readings again [failed with no fault, and undid deletions](held-readings-sent-again.md). Now only a deletion of their times holds them, and they are not sent again.

**What failed.** The first fix [showed readings out of order](readings-out-of-order-beside-a-delete.md). Skipping only the times under a newer tombstone was not tried, as replicas join tombstones at different moments.
Letting a Reveal ignore deletions, since it is applied only once, would let a delayed one undo the deletion of what its client had sent again.

**Tests.** `router`: `TestWritesDeletionsAndReadersRace`, `TestALongDeviceIsSavedWholeBesideDeletions`. `storage`: `TestDelayedAndRepeatedWritesUndoNoDeletion`, `TestOnlyAWholeWriteHoldsItsDeviceBack`.
 The simulation's model of a range follows the new rules.

**Cost.** A command kind, a status, a list in results and a stamp in Reveals. A range that has ever had a correction goes through each Write twice, as does any range for a backfill.
That made applying one reading for each of 10,000 sensors take about 285 ns a reading instead of 125, as the medians of six runs on a crowded machine.
A held device takes further rounds: at most two in 300 writes, beside two sessions that deleted from it without pause. A write gives up after 200.
