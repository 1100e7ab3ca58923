# Sending held readings again failed with no fault, and undid deletions

Both came with [the fix for good readings beside a DELETE](good-readings-late-beside-a-delete.md), and were never released.

**How they showed.** `TestWritesDeletionsAndReadersRace` got `40003` now and then on a crowded machine. And a node that was paused after its snapshot, while its client sent the readings
through another node and then deleted them, saved them again when it woke. A pause of a tenth of a second was enough.

**Found by** a run of the suite, and the review of that fix.

**Cause.** Any deletion of the sensor held a write back, and the router had to guess whether it was of these readings. It took "no command of mine is in doubt" for "no".
But a slow leader makes a router repeat a command, which is a doubt with no fault. And a request cannot know what its client has sent another way.

**Fix.** The range decides. It holds a write only if a tombstone from after the request's snapshot covers one of its times. The router then gives the unknown outcome, and never moves *since*,
not for Stages that have expired either. Replicas agree, because none joins the tombstones of the last 30,000 stamps. A write that is older than that is held by any deletion.

**Not done.** Sending again only while the request is young would have left the first bug, and the second for short pauses.
A node that is paused *before* its snapshot still saves the readings when it wakes: that is a write that arrives late, and its client was never told that it had failed.

**Tests.** `sim`: `TestAPausedWriteBringsNoDeletedReadingsBack`, `TestARepeatedWriteIsSavedBesideADeletionOfOtherTimes`. `storage`: `TestARevealIsHeldOnlyByADeletionOfItsTimes`,
`TestADeletionOfOtherTimesHoldsOnlyAWriteThatIsTooOldToTell`, `TestAReclaimedDeletionHoldsOnlyTheWritesFromBeforeIt`.

**Cost.** A tombstone reaches back to the reading before it. So a write that is under way while the next reading after its times is deleted, such as one from a fast clock, gets `40003` or 503
and must be sent again. So does one that fills deleted or old times and is 30 s older than any deletion of its sensor. Tombstones stay apart for 30 s even if snapshots are kept for less.
Results have a flag and a status more, and Reveals a stamp less. A live write takes no further rounds.
