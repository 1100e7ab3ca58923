# A bad sector was never taken for damage, and stopped the scrub for good

**How it showed.** A disk refused one sector with `EIO`. The scrub tried the same key every 10 s, and never read anything after it. The replica went on
counting as a complete voter, with only a warning in the log.

**Found by** a review of the last release.

**Cause.** Only Pebble's own corruption errors were damage, and a step of the scrub that failed started again where it had.

**Fix.** The store reads through `sectorFS`, which tries a refused read three times, 100 ms apart, and then marks it as damage. That covers queries, applying,
compactions, the scrub and checkpoints alike. After any other error, the scrub goes on past the table that it was in.

**Tests.** `TestOnlyAReadThatTheDiskKeepsRefusingIsDamage`, `TestTheScrubGoesOnPastWhatItCannotRead`.

**On the way.** This was safe only once damage no longer cost the whole store. A disk that is away for a second now causes a rescue, which then reads everything and loses nothing.

**Cost.** A read of a bad sector takes 200 ms longer to fail.

## Outside the store

A tester, a model that wrote none of the code, put the sector in the Raft log, `clock`, `meta`, `view` or an anchor. The node then waited for ever for its disk to take writes, which it did all along.
Those files are now read the same way (`durable.MarkBadSectors`), and a bad sector costs what a flipped bit does. `TestOnlyASectorThatStaysBadIsDamageToALogAnAnchorOrASmallFile` shows it.

## A disk that was away for three seconds

The same tester found that the first fix made it worse for a disk that refuses all reads for a while. The rescue then could not read the manifest either, and the node set all its data aside. With all voters on such storage
the cluster was gone, though no byte was lost. A refused read is now damage only if, between its five tries, a new file in the same folder can be written and read back past the cache. Otherwise it is a bare `EIO`, for which a start
or a rescue waits. `TestADiskThatStopsReadingAtAnyMomentOfARescueCostsNothing`, `TestADiskThatIsAwayCostsNoLog`. A bad sector on a disk with no room for that file counts as damage only once there is room.

## Reads that fail now and then, and other errors

A disk that refuses half of its reads at random failed five tries and passed four probes about once in 500 reads. That cost a log, or in a rescue a replica, with no byte lost. It now takes 32 of each in turn, which is
about 1 in 4^32 at the worst rate, and a long read keeps the part that it got. If only one file's reads fail, each with a chance of p, it is p^32. Five tries still do once they have taken a minute.
`TestReadsThatFailNowAndThenAreNoDamage` shows it. A read of a bad sector takes about 0.3 s and 31 small synced files to fail.

`EUCLEAN` was no damage, nor was any error in opening a file, so a node with one corrupt inode exited at each start. Both are now judged like a refused read (`TestWhatAFileSystemFindsCorruptIsDamageUnlessAllOfItFails`).
A start on a file system that has turned read-only exited too, and now waits for it (`TestANodeThatIsStartedOnAFailingFileSystemWaitsForIt`). So does a start on a folder that is mounted read-only by mistake, and it says why.
