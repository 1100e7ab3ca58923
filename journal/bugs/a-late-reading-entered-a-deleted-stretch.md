# A late reading entered a deleted stretch

**Found by** a model that tested locks and corrections, and wrote none of the code.

**How it showed.** Readings at 10 and 20 s were corrected, and 10 to 40 deleted. A late one at 25 was stored.

**Cause.** Each layer barred its own runs. That left gaps between layers, and also barred times around a surviving reading of another layer.

**Fix.** The runs are found in all the layers together. Each tombstone keeps to one, and bars it from its start.

**Tests.** `TestInterleavedCorrectionsMatchASerialModel`.

**Cost.** A sensor of several layers is read once more when tombstones are worked out.
