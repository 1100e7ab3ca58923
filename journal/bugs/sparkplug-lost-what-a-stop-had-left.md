# Sparkplug lost what a stop had left, and trusted aliases across a gap

**Found by** a model that tested 0.6.0.

| Id | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| K820 | A plain stop lost the deferred lines, and all that waited for a cluster that was away | They were only in memory | They go to a file in `--state-dir`, which stays until the next run has saved them | `TestWhatAHostCouldNotSaveIsSavedByTheNextRun` |
| M810 | A restart made the rest of a node's history late | The end of a connection released the birth's values | A history that is cut short keeps them held, in that file too, until the next birth's history has paused | `TestLiveValuesWaitThroughAStopForTheRestOfAHistory` |
| K824 | After a short gap, values with only an alias were saved under the old name if no birth came | A gap was taken for harmless unless the numbers had started again | Any gap is the same, and they are kept as `doubtful name` | `TestAnAliasIsNotTrustedAcrossABirthThatWasMissed` |

Saving history as a backfill would need no holding, but an `ingest` token has no right to that.
A kill still loses what was only in memory. The protocol has QoS 0 and no acknowledgement, so nothing was confirmed.

**Cost.** A node that dies within its history shows as `STALE` up to a minute later. One that ignores `NCMD` has its aliased values set aside after any gap.
