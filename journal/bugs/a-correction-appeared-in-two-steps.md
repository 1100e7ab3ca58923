# A device's correction appeared in two steps

**Found by** a model that tested locks and corrections, and wrote none of the code.

**How it showed.** About half of all queries saw a corrected number with the old text. One saw 32,074 of 60,000 corrected texts.

**Cause.** A command had the tombstones of one table, and was never staged. A device of several batches with late readings went batch by batch.

**Fix.** A Correction has the tombstones of any tables, and can be staged. A device of several batches is gathered if it has late readings. Below cluster version 6, corrections that need either are refused with `55000`.

**Tests.** `TestADevicesNumbersAndTextsAreCorrectedAtOneStamp`, `TestALongCorrectionAppearsAtOnce`.

**Cost.** In a table that stores late readings, a statement with late or repeated texts must hold all those of one device in memory.
