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
So a disk that takes writes but refuses reads for 200 ms of a start can cost a node its log, which is set aside, and a rebuild.
