# A small command could make gigabytes of rows, and kill every replica at each start

**How it showed.** Three ways: 90,000 rejected readings with one 60 KB text; the same text for 90,000 sensors; and a `DELETE` of one row
in each of 1,000 packs of rejected texts. Each command was committed, so the replicas died again when they replayed it.

**Found by** a review of the last release.

**Cause.** Commands were sized by their length, and hold each text once. Applying copies it into each sensor's dictionary, or into each rejected row's
key and value. Touching a packed row turned its pack into 256 rows. And changed rows stayed in memory until a save, which only time and the log's length bring on.

**Fix.** The router weighs a command by what applying it stores (`readings/chunks.go`). A pack takes any number of repeats of its texts, keys are built
one at a time, and touching a row splits its pack in three at most. A group keeps only small dictionaries at hand. Beneath all that, unsaved rows past a tenth
of memory go to the disk ahead of their save, with undo records (`storage/ahead.go`). That bounds many small commands too, and a log that already holds a large one.

**Tests.** `TestOneRejectedTextForManyReadingsFitsInMemory`, `TestOneTextForManySensorsFitsInMemory`, `TestDeletingARowOfEachPackUnpacksNoOther`,
`TestACommandIsBoundedByWhatApplyingItStores`, `TestACrashTakesBackTheRowsThatWentAheadOfASave`, `TestRandomHistoriesWithRowsWrittenAhead`.

Folders in which release `8c18952` had died of each of the three were also started by hand with a budget of 1 GiB. They served after 14, 43 and 3 s, with peaks of 497, 901 and 473 MiB.

**On the way.** Refusing such an entry at replay would let replicas disagree, as one with enough memory may have applied it. Writing dictionaries ahead
with no undo would give other codes after a crash. A layer must reach the disk in one batch, or a reader could find a row without its spilled versions.

**Cost.** Range data format 4. A row that goes ahead costs a lookup and an undo record. A write to a sensor whose newest dictionary has over 1 KiB reads it first.
