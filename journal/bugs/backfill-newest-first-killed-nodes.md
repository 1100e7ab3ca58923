# A backfill that went newest day first killed nodes

**How it showed.** Nodes of 256 MiB held 100,000 sensors. Each day of history that was loaded before the last one added about 90 MiB to every replica, and none was refused.
On the eighth day a node passed three times its budget, and again at most starts.

**Found by** a tester, a model that wrote none of the code.

**Cause.** Each such load gives every sensor a layer, which stays in memory. The leader's screen looked only at the readings that were ahead of their sensors, and only for new names.
It also missed the layers that come from writing deleted times again, and those that a wholly deleted sensor brings back.

**Fix.** While a voter's memory is full, `Range.Fits` passes only readings that need no new layer, staged or not. A backfill is refused with a hint to load oldest first.
An ordinary write may still open a sensor's first further layer, so that live data goes on after a deletion. The same load now ends on its second day, at a peak of 259 MiB.
Tombstones and text dictionaries were read through too: they are rows, whose unsaved and cached parts are bounded.

**Tests.** `TestABackfillThatGoesEverFurtherBackIsRefusedOnceMemoryIsFull`, `TestABackfillFitsOnlyALayerThatItsSensorHas`, `TestWritingDeletedTimesAgainFitsOnlyOnce`, `TestAReclaimedSensorWithLayersDoesNotFit`.

**What failed on the way.** A known sensor that was refused a layer was told that it was new. The messages now name both causes (`TestARefusalForWantOfMemoryNamesBothItsCauses`).

**Cost.** A full range refuses such loads. Its leader reads a sensor's corrections if an ordinary write starts behind all its layers, or if it has left memory. A node that is past its budget already stays so until the readings are deleted or expire.
