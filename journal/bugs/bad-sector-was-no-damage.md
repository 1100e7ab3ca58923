# A bad sector was never taken for damage, and stopped the scrub for good

**How it showed.** A disk refused one sector with `EIO`. The scrub tried the same key every 10 s, and never read anything after it. The replica went on
counting as a complete voter, with only a warning in the log.

**Found by** the review before this round.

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
