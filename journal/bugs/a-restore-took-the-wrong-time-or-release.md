# Four faults around a restore (B811, B812, B814, U804)

**Found by** models that tested 0.6.0.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A node's death ended a restore that had loaded all its data | Only some of the last step outwaited the dead node's locks | All of it does | `TestARestoreOutwaitsALockThatItMeetsAfterItsData` |
| Release 0.5.0 restored a later cluster's backup, and changed its views | Both wrote format 5 | Cluster version 8 gets format 6. Version 7 must stay readable by 0.6.0, so it gets a rule that does nothing, which 0.5.0 refuses | `TestNoReleaseThatWouldMisreadABackupAcceptsIt` |
| `--at '14:05'` took a backup from after a `DELETE` at 14:05:05 | A minute reached to its end | It stands for its start, unless no backup is that old, which the restore then says | `TestAMinuteStandsForItsStartUnlessNoBackupIsThatOld` |
| The manual's steps to undo a `DELETE` took back later corrections | They overwrote every reading of the day | They add only what is missing | `TestTheManualsStepsPutBackOnlyWhatIsMissing` |

A second still covers a backup within it. Times are shown to the second, and one that is pasted would otherwise give the night before.
