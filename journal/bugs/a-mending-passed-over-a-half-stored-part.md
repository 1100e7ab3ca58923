# A mending passed over a half stored part

**How it showed.** In a unit test, a bucket kept its count after a mending, and its sum was NULL.

**Found by** the model that let [full memory](full-memory-holds-up-a-rollup.md) take some frozen states at a time, by reading that change.

**Cause.** The mending took a part for whole if it had its count. At full memory, a count can be stored while the other states are refused.

**Fix.** It also stores the states that a part of the same count lacks, unless they were deleted.

**Test.** `TestAMendingCompletesAPartOfWhichOnlySomeStatesWereStored`.

**Cost.** A mending holds all the stored states of its current devices, and not just their counts.
