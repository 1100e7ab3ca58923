# A follower never caught up, and one large commit ended it (L804, L806)

**How it showed.** At 500,000 readings a second, a follower that was 23 to 40 s behind was 49 to 101 s behind after 100 s more. After one `DELETE` of 160 MB it saved nothing again. It took no new backup in either case, and said nothing of its lag.

**Found by** a model that tested 0.6.0.

**Cause.** It read the log as a feed's reader does, in the order of stamps and in whole commits. The log is stored by device. So each page of 1 MiB sought in every device's log, several times, and a commit had to fit in memory. `--every` went by the last saved moment.

**Fix.** A restore needs no order, so the follower now reads the changes between two stamps as they are stored. A page ends at any change, and comes with a cursor for each range's rest. Those are read side by side, each in a snapshot of its own. A backlog is saved five seconds at a time, up to moments that were sampled meanwhile. `--every` goes by the cluster's clock. The lag is in the follower's log, in `shoal.followed_backups` and in `shoal status`.

A cluster of version 7 cannot run the new read. There a table whose commit does not fit is copied again.

**Tests.** `TestACommitOfAnySizeIsFollowedInPagesOfBoundedSize`, `TestAFollowerThatSavesNothingStillTakesItsBackupsOnTime`, `TestMomentsAreTakenWhileTheFollowerIsBehind`.

**Measured** on four cores of a shared machine, with one node at 500,000 readings a second: a follower that was 60 s behind was 1 s behind 21 s later.
