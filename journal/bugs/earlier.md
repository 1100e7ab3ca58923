# The bugs that were fixed up to 0.5.0, by layer

A script sorted these by the layer that the note's commit changed most, or else by that of its tests. So a bug that only whole nodes show may stand under the server.
[Those of 0.6.0](README.md) were sorted by their titles and tests.

## Values

- [A date was read as an interval](date-was-read-as-an-interval.md)
- [A lost history's tables were deleted before it could be chosen](skipped-table-ids-counted-as-dropped.md)
- [A recovery named less history than it gave up](a-recovery-named-less-than-it-gave-up.md)
- [An added column broke drivers' cached statements](added-column-broke-cached-statements.md)
- [The upgrade undid a retention that was set in its first seconds](upgrade-undid-a-retention.md)

## The system

- [A failed sync, a restart and a later power cut cost a node its log](failed-sync-then-a-power-cut.md)
- [A node dies under a ulimit with memory to spare](a-node-dies-under-a-ulimit-with-memory-to-spare.md)
- [A power cut could take a new cluster's whole folder](new-folders-were-not-synced.md)
- [A steady load of texts overran full disks, and stopped every replica](texts-overran-a-full-disk.md)
- [An alert missed the first refused post](an-alert-missed-the-first-refused-post.md)
- [Threads took the heap's room under a ulimit](threads-took-the-room-under-a-ulimit.md)

## The network

- [A node that started again at once found its peer port in use](port-outlived-its-node.md)
- [A start that could not read its view panicked](failed-start-panicked.md)
- [A stopping node seemed to cancel another node's call](a-stopping-node-seemed-to-cancel-a-call.md)
- [One silent node made a large cluster look lost](one-silent-node-hid-its-group.md)
- [Renewing certificates failed or misled](renewing-certificates.md)

## The clock

- [A lost `clock` file set the clock back](lost-clock-file-set-the-clock-back.md)
- [A short stall made a node forget the clock's silence](short-stall-made-a-node-forget-the-clocks-silence.md)
- [A stopped keeper's old mistake seconded another wrong clock](a-silent-keeper-seconded-a-wrong-clock.md)

## Storage

- [A backfill that went newest day first killed nodes](backfill-newest-first-killed-nodes.md)
- [A backup's file that was put back was ignored](a-backups-file-that-was-put-back-was-ignored.md)
- [A bad sector was never taken for damage, and stopped the scrub for good](bad-sector-was-no-damage.md)
- [A census filled the cache of the bucket](a-census-filled-the-cache-of-the-bucket.md)
- [A DELETE over many sensors doubled their memory for good, and freed none](delete-over-many-sensors-kills-the-node.md)
- [A DELETE split a write that resent a reading](a-delete-split-a-write-that-resent-a-reading.md)
- [A deleted key outlasted an erasure](a-deleted-key-outlasted-an-erasure.md)
- [A deleted text stayed in the dictionary of other readings](a-deleted-text-stayed-in-its-dictionary.md)
- [A deletion after a restore destroyed the texts of other readings](a-deletion-after-a-restore-destroyed-texts.md)
- [A healthy cluster of the first release was taken to have a hole](upgrade-with-a-retention-made-a-false-hole.md)
- [A late Delete was applied only by the replicas of 0.4.0](a-late-delete-split-mixed-replicas.md)
- [A new replica could be complete while it lacked archived blocks](new-replica-lacks-archived-blocks.md)
- [A node that kept restarting never erased](restarts-put-off-erasing.md)
- [A paused hub brought back a rejected reading that had been deleted](stray-reject-undid-a-deletion.md)
- [A power cut could leave a marker with no manifest](a-power-cut-left-a-marker-with-no-manifest.md)
- [A read error at a start deleted saved readings](read-error-at-a-start-deleted-files.md)
- [A read that stalled as it opened missed freed sensors](a-read-that-stalled-as-it-opened-missed-freed-sensors.md)
- [A rejected text stayed in its sensor's dictionary after it was deleted](a-rejected-text-stayed-in-its-sensors-dictionary.md)
- [A resent file starved beside corrections](a-resent-file-starved-beside-corrections.md)
- [A restore invented a reading for a sensor whose history was given up](a-restore-invented-a-reading-for-lost-history.md)
- [A restore's mark was lost before the search for overwritten texts](a-restores-mark-was-lost-before-the-search.md)
- [A restored cluster kept the texts that were deleted before its backup](a-restored-cluster-kept-deleted-texts.md)
- [A restored cluster kept the texts that were overwritten just before its backup](a-restored-cluster-kept-overwritten-texts.md)
- [A row that moved at the stamp of a conflict was taken for deleted](move-at-a-conflicts-stamp.md)
- [A sensor that kept being corrected kept its deleted texts](a-corrected-sensor-kept-its-deleted-texts.md)
- [A sensor with millions of deleted runs kept its range from getting a new replica](much-deleted-sensor-blocks-new-replicas.md)
- [A slow DELETE starved beside one busy reading](a-slow-delete-starved-beside-one-busy-reading.md)
- [A small command could make gigabytes of rows, and kill every replica at each start](small-commands-made-gigabytes-of-rows.md)
- [A small INSERT over large rows killed every replica](small-insert-over-large-rows.md)
- [A start whose disk refused a listing panicked](start-panicked-on-a-refused-listing.md)
- [A view that was open across a Reclaim missed readings](a-view-across-a-reclaim-missed-readings.md)
- [Abandoned staged writes kept their disk](abandoned-stages-kept-their-disk.md)
- [After a DELETE under a retention that was then undone, a sensor refused good readings](sensor-refuses-readings-after-delete-under-retention.md)
- [After a rescue, readings could be missing with no error](rescue-lost-readings-silently.md)
- [After damage, neither TRUNCATE nor a retention ended the refusal](loss-outlived-its-readings.md)
- [An estimate of disk usage raced with Pebble's compactions](estimate-raced-with-compactions.md)
- [An old snapshot silently lost what a retention, TRUNCATE or purge had freed](old-snapshot-loses-freed-readings.md)
- [An upgrade let deleted readings back in](an-upgrade-let-deleted-readings-back.md)
- [Damage to the first or last of Pebble's blocks cost a node every range](two-blocks-cost-every-range.md)
- [Deleted and expired texts stayed on disk, and TRUNCATE and DROP freed only part](deleted-texts-stay-on-disk.md)
- [Deleted readings stayed on disk past the manual's hour](deleted-readings-stay-on-disk.md)
- [Deleted rows, and their keys, stayed in Pebble's files](deleted-rows-and-keys-stayed-in-pebble.md)
- [Dropping any table ended the long scans of every range](any-drop-ended-long-scans.md)
- [Giving up history deleted what was sealed meanwhile](giving-up-history-deleted-a-new-seal.md)
- [Merges of segments took no notice of room on the disks](merges-took-no-notice-of-room.md)
- [No backup worked while a migration waited for a node](no-backup-worked-while-a-migration-waited.md)
- [One damaged inode of a segment kept a node from starting](damaged-inode-kept-a-node-from-starting.md)
- [One query of a text sensor made every node set all its data aside](text-query-set-all-data-aside.md)
- [Pebble's options, a slow keeper's clock, and the block cache's own memory](three-leftovers-of-the-library-review.md)
- [Replicas could differ over a device that had just expired](replicas-differed-over-an-expired-device.md)
- [Sending held readings again failed with no fault, and undid deletions](held-readings-sent-again.md)
- [The tests took long on two cores](the-tests-took-long-on-two-cores.md)
- [Two messages did not count the names in them](long-names-were-not-counted.md)

## Replication

- [`--trust-files` overruled a peer, and failed after a second copy](trust-files-overruled-a-witness.md)
- [A leader that reached one voter kept leading, and a deaf node stayed live](leader-with-one-link-kept-leading.md)
- [A learner on a slow link was never promoted, and blocked repair](learner-on-a-slow-link-blocked-repair.md)
- [A move under one broken link stayed in its joint configuration](move-stayed-in-its-joint-configuration.md)
- [A node whose syncs hung stayed ready, and a voter, for ever](hung-disk-counted-as-a-voter.md)
- [A piece of a lost split went on, on other nodes](a-lost-piece-on-other-nodes-went-on.md)
- [A range that was recovered from a replica which was catching up never served its history](recovered-range-never-completes.md)
- [A recovery during a merge revived two ranges for the same keys](recovery-during-a-merge.md)
- [A replica that was merged away waited for an old leap](a-merged-replica-waited-for-an-old-leap.md)
- [A snapshot changed after a machine was restored with its memory](restored-memory-forgets-marks.md)
- [A young snapshot ends after reboots](a-young-snapshot-ends-after-reboots.md)
- [After a recovery, blocks of the lost writes overlapped new ones](lost-blocks-overlap-new-ones.md)
- [Damaged voters waited for each other, and refused with the wrong code](damaged-voters-waited-for-each-other.md)
- [One flipped bit in the log's last batch lost an acknowledged write](damaged-last-batch-taken-for-a-torn-write.md)
- [Over a thin link a replica never caught up](thin-link-never-caught-up.md)
- [The first of two histories could not be chosen](the-first-of-two-histories-could-not-be-chosen.md)
- [The holder of a lost history dropped each range's last write](last-write-of-a-lost-history.md)
- [Two tests of storage failed under `-race` and with more seeds](storage-tests-that-failed-now-and-then.md)

## The router

- [A backfill brought deleted rejected readings back](a-backfill-brought-deleted-rejected-readings-back.md)
- [A correction that was under way undid a DELETE](a-correction-undid-a-delete.md)
- [A DELETE of readings passed a lock](a-delete-passed-a-lock.md)
- [A DELETE starved beside corrections of other times](a-delete-starved-beside-corrections-of-other-times.md)
- [A deleted stretch could not be loaded again](a-deleted-stretch-could-not-be-loaded-again.md)
- [A device's correction appeared in two steps](a-correction-appeared-in-two-steps.md)
- [A healthy range that had just moved was said to lack its majority](a-moved-range-was-said-to-lack-its-majority.md)
- [A later batch of a write undid a deletion](a-later-batch-undid-a-deletion.md)
- [A long commit waited twice for one outage](long-commit-waited-twice-for-one-outage.md)
- [A long COPY that had queued rejected good readings](queued-copy-rejected-good-readings.md)
- [A postponement was taken for an abort](a-postponement-was-taken-for-an-abort.md)
- [A query saw part of one device's readings of a request](device-torn-within-a-request.md)
- [A range that recovered put off another's refusal](a-recovered-range-put-off-anothers-refusal.md)
- [A reading beside a DELETE is wrongly late](a-reading-beside-a-delete-is-wrongly-late.md)
- [A repeated NaN was a conflict](a-repeated-nan-was-a-conflict.md)
- [A restarted DELETE read every device again](a-restarted-delete-read-every-device.md)
- [A saved write waited a second too long for the clock](a-saved-write-waited-a-second-too-long-for-the-clock.md)
- [A sensor's readings appeared out of order beside a DELETE](readings-out-of-order-beside-a-delete.md)
- [A sweep aborted half of an acknowledged commit](a-sweep-aborted-half-of-a-commit.md)
- [An interrupted commit waited for the meta range](an-interrupted-commit-waited-for-the-meta-range.md)
- [An upsert of many existing rows took quadratic time](upsert-of-many-existing-rows.md)
- [Busy writers starve a large UPDATE, and a TRUNCATE in a transaction](busy-writers-starve-large-changes.md)
- [Contended commits starved](contended-commits-starved.md)
- [Good readings were rejected as late beside an unrelated DELETE](good-readings-late-beside-a-delete.md)
- [Half of a transaction outlived the rebuild of one of its tables](half-of-a-transaction-outlived-a-rebuild.md)
- [Heavy reads kept going to a node with a slow link](heavy-reads-kept-going-to-a-slow-link.md)
- [Large writes gave up on leaders that were only slow](large-writes-gave-up-on-slow-leaders.md)
- [Reorder windows failed a short message](reorder-windows-failed-a-short-message.md)
- [Seals were laid and lifted one at a time](seals-were-laid-and-lifted-one-at-a-time.md)
- [TRUNCATE ran out of time between distant nodes](truncate-ran-out-of-time-between-distant-nodes.md)
- [Two corrections left a mix of both](two-corrections-left-a-mix.md)
- [Upserts failed each other](upserts-failed-each-other.md)

## Control

- [A census could delete a restore's copies before their adoption](a-census-deleted-copies-before-their-adoption.md)
- [A cluster that was off each night never freed readings](a-cluster-that-was-off-each-night-never-freed.md)
- [A deaf minority got healthy nodes declared dead, and then stopped the clock](deaf-minority-got-healthy-nodes-declared-dead.md)
- [A drain beside voters of release 0.4.0 never ended](a-drain-beside-old-voters-never-ended.md)
- [A drain could leave the meta range a bare majority](drain-left-the-meta-range-a-bare-majority.md)
- [A drain removed the nodes that held a range](drain-removed-a-ranges-only-holders.md)
- [A failed dial hid a connection that worked](failed-dial-hid-a-working-connection.md)
- [A hole on every voter was given up by itself, or refused in silence](hole-on-every-voter.md)
- [A jump of the clocks on the day of undo freed everything](jump-on-the-day-of-undo-freed-everything.md)
- [A large change of the catalog missed its deadline](large-catalog-change-missed-its-deadline.md)
- [A leap of all clocks emptied the audit log](a-leap-of-all-clocks-emptied-the-audit-log.md)
- [A mending died with its node](a-mending-died-with-its-node.md)
- [A mending that always failed never ended](a-failing-mending-never-ended.md)
- [A merge kept a returned zone's node unready](a-merge-kept-a-returned-node-unready.md)
- [A merge of ranges hid the abandoned part of an object](a-merge-hid-an-abandoned-object.md)
- [A move by hand crowded a zone, and made another zone's nodes unready](a-move-by-hand-crowded-a-zone.md)
- [A node that waited to join stopped a recovery midway](replacement-stopped-a-recovery.md)
- [A node that was briefly cut off was ready without the history that it had missed](a-briefly-cut-off-node-was-ready-too-soon.md)
- [A query of a log had two deadlines](a-query-of-a-log-had-two-deadlines.md)
- [A recovered roll-up lacked buckets, and did not say so](a-recovered-rollup-lacked-buckets-silently.md)
- [A recovery brought deleted buckets back](a-recovery-brought-deleted-buckets-back.md)
- [A recovery could reuse table ids after many leaps](a-recovery-reused-table-ids-after-many-leaps.md)
- [A recovery gave up history that its plan had not listed](recovery-plan-left-out-logged-segments.md)
- [A recovery left the clock down when a surviving keeper had a restored folder](recovery-counts-a-keeper-that-has-forgotten.md)
- [A recovery lost a roll-up's history, although the survivor had its readings](a-recovery-emptied-a-rollup.md)
- [A recovery removed nodes that its survivors half knew](recovery-removed-nodes-unasked.md)
- [A recovery sealed the clock and forgot that it had](recovery-leaves-the-clock-sealed.md)
- [A recovery that lost no write said that some may be lost](recovery-warned-of-a-loss-that-was-none.md)
- [A recovery took a node with a full disk for one that holds nothing](recovery-takes-a-full-disk-for-an-empty-one.md)
- [A recovery's plan hid that the bucket did not answer](a-recovery-plan-hid-a-silent-bucket.md)
- [A recovery's plan left out segments of a range that only the log had absorbed](recovery-plan-left-out-an-absorbed-range.md)
- [A roll-up counted too few readings while it was being mended](a-rollup-counted-too-few-while-it-was-mended.md)
- [A rolling restart of busy machines called for moves](restarted-nodes-looked-idle.md)
- [A second fault could stop repair for a minute](a-lost-claim-stops-repair.md)
- [A slow change of keepers looked like a clock without a majority](slow-change-of-keepers.md)
- [A snapshot changed its answer after a recovery](a-snapshot-changed-after-a-recovery.md)
- [A snapshot from before a recovery read an unmended roll-up](an-older-snapshot-read-an-unmended-rollup.md)
- [A snapshot's catalog and stamp were of different moments](catalog-and-stamp-of-different-moments.md)
- [A step back of the clocks ended a snapshot in use](a-step-back-of-the-clocks-ended-a-snapshot.md)
- [After a jump of all clocks, a table kept nothing](a-jump-of-all-clocks-freed-the-future.md)
- [After a recovery, a new column showed the values of a lost one](recovery-reuses-column-positions.md)
- [After a recovery, a new table could hold a lost table's data](recovery-reuses-table-ids.md)
- [After a recovery, nodes that no survivor had heard of went on as a second cluster](recovery-left-a-second-cluster.md)
- [An order for a range that had been merged away blamed an outage](order-for-a-merged-range-blamed-an-outage.md)
- [An order to a paused leader never ended, and blocked a repair](order-waited-for-a-paused-leader.md)
- [An upgraded node with little room was never ready](an-upgraded-node-with-little-room-was-never-ready.md)
- [Another range freed the readings that a recovery needed](another-range-freed-what-a-recovery-needed.md)
- [Frozen tables were read and deleted from during a mending](frozen-tables-were-read-during-a-mending.md)
- [Healthy ranges were said to have no majority](false-missing-majority.md)
- [History that returned from the bucket filled the smaller disks](history-from-the-bucket-filled-disks.md)
- [History that was loaded again after a recovery vanished later](reloaded-history-vanished-again.md)
- [Leaving a shared segment took no notice of room](leaving-a-shared-segment-ignored-room.md)
- [Moves for load, size and peers undid each other](moves-undid-each-other.md)
- [One machine that kept coming back empty took the cluster down](a-flapping-machine-took-the-majority.md)
- [One node that could not be reached properly stopped repair](one-unreachable-node-stops-repair.md)
- [Replacing machines during an upgrade lost history](replacing-machines-during-an-upgrade-lost-history.md)
- [Rows of a commit in doubt waited for another range](rows-of-a-commit-in-doubt.md)
- [`shoal.merge` chased a range that the balancer kept moving](merge-by-hand-chased-the-balancer.md)
- [`shoal.merge` waited 30 s for a voter that was down](merge-waited-for-a-voter-that-was-down.md)
- [`shoal.segments` was refused after more than 2 s](the-list-of-segments-was-refused-late.md)
- [The balancer's rules could undo each other](moves-that-undo-each-other.md)
- [The drain of a dead keeper never ended in a cluster of five](drain-of-a-dead-keeper-never-ends.md)
- [The pieces of a line merged at any size](pieces-of-a-line-merged-at-any-size.md)
- [Three kinds of copy that a recovery mishandled](recovery-and-unusual-copies.md)
- [Three wrong readings of a cluster's state](three-wrong-readings-of-the-clusters-state.md)
- [Two drains at once both hung, and left the clock on one keeper](two-drains-at-once.md)
- [Two recoveries at once brought a hole back](two-recoveries-brought-a-hole-back.md)
- [Two voters on one machine were never parted, and nothing showed them](two-voters-on-one-machine.md)
- [When one node died, repair filled the other nodes' disks](repair-fills-the-disks.md)
- [With three zones, the loss of one could take a majority](one-zone-holds-a-majority.md)

## SQL

- [`[[.-.]]` and `[[=a=]]` silently matched nothing](collating-elements-matched-nothing.md)
- [A bucket as the default of lag was an hour off](a-bucket-as-a-default-was-an-hour-off.md)
- [A bucket from an array is an hour off](a-bucket-from-an-array-is-an-hour-off.md)
- [A bucket that was set in a transaction was shown, but not used](a-bucket-set-in-a-transaction-was-not-used.md)
- [A canceled commit asked for a retry](a-canceled-commit-asked-for-a-retry.md)
- [A canceled statement with RETURNING was committed all the same](canceled-after-the-commit.md)
- [A census deleted a third copy that had just been mended](a-census-deleted-a-copy-that-had-been-mended.md)
- [A column of `int2vector` or `oidvector` made a backup that could not be restored](vector-column-spoiled-a-backup.md)
- [A commit claimed readings that were refused](a-commit-claimed-refused-readings.md)
- [A COMMIT that failed had dropped the old table, and not saved the copy](failed-commit-dropped-the-table.md)
- [A commit that failed left a table without its companions](failed-commit-left-a-table-without-companions.md)
- [A commit whose node died destroyed the writes of the next 13 s](dead-commit-destroyed-later-writes.md)
- [A contended write was left in doubt with no outage](a-contended-write-was-in-doubt-with-no-outage.md)
- [A copied subquery lost its anti join](a-copied-subquery-lost-its-anti-join.md)
- [A copied subquery was joined twice](a-copied-subquery-was-joined-twice.md)
- [A COPY of long lines killed a node](copy-held-long-lines.md)
- [A `COPY` was acknowledged although its temporary file had lost readings](a-temporary-file-lost-readings-in-silence.md)
- [A cursor drew from a counter that its transaction had replaced](a-cursor-drew-from-a-replaced-counter.md)
- [A cursor skipped rows after a canceled fetch](a-cursor-skipped-rows-after-a-canceled-fetch.md)
- [A device of another table made a query fail](condition-fails-on-a-foreign-name.md)
- [A fetch freed readings by a retention that had been replaced](fetch-freed-by-a-replaced-retention.md)
- [A fetch undid its transaction's definitions](fetch-undid-its-transactions-definitions.md)
- [A flood of queries got an INSERT in a transaction refused](a-flood-of-queries-got-an-insert-refused.md)
- [A held cursor read the settings of later transactions](held-cursor-read-later-settings.md)
- [A held view raised the error of a use that was switched off](held-view-raised-the-error-of-a-use-that-was-off.md)
- [A late cancel hid a commit](cancel-hid-a-commit.md)
- [A late reading entered a deleted stretch](a-late-reading-entered-a-deleted-stretch.md)
- [A later namesake had no limit](a-later-namesake-had-no-limit.md)
- [A limit to plants missed a user who was made in the same transaction](a-limit-missed-a-user-of-its-transaction.md)
- [A lock ended before its commit](a-lock-ended-before-its-commit.md)
- [A lone upsert still refused a key that it had left alone](a-lone-upsert-refused-a-key-that-it-left-alone.md)
- [A long bad value hid the other bad lines of a COPY](long-bad-value-hid-other-bad-lines.md)
- [A long CASE was refused as too deep](long-case-was-too-deep.md)
- [A long INSERT could store the wrong literal, and saw its own rows](long-insert-was-not-one-statement.md)
- [A long result of the sensor `''` repeated its first page for ever](nameless-sensor-pages-for-ever.md)
- [A long result through a hub lost its snapshot](long-result-through-a-hub.md)
- [A mending passed over a half stored part](a-mending-passed-over-a-half-stored-part.md)
- [A message of serial INSERTs ran out of time](a-message-of-serial-inserts-ran-out-of-time.md)
- [A message of several statements could be refused after more than 2 s](each-statement-had-its-own-deadline.md)
- [A misplaced token was listed and logged](a-misplaced-token-was-listed-and-logged.md)
- [A namesake from a transaction had no limit](a-namesake-from-a-transaction-had-no-limit.md)
- [A NaN hid a counter's reset, and a chart's spikes](nan-hid-resets-and-spikes.md)
- [A new user saw the last statement of a dropped user of the same name](namesake-saw-a-dropped-users-statement.md)
- [A Parquet export kept memory that it had not reserved](parquet-export-kept-its-footer-uncharged.md)
- [A Parquet export rounded numerics](parquet-export-rounded-numerics.md)
- [A piece of a string kept the whole string in memory, uncounted](piece-kept-its-whole-string.md)
- [A query of the audit log was refused late](audit-log-was-refused-late.md)
- [A query through a hub went by an old limit to plants](a-wrong-guess-kept-an-old-limit-to-plants.md)
- [A random sample was drawn for each row](a-random-sample-was-drawn-for-each-row.md)
- [A reader's own password could pin every core, or block all definitions](password-that-pins-the-cores.md)
- [A recovery miscounted a bucket of which some readings were freed](a-recovery-miscounted-a-partly-freed-bucket.md)
- [A regclass in a view did not follow a renaming](a-regclass-in-a-view-missed-a-renaming.md)
- [A rename to the name of a view's WITH query crashed](a-rename-to-a-with-query-crashed.md)
- [A REPEATABLE READ transaction tried for ever to lock a renamed table](an-old-snapshot-locked-a-renamed-table-for-ever.md)
- [A request was told to wait for its own memory](a-request-was-told-to-wait-for-itself.md)
- [A restored tag map stopped every node of the older release](a-restored-tag-map-stopped-older-nodes.md)
- [A retention that a transaction set after a load rejected that load](a-retention-after-a-load-rejected-it.md)
- [A retry of rejected readings deleted them before it kept them again](retry-of-rejected-readings-lost-them.md)
- [A revoked admin kept admin rights through a cursor](cursor-kept-a-revoked-role.md)
- [A roll-up ignored retentions in a transaction that wrote its table](a-roll-up-ignored-retentions-in-a-writing-transaction.md)
- [A roll-up that was not yet committed showed the buckets of another](a-new-roll-up-showed-anothers-buckets.md)
- [A select list had a sample drawn for each row](a-select-list-had-a-sample-drawn-for-each-row.md)
- [A sequence passed the lock of its restart](a-sequence-passed-the-lock-of-its-restart.md)
- [A `setval` that was refused with `40001` took effect](a-refused-setval-took-effect.md)
- [A shorter contest refused plain use](a-shorter-contest-refused-plain-use.md)
- [A slope against the epoch differed from PostgreSQL's](slope-differed-from-postgresql.md)
- [A slow COPY outlived its cancel](slow-copy-outlived-its-cancel.md)
- [A space between INSERTs skipped serial values](a-space-between-inserts-skipped-serial-values.md)
- [A statement could become visible before the write that it gave way to](visible-before-the-write-it-gave-way-to.md)
- [A statement gave its unused sequence values back over a setval](unused-values-given-back-over-a-setval.md)
- [A statement inside functions could not be stopped](functions-could-not-be-stopped.md)
- [A statement that failed still set a retention](a-failed-statement-set-a-retention.md)
- [A stray quote hid how much was not saved](a-stray-quote-hid-how-much-was-not-saved.md)
- [A subquery ran again for the rows that conflicted](subquery-ran-again-for-conflicts.md)
- [A summary that covered its bucket was an hour off when the clocks changed](whole-bucket-was-an-hour-off.md)
- [A test that was switched off raised its error in a join, or as a pattern](switched-off-test-failed-in-a-join.md)
- [A time in a driver's prepared statement moved with the session's zone](prepared-time-followed-the-zone.md)
- [A timeout missed rows that went to a slow client](a-timeout-missed-rows-for-a-slow-client.md)
- [A transaction lost sight of its own writes](a-transaction-lost-sight-of-its-own-writes.md)
- [A transaction read a late reading that its commit rejected](a-transaction-read-under-its-later-choice.md)
- [A transaction saw a reading that it could not store](a-transaction-saw-a-reading-that-it-could-not-store.md)
- [A transaction that copied a table destroyed it with later writes](copied-table-destroyed-with-later-writes.md)
- [A transaction's snapshot was not always that of its level](snapshot-was-not-that-of-the-level.md)
- [A transaction's TRUNCATE undid another's deletion](truncate-undid-a-deletion.md)
- [A TRUNCATE of large rows stalled the cluster](truncate-of-large-rows-stalled-the-cluster.md)
- [A user of the role write truncated readings](a-writer-truncated-readings.md)
- [A view of buckets that was used twice was computed for the whole table](view-used-twice-held-the-whole-table.md)
- [A view or roll-up that was made during a swap by `RENAME` read a namesake](a-view-made-during-a-swap-read-a-namesake.md)
- [A view with a branch for each plant was refused to a limited user](view-of-two-plants-was-refused.md)
- [A volatile operand was computed twice](a-volatile-operand-was-computed-twice.md)
- [A write passed the renaming of its column](a-write-passed-the-renaming-of-its-column.md)
- [A write that a table's copy had missed was seen, and then lost](a-write-that-a-copy-missed-was-seen.md)
- [A write to contended rows had two deadlines, and could go unanswered for 5 s](contended-write-had-two-deadlines.md)
- [A zero byte beside a NULL made a query spin for ever](zero-byte-beside-null-never-ended.md)
- [After a recovery, serial values were given out again](recovery-set-sequences-back.md)
- [After one definition, a transaction kept its old catalog](stale-catalog-after-a-definition.md)
- [An abandoned fetch ended its cursor](an-abandoned-fetch-ended-its-cursor.md)
- [An added column made every later backup unrestorable](added-column-spoiled-backups.md)
- [An array of times refused now and today](an-array-of-times-refused-now.md)
- [An export outlived a revocation](an-export-outlived-a-revocation.md)
- [An export's bounds hid NaN from filters](export-hid-nan-from-filters.md)
- [An import saved a file of only bad qualities as good](import-saved-a-file-of-bad-qualities-as-good.md)
- [An INSERT with a serial was refused late](serial-insert-lived-by-a-younger-deadline.md)
- [An integer in a parameter was rounded silently](parameters-were-rounded-silently.md)
- [An old cursor left later ones unheld](an-old-cursor-left-later-ones-unheld.md)
- [An outer limit moved an inner offset](an-outer-limit-moved-an-inner-offset.md)
- [An UPDATE that started again erased a column that was added meanwhile](restart-erased-a-new-column.md)
- [An upsert refused a key that it had left alone](an-upsert-refused-a-key-that-it-left-alone.md)
- [An upsert returned its rows in another order than they were sent](upsert-returned-out-of-order.md)
- [Buckets of a roll-up, and picked ones, were an hour off](picked-buckets-were-an-hour-off.md)
- [Buckets with no zone were refused for an unknown zone](buckets-with-no-zone-were-refused.md)
- [COMMIT and REPEATABLE READ missed a revocation that had been acknowledged](commit-missed-a-revocation.md)
- [COMMIT stored other values than the transaction's statements had](commit-repeated-with-later-state.md)
- [Computed buckets were an hour off, or refused](computed-buckets-were-an-hour-off.md)
- [COPY dropped some or all of its input, and succeeded](copy-dropped-its-input.md)
- [`DISCARD ALL` ran after an uncommitted write](discard-all-ran-after-an-uncommitted-write.md)
- [EXECUTE read its arguments in an earlier snapshot than its statement](execute-read-its-arguments-in-an-earlier-snapshot.md)
- [Groups of a regular expression captured as in Perl](groups-captured-as-in-perl.md)
- [`has_table_privilege` ignored the table, the limit and the role `ingest`](has-table-privilege-ignored-the-table.md)
- [In a transaction block, a COPY of rows that took over 30 s always failed](slow-copy-in-a-transaction.md)
- [In a transaction, `ts <= now()` could miss an acknowledged reading](now-of-begin-lagged.md)
- [Invalid window frames had the code of a syntax error](invalid-frames-had-the-wrong-code.md)
- [Large results were made before they were counted](large-results-were-made-before-they-were-counted.md)
- [Large values were outside the budget](large-values-outside-the-budget.md)
- [`late_readings` did not hold for the readings of the transaction that set it](late-readings-missed-its-own-transaction.md)
- [LOCK TABLE let texts in, which DROP TABLE destroyed](a-lock-let-texts-in.md)
- [More small differences from PostgreSQL](more-small-differences.md)
- [Nested `IN` was exponential](nested-in-was-exponential.md)
- [Planning never ended](planning-never-ended.md)
- [psql's `\db` failed](psql-could-not-list-tablespaces.md)
- [`random()` before `ANY` was drawn once](random-before-any-was-drawn-once.md)
- [Readings that a query left out made it fail](left-out-readings-failed-a-query.md)
- [Rows that nobody read made calls, and raised errors](rows-that-nobody-read-made-calls-and-errors.md)
- [`shoal.backfill` left rows that it had moved](backfill-left-the-rows-that-it-had-moved.md)
- [`shoal.backfill` of one reading ran out of time](small-backfill-ran-out-of-time.md)
- [`shoal.backfill` showed a device's readings in parts](rejected-readings-moved-in-parts.md)
- [`shoal.free_expired` ignored what its transaction had done to roll-ups](freeing-went-by-a-replaced-roll-up.md)
- [`shoal.free_expired` went by a retention that its transaction had replaced](freeing-went-by-a-replaced-retention.md)
- [`shoal.retention` showed a retention that had been replaced](stale-retention-view.md)
- [Short waits for a sequence added up to a refusal](short-waits-for-a-sequence-added-up.md)
- [Short waits put off a message's refusal](short-waits-put-off-a-messages-refusal.md)
- [Small silent differences from PostgreSQL](small-differences-from-postgresql.md)
- [Some Unicode passwords worked over HTTP, but not through libpq](some-passwords-failed-through-libpq.md)
- [`state_agg` built its result before it asked for memory](summaries-took-memory-before-asking.md)
- [Sums from summaries overflowed with no error](sums-overflow-silently.md)
- [The catalogs left out an interval's fields](interval-fields-were-not-named.md)
- [The newest texts came with other readings' times](newest-texts-in-the-wrong-order.md)
- [The parser kept memory outside the budget](parser-kept-memory-outside-the-budget.md)
- [The parser overflowed a small stack](parser-overflowed-a-small-stack.md)
- [The uses of one query disagreed within a statement](uses-of-one-query-disagree.md)
- [Three faults of the fix for busy sequences](three-faults-of-the-fix-for-busy-sequences.md)
- [Tools saw no identity column](identity-columns-were-not-reflected.md)
- [TRUNCATE kept rows that arrived while it held the old ones](truncate-kept-rows-that-arrived-meanwhile.md)
- [TRUNCATE left rows behind](truncate-left-rows.md)
- [Two queries were refused that have an answer](two-needless-refusals-of-queries.md)
- [Two replaced views formed a cycle](replaced-views-formed-a-cycle.md)
- [Two small refusals of input](two-small-refusals-of-input.md)
- [Two transactions both took one row, if one then truncated or dropped its table](two-took-one-row-of-a-table-that-one-removed.md)
- [Views of the cluster could be read just after a revocation](views-of-the-cluster-outlived-a-revocation.md)
- [width_bucket overflowed, and pg_size_pretty lost a fraction](width-bucket-overflowed-and-sizes-lost-their-fraction.md)

## The server

- [`/ready` answered 200 on a node that had none of its replicas back](ready-before-its-replicas.md)
- [`\t`, `\n` and `\r` in a string field became control characters](backslashes-became-control-characters.md)
- [A bad status with a sign was taken for good](a-bad-status-with-a-sign-was-good.md)
- [A body that was cut off was called broken](a-body-that-was-cut-off-was-called-broken.md)
- [A cancel of a portal killed the node](a-cancel-of-a-portal-killed-the-node.md)
- [A census deleted the history that a diverged replica kept](a-census-deleted-a-diverged-replicas-history.md)
- [A clone that lacked a node left no sign](a-clone-that-lacked-a-node-left-no-sign.md)
- [A cluster whose nodes restarted at new addresses did not come back](cluster-at-new-addresses.md)
- [A copy of a clone took away the clone's sign](copy-of-a-clone-took-away-its-sign.md)
- [A copy of a cluster names objects that have been deleted](copy-names-deleted-objects.md)
- [A cursor's change was logged as FETCH](cursors-change-was-logged-as-fetch.md)
- [A damaged inode of a file that nothing needed kept a node from starting](a-needless-files-damaged-inode-stopped-a-start.md)
- [A damaged inode of a small file kept a node from getting ready](damaged-inode-of-a-small-file.md)
- [A damaged object was not reported, and could not be given up](damaged-object-was-not-reported.md)
- [A dead node's lock lasted as long as the clocks went back](a-dead-nodes-lock-outlasted-a-step-back-of-the-clocks.md)
- [A DELETE missed buckets that a roll-up's retention hid](a-delete-missed-hidden-buckets.md)
- [A drain removed dead nodes that had the last copy of a new segment](drain-removed-the-last-copy-of-a-new-segment.md)
- [A drain waited for ever for a segment with no sound copy](a-drain-waited-for-a-segment-with-no-sound-copy.md)
- [A driver's cursor started at its first fetch, and not when it was opened](portal-started-at-its-first-fetch.md)
- [A driver's cursor that had failed seemed to have ended](failed-portal-seemed-to-have-ended.md)
- [A dropped user's password logged in as the new user of that name](old-password-logged-in-as-a-new-user.md)
- [A file that was put back for a lost object was deleted](a-file-for-a-lost-object-was-deleted.md)
- [A file with a damaged inode could not be set aside](a-damaged-inode-could-not-be-set-aside.md)
- [A `Flush` hid the `Sync` after it](a-flush-hid-the-sync.md)
- [A folder copied before its node joined was ready with no replica](copy-from-before-joining-was-ready.md)
- [A forbidden plant doubled the lines that had no timestamp](a-forbidden-plant-doubled-untimed-lines.md)
- [A gateway was told to drop lines that could still be saved](a-gateway-was-told-to-drop-lines-that-could-still-be-saved.md)
- [A large `COPY` did not wait for its `Sync`](a-large-copy-did-not-wait-for-its-sync.md)
- [A large post with a stray never passed](a-large-post-with-a-stray-never-passed.md)
- [A list of refusals was decoded outside the budget](a-list-of-refusals-was-decoded-outside-the-budget.md)
- [A lone UPDATE ... RETURNING got 40001 if the driver asked for one row](row-limit-made-a-lone-update-conflict.md)
- [A long backlog timed out while the node delayed it](a-long-backlog-timed-out-while-the-node-delayed-it.md)
- [A long bucket held up a freeing by command](a-long-bucket-held-up-a-freeing-by-command.md)
- [A lost file and a stopped node left no node ready](a-lost-file-and-a-stopped-node-left-none-ready.md)
- [A lost history's objects were deleted while its node was down](a-lost-historys-objects-were-deleted.md)
- [A new leader let a repair take the voter of a zone that had returned](a-new-leader-took-a-returned-zones-voter.md)
- [A node exited for a missing file that it could make again](missing-small-file-stopped-a-node.md)
- [A node that had been away was ready without its history](a-node-that-had-been-away-was-ready-without-its-history.md)
- [A node that its own data had filled never came back](own-data-stopped-a-node-for-good.md)
- [A node that resumed from a pause was ready before it had caught up](resumed-node-was-ready-too-soon.md)
- [A node that was restarted hourly never scrubbed its segments](a-node-that-restarted-hourly-never-scrubbed.md)
- [A node that was started on a full disk exited](start-on-a-full-disk.md)
- [A node with an old disk never rejoined if every node that it knew had been replaced](old-disk-among-new-nodes.md)
- [A password that had been changed could open a lasting session](changed-password-logged-in-by-a-stale-copy.md)
- [A password that was sent as a parameter stayed in the audit log](a-password-parameter-was-audited.md)
- [A paused leader of the meta range ended a live transaction's lock](a-paused-leader-ended-a-live-lock.md)
- [A paused majority took writes after a recovery without it](a-paused-majority-took-writes-after-a-recovery.md)
- [A pipeline miscounted its repeats](a-pipeline-miscounted-its-repeats.md)
- [A post of 60 KB killed a node](line-with-millions-of-tags.md)
- [A post of over 64 MiB doubled its lines that had no timestamp](a-long-post-doubled-untimed-lines.md)
- [A post waited over 2 s for the catalog](post-waited-too-long-for-the-catalog.md)
- [A post with no timestamps lost a missing table's lines](a-post-with-no-times-lost-a-missing-tables-lines.md)
- [A post with no timestamps lost its new sensors at full memory](a-post-with-no-times-lost-new-sensors-at-full-memory.md)
- [A recovery gave up history that the bucket had](recovery-gave-up-history-that-the-bucket-had.md)
- [A recovery gave up more than its plan had shown](a-recovery-gave-up-more-than-its-plan.md)
- [A removed node showed as draining](a-removed-node-showed-as-draining.md)
- [A renewed certificate that was not yet valid was never tried again](a-refused-certificate-was-never-tried-again.md)
- [A repair took the voter of a zone that had returned](a-repair-took-the-voter-of-a-zone-that-had-returned.md)
- [A restart ended a new node's wait for history](a-restart-ended-a-new-nodes-wait-for-history.md)
- [A search for deleted texts held up expiry](a-search-for-texts-held-up-expiry.md)
- [A slow login hid a revocation from its post](a-slow-login-hid-a-revocation.md)
- [A sound file that was put back was deleted as surplus](a-sound-file-is-deleted-as-surplus.md)
- [A stopped replica lost its readings to the other history's retention](a-stopped-replica-was-freed-by-the-other-historys-retention.md)
- [A stray merged with a sensor of the same name](a-stray-merged-with-a-sensor-of-its-name.md)
- [A suspended INSERT gave serial values twice](a-suspended-insert-gave-serial-values-twice.md)
- [A tag map kept its table's old name](a-tag-map-kept-its-tables-old-name.md)
- [A tag map lost a table that was emptied and renamed](a-tag-map-lost-an-emptied-and-renamed-table.md)
- [A tag map missed the tag `sensor`](a-tag-map-missed-the-tag-sensor.md)
- [A token that could only read could fill a node's temporary folder](reader-filled-the-temporary-folder.md)
- [A writer could empty the audit log, and a crash could leave a change out of it](a-writer-emptied-the-audit-log.md)
- [A zone that had returned was ready before it had its voters back](zone-was-ready-before-its-voters.md)
- [After Log out, the next user saw the previous user's SQL](console-kept-sql-after-logging-out.md)
- [An error quoted bytes that are not UTF-8](an-error-quoted-bytes-that-are-not-utf-8.md)
- [An OID changed across a restore](an-oid-changed-across-a-restore.md)
- [An old snapshot truncated frozen buckets without CASCADE](an-old-snapshot-truncated-frozen-buckets.md)
- [An open quote beside another fault dropped the lines after it](open-quote-beside-another-fault-dropped-lines.md)
- [An open quote cost the lines after it](an-open-quote-cost-the-lines-after-it.md)
- [Anyone who could reach a port could stop or kill a node](strangers-stop-a-node.md)
- [At full memory, a leader of 0.4.0 doubled a post's other lines](an-older-leader-doubled-a-post-at-full-memory.md)
- [At full memory, a new plant doubled a post's other lines](a-new-plant-doubled-a-post-at-full-memory.md)
- [Deleted readings stayed in a segment that another range named](deleted-readings-stayed-in-a-shared-segment.md)
- [Every call of /ready surveyed the cluster](every-ready-surveyed-the-cluster.md)
- [Freezing used up the reserve of full disks](freezing-used-up-the-reserve-of-full-disks.md)
- [Full memory holds up a roll-up, and all freeing of its table](full-memory-holds-up-a-rollup.md)
- [History on a dead disk counted as sound](history-on-a-dead-disk-counted-as-sound.md)
- [History that release 0.4.0 gave up stays in memory](history-that-an-earlier-release-gave-up-stays-in-memory.md)
- [In an outage, backlogs waited up to 20 s, also those of healthy ranges](backlogs-were-refused-late.md)
- [Large requests of texts still took every disk to its last byte](large-requests-overran-the-disks.md)
- [Lost history holds up a roll-up, and all freeing of its table](lost-history-holds-up-a-rollup.md)
- [Mapping a token again renamed its sensors](mapping-a-token-again-renamed-its-sensors.md)
- [Minutes and hours were saved in 1970](minutes-and-hours-were-saved-in-1970.md)
- [Misplaced secrets stayed in the audit log](misplaced-secrets-stayed-in-the-audit-log.md)
- [Noise in a measurement jammed its gateway](noise-in-a-measurement-jammed-its-gateway.md)
- [One bad bit made a node give up all its ranges](damage-cost-the-whole-node.md)
- [One dead node in an upgrade stopped all freeing](one-dead-node-in-an-upgrade-stopped-freeing.md)
- [One reader's portals or prepared statements killed a node](portals-outside-the-budget.md)
- [One session's audit entries were out of order](audit-entries-were-out-of-order.md)
- [One wrong clock emptied the audit log](one-wrong-clock-emptied-the-audit-log.md)
- [Plain writes of readings took small disks to their last byte](readings-overran-small-disks.md)
- [Quality tags multiplied a line](quality-tags-multiplied-a-line.md)
- [Replies without rows piled up outside the budget](replies-without-rows-piled-up.md)
- [Results described no length or precision](results-had-no-lengths.md)
- [Several running nodes could have one id](one-id-for-several-machines.md)
- [`shoal status` showed a node that refuses writes as healthy](status-hid-full-nodes.md)
- [`shoal.segments` left out a range in silence](list-of-segments-left-out-a-range.md)
- [Some changes of users and tokens had no entry in the audit log](changes-were-missing-from-the-audit-log.md)
- [Strays ignored `quality_codes`](strays-ignored-quality-codes.md)
- [Strays of two measurements became one](strays-of-two-measurements-became-one.md)
- [Strays were treated as their keeper's readings](strays-were-treated-as-their-keepers-readings.md)
- [The console looked healthy when it was not, or did not know](console-looked-healthy.md)
- [The console ran a text twice](the-console-ran-a-text-twice.md)
- [The console said that there were no rejected readings when there were](console-missed-rejected-readings.md)
- [The console showed values wrongly](console-showed-values-wrongly.md)
- [The console's charts invented and hid values](charts-invented-and-hid-values.md)
- [The console's figures were false](console-figures-were-false.md)
- [The console's lists and controls misled](console-lists-and-controls-misled.md)
- [The password of a failed SET PASSWORD stayed in the audit log](set-password-stayed-in-the-audit-log.md)
- [The SQL box dropped warnings, so a partial answer looked complete](console-dropped-warnings.md)
- [Two sets of tags made one sensor](two-sets-of-tags-made-one-sensor.md)
- [With no table `readings`, strays were lost](with-no-table-readings-strays-were-lost.md)
- [With several statements, the SQL box lost earlier results and commits](console-lost-earlier-results.md)

## Backups

- [A backup during a freeze restored a roll-up that counted too few readings](a-backup-during-a-freeze-lost-readings.md)
- [A backup kept values that were rolled back](a-backup-kept-values-that-were-rolled-back.md)
- [A backup of the first release's cluster failed with no reason](backup-of-the-first-release-gave-no-reason.md)
- [A backup succeeded without the readings that a new retention hid](backup-missed-a-retention-set-meanwhile.md)
- [A backup that began within a commit lacked the rows that it moved](a-backup-within-a-commit-lacked-rows.md)
- [A backup that was taken under a fast clock stayed the newest](a-backup-under-a-fast-clock-stayed-the-newest.md)
- [A clone's backup took its original's place](a-clones-backup-took-its-originals-place.md)
- [A column named since stopped a restore](a-column-named-since-stopped-a-restore.md)
- [A deletion that reached the bucket late damaged a later backup](a-late-deletion-damaged-a-backup.md)
- [A live sender broke the restore of its table](a-live-sender-broke-a-restore.md)
- [A live writer broke the restore of an emptied table](a-live-writer-broke-the-restore-of-an-emptied-table.md)
- [A pruning deleted the last backup, which an earlier release had taken](a-pruning-deleted-the-last-backup-of-an-earlier-release.md)
- [A refused restore asked to drop a roll-up in vain](a-refusal-asked-to-drop-a-roll-up-in-vain.md)
- [A refused restore left closed tables](a-refused-restore-left-closed-tables.md)
- [A repeated backup trusted names that were never synced](a-backup-trusted-names-that-were-not-synced.md)
- [A repeated restore set a sequence back](a-repeated-restore-set-a-sequence-back.md)
- [A restore destroyed a write that came just after its check](restore-dropped-a-write-after-its-check.md)
- [A restore did not keep the next value of a sequence](restore-forgot-sequences.md)
- [A restore doubled another table's readings](a-restore-doubled-another-tables-readings.md)
- [A restore gave up on a refused connection](a-restore-gave-up-on-a-refused-connection.md)
- [A restore let deleted readings back in](a-restore-let-deleted-readings-back.md)
- [A restore of an earlier backup changed a view without a word](old-backup-changed-a-view-silently.md)
- [A restore of many rows stopped at full memory](a-restore-of-many-rows-met-full-memory.md)
- [A restore of one table undid changes to views](a-restore-undid-changes-to-views.md)
- [A restore renamed a sequence, and was silent about missing counters](restore-renamed-a-sequence.md)
- [A restore rounded and merged readings that line protocol had saved](restore-rounded-posted-readings.md)
- [A restore that was run again left `shoal.max_future` at 100 years](second-restore-kept-a-lifted-limit.md)
- [A table could be read, written and backed up during its restore](a-table-was-used-during-its-restore.md)
- [A truncated table doubled readings after a stopped restore](a-truncated-table-doubled-readings-after-a-stopped-restore.md)
- [A view over a table that gained a column did not restore](view-over-a-table-that-grew.md)
- [An interrupted backup left its lock](an-interrupted-backup-left-its-lock.md)
- [Four small faults of the tools](four-small-faults-of-the-tools.md)
- [Freezing spoiled a time that was infinite or far from its bucket](freezing-spoiled-a-distant-time.md)
- [Rejected readings were partial during a restore](rejected-readings-were-partial-during-a-restore.md)
- [Restoring a table clashed with its sequence, or set it back](restoring-a-table-clashed-with-its-sequence.md)
- [Restoring a table made a view show another column](restoring-a-table-changed-a-view.md)
- [The first release's backup left out all text readings](first-release-backup-skipped-texts.md)
- [The retention that a restore printed expired a companion](printed-retention-expired-a-companion.md)
- [Two restores doubled a table's rows](two-restores-doubled-a-tables-rows.md)
- [`verify` named only ten damaged objects](verify-named-only-ten-damaged-objects.md)

## Imports

- [`--repeated-hour both` moved a reading by an hour](import-moved-a-reading-to-the-second-hour.md)
- [A date beside the time moved readings to midnight](import-moved-readings-to-midnight.md)
- [A doubled row in the repeated hour moved later readings by an hour](import-in-the-repeated-hour.md)
- [A duration in Parquet lost its days](import-dropped-the-days-of-a-duration.md)
- [A length or precision of a column stopped an import, or merged its readings](import-met-column-limits.md)
- [A midnight in Parquet became the day before](import-made-a-zoned-midnight-the-day-before.md)
- [A reading with a unit and no time was taken for the units](a-quantity-was-taken-for-a-unit.md)
- [A short column in Parquet shifted the others](import-shifted-cells-past-a-short-column.md)
- [A time that could not be read gave way to the date](import-passed-over-an-unreadable-time.md)
- [An hour beside a date with a zone became a sensor](import-took-the-hour-of-a-zoned-date-for-a-sensor.md)
- [An import bounded its batches and statements only by counts](import-bounded-only-by-counts.md)
- [An import changed an export of some of a table's columns](import-changed-a-partial-export.md)
- [An import changes texts after a bare CR](import-changes-texts-after-a-bare-cr.md)
- [An import chose between two times](import-preferred-a-load-time.md)
- [An import did not check a region in a heading](import-did-not-check-a-region-in-a-heading.md)
- [An import dropped a sensor headed `quality`, and the state `None`](import-dropped-cells-silently.md)
- [An import dropped an exported byte-order mark](import-dropped-an-exported-byte-order-mark.md)
- [An import ended well although some input was not saved as written](import-ended-well-with-input-unsaved.md)
- [An import forgot what its earlier files had shown](import-forgot-what-earlier-files-showed.md)
- [An import guessed at Parquet's typed values](import-read-parquet-as-typed-text.md)
- [An import guessed for the whole file what its start had not settled](import-trusted-the-first-mebibyte.md)
- [An import half saved rows of the repeated hour](import-half-saved-rows-of-the-repeated-hour.md)
- [An import ignored a similar heading](import-ignored-a-similar-heading.md)
- [An import ignored flags](import-ignored-flags.md)
- [An import into a table of text neither sorted nor backfilled](import-of-texts-did-not-sort.md)
- [An import joined files that overlap in the repeated hour](import-joined-files-that-overlap.md)
- [An import judged the sensors of one name together](import-judged-namesakes-together.md)
- [An import kept a joined file's byte-order mark](import-kept-a-joined-files-mark.md)
- [An import left out booleans and infinities](import-left-out-booleans-and-infinities.md)
- [An import lost a data frame's ids](import-lost-a-range-index.md)
- [An import lost a string with a line break at each MiB](import-cut-strings-of-several-lines.md)
- [An import lost the column that folders name](import-lost-a-partitions-column.md)
- [An import lost the hour in a folder's name](import-lost-the-hour-of-a-folder.md)
- [An import lost the text None in a file of its own](import-lost-none-in-a-file-of-its-own.md)
- [An import made a number of a code in Parquet](import-made-a-number-of-a-code-in-parquet.md)
- [An import merged frames that an index told apart](import-merged-joined-frames.md)
- [An import merged sections with different titles](import-merged-sections-with-different-titles.md)
- [An import named the sensors from a title, and took the header for units](import-took-a-title-for-the-header.md)
- [An import of rows moved dates, and filled two columns from one](import-changed-rows.md)
- [An import of texts dropped their statuses](import-of-texts-dropped-statuses.md)
- [An import passed a damaged dictionary](import-passed-a-damaged-dictionary.md)
- [An import passed a damaged header of a page](import-passed-a-damaged-page-header.md)
- [An import passed a heading that named another zone](import-passed-a-heading-of-another-zone.md)
- [An import passed a row with too many cells if the last was empty](import-passed-an-extra-cell.md)
- [An import read a duration as a plain number](import-read-a-duration-as-a-number.md)
- [An import read Manila's time as Pacific time](import-read-manilas-time-as-pacific.md)
- [An import read periods as Unix times](import-read-a-period-as-unix-time.md)
- [An import read times by the rules of SQL](import-misread-times.md)
- [An import refused a column of hours](import-refused-a-column-of-hours.md)
- [An import refused a scaled unit](import-refused-a-scaled-unit.md)
- [An import refused a time beside its own day or hour](import-refused-a-derived-time.md)
- [An import refused folders of days](import-refused-folders-of-days.md)
- [An import refused times that the release read rightly](import-refused-times-that-it-once-read.md)
- [An import saved a mixed sensor by the order of its rows](import-saved-a-mixed-sensor-by-its-order.md)
- [An import saved bad readings whose quality fitted no heading](import-saved-bad-readings-of-an-unmatched-quality.md)
- [An import saved the readings of a damaged gzip file](import-saved-a-damaged-gzip.md)
- [An import saw a direction in three rows](import-saw-a-direction-in-three-rows.md)
- [An import settled the repeated hour by the order of its files](import-settled-the-hour-by-the-order-of-files.md)
- [An import shifted instants that were written for Spark](import-shifted-a-zoned-int96.md)
- [An import takes a reading with a word for a title](import-takes-a-reading-with-a-word-for-a-title.md)
- [An import took a change of clocks for spans](import-took-a-change-of-clocks-for-spans.md)
- [An import took a counter for the time](import-took-a-counter-for-the-time.md)
- [An import took a header such as `Messpunkt,Volt,Ampere` for units](import-took-a-header-of-unit-names-for-units.md)
- [An import took a reading with no time for units](import-took-a-reading-for-units.md)
- [An import took a sensor for a part of the time](import-took-a-sensor-for-a-part-of-the-time.md)
- [An import took a short row for a title](import-took-a-short-row-for-a-title.md)
- [An import took a table for titles](import-took-a-table-for-titles.md)
- [An import took a time of loading for the date](import-took-a-load-time-for-the-date.md)
- [An import took a time of loading on the date's own day](import-took-a-load-time-of-the-same-day.md)
- [An import took a title for a table](import-took-a-title-for-a-table.md)
- [An import took a title or a row of units for the header](import-took-the-wrong-header.md)
- [An import took a whole file for its header](import-took-a-file-for-its-header.md)
- [An import took an hour for the year, and the end of a span for an offset](import-took-an-hour-for-the-year.md)
- [An import took an inch mark for a quote](import-took-an-inch-mark-for-a-quote.md)
- [An import took an infinite number for a unit](import-took-an-infinite-number-for-a-unit.md)
- [An import took readings for dated titles](import-took-readings-for-dated-titles.md)
- [An import took rows above the header for titles](import-took-rows-above-the-header-for-titles.md)
- [An import took rows for headers, and a second header for a row](import-confused-rows-and-later-headers.md)
- [An import trusted its temporary file](import-trusted-its-temporary-file.md)
- [The voters of a range seemed to differ at a seal](voters-differed-once-at-a-seal.md)
- [Two ways in which an import differed from what was written](two-ways-in-which-an-import-differs.md)

## Subscribers

- [A change of flags left the broker's queue behind](a-change-of-flags-left-the-brokers-queue-behind.md)
- [A changed filter lost its queue](a-changed-filter-lost-its-queue.md)
- [A filter was given up before its queue was saved](a-filter-was-given-up-before-its-queue-was-saved.md)
- [A forbidden Sparkplug group cost the others their values](a-forbidden-group-cost-the-others-at-a-stop.md)
- [A large Sparkplug float changed its digits](a-large-sparkplug-float-changed-its-digits.md)
- [A message that was resent was saved and acknowledged twice](a-message-that-was-resent-was-acknowledged-twice.md)
- [A mistyped measurement jammed its sender](a-mistyped-measurement-jammed-its-sender.md)
- [A new connection to the broker repeated messages](a-new-connection-repeated-messages.md)
- [A new retained message was taken for a replay](a-new-retained-message-was-taken-for-a-replay.md)
- [A queued time took the wrong pass of the repeated hour](a-queued-time-took-the-wrong-pass-of-the-hour.md)
- [A respelled broker lost the subscriber's state](a-respelled-broker-lost-the-state.md)
- [A retained message that others had followed undid a deletion](a-followed-retained-message-undid-a-deletion.md)
- [A second break during a resend doubled readings](a-second-break-during-a-resend-doubled-readings.md)
- [A shorter session was taken in silence](a-shorter-session-was-taken-in-silence.md)
- [A Sparkplug sensor's status was false](a-sparkplug-status-was-false.md)
- [A status with no value was lost](a-status-with-no-value-was-lost.md)
- [A subscription of QoS 0 was taken in silence](a-subscription-of-qos-0-was-taken-in-silence.md)
- [A widened filter doubled messages of QoS 0](a-widened-filter-doubled-messages-of-qos-0.md)
- [A widened filter doubled readings](a-widened-filter-doubled-readings.md)
- [Access rules made a broker pass for NATS](access-rules-made-a-broker-pass-for-nats.md)
- [An alias outlived a birth that was missed](an-alias-outlived-a-missed-birth.md)
- [Keys beside a status vanished](keys-beside-a-status-vanished.md)
- [Messages that could still be saved were acknowledged](messages-that-could-still-be-saved-were-acknowledged.md)
- [NATS withheld a queue for longer than its filter was kept](nats-withheld-a-queue-for-longer-than-a-filter-was-kept.md)
- [One bad element cost the rest of its message](one-bad-element-cost-its-message.md)
- [One large message stopped the subscriber for good](one-large-message-stopped-the-subscriber.md)
- [Over MQTT 3.1.1, saved messages stayed in memory](saved-messages-stayed-in-memory.md)
- [Overlapping filters doubled readings](overlapping-filters-doubled-readings.md)
- [Retained messages were acknowledged and not saved](retained-messages-were-dropped-unsaved.md)
- [Reused and changed packet ids doubled readings](reused-packet-ids-doubled-readings.md)
- [Sparkplug messages were lost while the cluster was away](sparkplug-was-lost-while-the-cluster-was-away.md)
- [Subscribers that started together took one session](subscribers-that-started-together-took-one-session.md)
- [The subscriber kept an old authority](the-subscriber-kept-an-old-authority.md)
- [Two hosts shared a host id](two-hosts-shared-a-host-id.md)
- [Under load, a changed filter was never taken](under-load-a-changed-filter-was-never-taken.md)

## Other commands

- [A local cluster did not reopen after a new password](a-local-cluster-did-not-reopen-after-a-new-password.md)
- [A paused node could set a sequence back after a restore had succeeded](paused-node-could-undo-a-restore.md)
- [An import said that refused readings were among the rejected ones](import-called-refused-readings-kept.md)
- [Backup, restore and import waited for ever on a paused node](tools-waited-for-a-paused-node.md)
- [File backups of running nodes restored nothing, and the recovery exited with 0](copies-of-running-nodes-restored-nothing.md)
- [Passed clients lost their connections with another node](passed-clients-ended-with-another-node.md)
- [`shoal status` said nothing of a clock without a majority](status-said-nothing-of-the-clock.md)
- [The commands could ignore `--ca`, and a run waited in silence for HTTPS](tools-ignored-an-authority.md)
- [The commands gave the admin's password to whatever answered](commands-gave-away-the-password.md)
- [With no home folder, a dead sensor stayed good](with-no-home-a-dead-sensor-stayed-good.md)

## Tests and the harness

- [shoal torture blamed a node for Ctrl-C](torture-blamed-a-node-for-ctrl-c.md)
- [Torture blamed the store for a token that its own earlier request had dropped](torture-blamed-a-token-that-was-dropped-twice.md)
- [Torture took the end of its flood for a node's silence](torture-took-the-floods-end-for-silence.md)
- [Torture's audit asked whichever replica answered](audit-asked-whichever-replica-answered.md)
- [Two fault tests stayed loosened](two-fault-tests-stayed-loosened.md)

## Those that the script could not place

- [A bulk load waited for a leader with no majority](a-bulk-load-waited-for-a-leader-with-no-majority.md)
- [A column of `interval day` stored 0 for `'90'`](interval-column-stores-zero.md)
- [A commit across ranges was saved, and its client was told 40001](commit-saved-and-denied.md)
- [A correlated volatile subquery gave every row the first row's result](volatile-subquery-runs-once.md)
- [A drained node had the id 0 in cluster.json](a-drained-node-had-the-id-0.md)
- [A folder that was rolled back in place outvoted acknowledged writes](volume-rolled-back-in-place.md)
- [A lone DELETE failed beside release 0.4.0](a-lone-delete-failed-beside-the-last-release.md)
- [A long import saved its start before the end had shown it to be misread](long-import-saved-a-misread-start.md)
- [A lost catalog was served, and stopped the cluster](a-lost-catalog-was-served-and-stopped-the-cluster.md)
- [A lost history with its own majority went on](a-lost-history-with-its-own-majority-went-on.md)
- [A message that was too large to send was taken for a lost one](messages-too-large-were-taken-for-lost.md)
- [A piece of a split escaped the check for two histories](a-piece-of-a-split-escaped-the-check-for-two-histories.md)
- [A query of a silent bucket was refused late](a-silent-bucket-was-refused-late.md)
- [A refused write made a healthy range unavailable](refused-write-held-a-healthy-range.md)
- [A repeat of an archived reading needs the bucket](a-repeat-needs-the-bucket.md)
- [A scan outdated another range's refusal](a-scan-outdated-another-ranges-refusal.md)
- [A seal did not compare the readings that a roll-up had yet to freeze](a-seal-did-not-compare-what-a-rollup-needs.md)
- [A slow network gave a queued post a second deadline](a-slow-network-gave-a-queued-post-a-second-deadline.md)
- [A time in a view or a default moved with each reader's zone](stored-times-follow-the-reader.md)
- [After an aborted merge, a range never closed a stamp that a reader waited for](stamp-left-open-after-a-thaw.md)
- [All three copies of history stayed on one machine](history-stayed-on-one-machine.md)
- [An import did not name the flag for a file with `Time` and `time`](import-did-not-name-the-flag-for-two-time-headings.md)
- [An import merged sections whose titles had a date under the times](import-merged-sections-under-dated-titles.md)
- [An import saved readings of quality `0x00` or `0 (Bad)` as good](import-saved-labelled-bad-qualities-as-good.md)
- [An import took a second header for an event](import-took-a-second-header-for-an-event.md)
- [`char(n)` kept its padding in half of the comparisons](char-keeps-its-padding.md)
- [`currval()` gave the value of a later row](currval-of-a-later-row.md)
- [During an upgrade, the list of segments left out a range](a-mixed-clusters-list-of-segments-left-out-a-range.md)
- [Failures with no proven cause](failures-with-no-proven-cause.md)
- [Finalizing with a range down left lost columns uncovered](finalizing-with-a-range-down-left-lost-columns.md)
- [Heavy queries waited for one node with a slow link](heavy-queries-waited-for-one-slow-link.md)
- [History that lay in one of three zones was not reported](history-in-one-zone-was-not-reported.md)
- [On a node with no room, one bad reading of a new device got 503 for ever](bad-reading-jammed-a-gateway.md)
- [One odd quality made an import save bad readings as good](import-saved-bad-readings-after-an-odd-quality.md)
- [One older commit used up all of a younger one's attempts](one-older-commit-used-up-all-attempts.md)
- [One reader's idle cursors made a node refuse every query](idle-cursors-took-every-read-slot.md)
- [Replacing machines one at a time lost all sealed history](machines-replaced-in-turn-lost-history.md)
- [Sealed history was lost while its range kept a majority](history-lost-beside-a-majority.md)
- [`shoal status` counted a stopped node as a working voter](status-counted-a-stopped-node.md)
- [Slow clocks made a sound table ask to be truncated](slow-clocks-made-a-sound-table-ask-to-be-truncated.md)
- [The changelog's mending steps did harm](mending-steps-did-harm.md)
- [The console showed a reader other users' statements](console-showed-others-statements.md)
- [The simulation could not reach "one stamp for a read"](one-stamp-for-a-read-was-not-simulated.md)
- [The simulation missed two half-done commits](the-simulation-missed-half-done-commits.md)
- [The systemd unit ignored four settings](the-unit-ignored-four-settings.md)
- [The test of durability took a skipped backfill for a saved one](durability-test-took-a-skipped-backfill-for-saved.md)
- [Two histories answered for a minute after they had met](two-histories-answered-for-a-minute.md)
- [Two histories shared a term](two-histories-shared-a-term.md)
- [Two histories that had both leapt went on](two-histories-that-had-both-leapt-went-on.md)
- [Two nodes ran under one id](two-nodes-ran-under-one-id.md)
- [Verifiers were in files that anyone could read](verifiers-in-readable-files.md)
- [Views, defaults and `PREPARE` lost brackets](definitions-lose-brackets.md)
