# A DELETE on full disks stopped the cluster

**Found by** a model that tested 0.6.0 at its limits (L801).

**How it showed.** Rows filled three equal disks, and the error said to `DELETE`. After some hundred megabytes of deletions no disk had a byte free, and every statement got `58000`.

**Cause.** A deletion writes each old row again, for earlier snapshots and for a feed. The leader let every change pass that added no row, and all voters applied it.

**Fix.** Unless its voters have over 32 GiB to spare, the leader looks up the stored rows that a commit or an intent replaces. It lends half of what a majority can spare, over 10 s, and refuses the rest with `53100`. That holds for updates, cascades and the expiry of feeds too, and also on disks that are not full yet. What a full disk can lend no longer includes the room for rows that are only in memory. A wave of intents now also ends at 4 MiB of replaced rows.

**Options that lost.** A marker in place of the old row's copy would need a second look-up in every read of an old snapshot, and a new format. Weighing at the coordinator needs no look-up, but it knows neither other coordinators' commits nor, on a quiet node, the disks.

**Tests.** `TestFullDisksRefuseADeletionThatWouldUseUpTheirReserve`, `TestAChangeWeighsWhatItReplaces`, `TestChangesDoNotCountOnTheSameRoom`.

**Cost.** Three full disks of 1.2 GB with three leaders were emptied at about 1.4 MB a second, by a loop that retried with fewer rows. None had under 100 MiB free in those seven minutes. A change that needs more than its disks can lend is refused, where it might have passed by compression.
