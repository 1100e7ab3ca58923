# A block from a bucket was lent to its cache file

**Found by** the first run of `storage/archive` under the race detector.

**How it showed.** A read returned wrong bytes and no error, but only on a disk in memory in a build with `-race`.

**Cause.** Pebble's `vfs.File.Write` may change the slice that it is given, and in such a build it does. The cache wrote the very frames that waiting reads then copied. A real file changes nothing, so no node was affected.

**Fix.** The cache writes a copy.

**Tests.** `TestReadsAreRightWhateverBecomesOfTheCache`, with `-race`.

**Cost.** One copy of 64 KiB for each block that is downloaded.
