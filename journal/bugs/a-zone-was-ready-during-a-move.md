# A returned zone is ready while the meta range still needs another (open)

**Found by** a rerun of the earlier cases on crowded cores (Z1).

**How it shows.** A zone of six nodes in three is lost and returns. Another zone is killed just as every node has answered `/ready`. The meta range then has no majority: its survivors list four voters, two of them in the killed zone.
With eight clusters on four cores, it showed in 7 of 24 runs, and with 0.6.0 in 3 of 24. Alone it showed in none of two.

**Cause.** Not known. The survivors are in a joint configuration.

**A fix that failed.** `surveyZones` counts a joint configuration's four voters together, so no zone seems to have a majority. [Counting only the earlier ones](../attempts/count-no-incoming-voter-for-a-zone.patch) is right, but the bug still showed in 7 of 48 runs, so that was not merged.

**The next guess.** The survey goes by the leader, which may have left the joint configuration before its followers know that to be committed. Readiness would then have to wait until the remaining voters have applied it.
