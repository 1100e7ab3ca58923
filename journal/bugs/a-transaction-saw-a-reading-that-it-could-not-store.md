# A transaction saw a reading that it could not store

**Found by** a model that tested locks and corrections, and wrote none of the code.

**How it showed.** A transaction saved a sum of 79, which counted a reading that its own commit rejected. The stored ones added up to 3.

**Cause.** Queries had rules of their own, by which every reading of the transaction hid the stored one.

**Fix.** They ask `ForeseeReadings`, which runs a write's own check and rules (`readings/rules.go`) and sends nothing. That covers late, barred, expired and future readings too.

**Tests.** `TestInterleavedCorrectionsMatchASerialModel`.

**Cost.** A query of a table to which its transaction has written readings takes one or two more reads, of those readings' ranges.
