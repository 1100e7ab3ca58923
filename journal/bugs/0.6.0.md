# The bugs of 0.6.0, by layer

Each note says how a bug showed, its cause, the fix and its test. These were found after 0.5.0. Some were never released, and a few are still [known issues](../../docs/reference/known-issues.md).
The layers are [the architecture's](../../docs/internals/architecture.md#packages), lowest first, with the tools apart. [Earlier bugs](earlier.md) have an index of their own.

## The system

- [A folder with a long name got no shared memory](a-long-folder-name-got-no-shared-memory.md)
- [A life in a `/dev/shm` on disk went back with the disk](a-life-on-a-disk-went-back-with-it.md)
- [A quick restart of a process counted as a reboot](a-quick-restart-counted-as-a-reboot.md)
- [A signal could make a sync look failed](interrupted-sync.md)
- [Slow logins evicted each other](slow-logins-evicted-each-other.md)

## The clock

- [A rolled-back keeper could set the clock back](a-rolled-back-keeper-set-the-clock-back.md)
- [The `shoal vouch` that an error advised did not end the wait](an-advised-vouch-did-not-end-the-wait.md)

## Storage

- [A block from a bucket was lent to its cache file](a-cached-block-was-lent-to-its-file.md)
- [A change of mode or owner stopped the cluster](a-change-of-mode-looked-like-a-copy.md)
- [A line decoded its corrections for each sensor](a-line-decoded-its-corrections-for-each-sensor.md)
- [A row that was written at a lost stamp could not be upserted](a-row-written-at-a-lost-stamp-could-not-be-upserted.md)
- [An upgrade answered without a block that only a silent voter had](an-upgrade-answered-without-a-silent-voters-block.md)

## Replication

- [A rolled-back machine made a second history](a-rolled-back-machine-made-a-second-history.md)
- [Many ranges fell into an election storm](many-ranges-fell-into-an-election-storm.md)
- [Stopping two voters ended young snapshots](stopping-two-voters-ended-young-snapshots.md)

## The router

- [A paused node undid a DELETE](a-paused-node-undid-a-delete.md)
- [A woken node's scan put off another range's refusal](scan-of-a-woken-node.md)
- [A write outlived its sender](a-write-outlived-its-sender.md)
- [One table's terms cost another its order](one-tables-terms-cost-another-its-order.md)
- [Tagged posts lost their order in a window](tagged-posts-lost-their-order-in-a-window.md)
- [The first read of an outage got 53000](the-first-read-of-an-outage-got-53000.md)

## Control

- [A census deleted a file that only a returning replica's log named](a-census-deleted-a-file-that-only-a-log-named.md)
- [A demoted node of 0.5.0 was ready at once](a-demoted-node-of-the-last-release-was-ready-at-once.md)
- [A demoted node was ready during an election](a-demoted-node-was-ready-during-an-election.md)
- [A demoted node was ready halfway through its promotion](a-demoted-node-was-ready-during-its-promotion.md)
- [A demoted node was ready while its range still had two voters](a-demoted-node-was-ready-too-soon.md)
- [A recovery did not mention its indexes](a-recovery-did-not-mention-its-indexes.md)
- [A zone took back tiny voters as slowly as large ones](small-voters-returned-as-slowly-as-large.md)
- [Readings that were given up showed just after a recovery](given-up-readings-showed-after-a-recovery.md)
- [`shoal recover` and `shoal vouch` failed beside a node of 0.5.0](recover-and-vouch-failed-beside-the-last-release.md)
- [The plan of `shoal recover` hid that it vouches](a-plan-hid-that-recover-vouches.md)

## SQL

- [A conflicting row was not checked](a-conflicting-row-was-not-checked.md)
- [A COPY outlasted its deadline](a-copy-outlasted-its-deadline.md)
- [A default named jsonb before finalizing](a-default-named-jsonb-before-finalizing.md)
- [A DELETE of rows left no entry in the audit log](a-delete-of-rows-was-not-logged.md)
- [A DELETE took hidden readings that had partners](a-delete-took-hidden-readings-that-had-partners.md)
- [A feed showed updates that changed nothing](a-feed-showed-updates-that-changed-nothing.md)
- [A feed that was turned off kept deleted rows](a-feed-that-was-off-kept-deleted-rows.md)
- [A feed's position could miss a write after most machines rebooted](feed-position-in-doubt.md)
- [A key written another way had no action](a-key-written-another-way-had-no-action.md)
- [A longer retention brought deleted readings back](a-longer-retention-brought-deleted-readings-back.md)
- [A position was taken for other plants](a-position-was-taken-for-other-plants.md)
- [A saved report showed other plants to a limited user](a-report-table-showed-other-plants.md)
- [A script for another database deleted the real rows](another-database-reached-the-real-rows.md)
- [An advisory lock was refused late](an-advisory-lock-was-refused-late.md)
- [An INSERT in a transaction counted a reading that was already late](a-transaction-counted-a-late-reading.md)
- [Building an index waited through an outage](building-an-index-waits-through-an-outage.md)
- [Freeing and backfilling ignored the search path](freeing-and-backfilling-ignored-the-search-path.md)
- [`ILIKE`, `upper` and `lower` knew only ASCII](letters-were-only-those-of-ascii.md)
- [`interpolate` invented a spike in the first bucket](interpolate-invented-a-spike.md)
- [Quarters started a month early west of Greenwich](quarters-started-a-month-early.md)
- [Refreshing a large new view failed](refreshing-a-large-new-view-failed.md)
- [SET DEFAULT kept a gone key until COMMIT](set-default-kept-a-gone-key-until-commit.md)
- [The cookbook's availability counted bad quality as running](availability-counted-bad-quality.md)
- [The `interpolated_` functions were wrong beside a filled gap](the-bucket-after-a-gap-was-wrong.md)
- [Three small differences from PostgreSQL](three-small-differences-from-postgres.md)
- [Two spellings of one `CASE` were one key in grouping sets](two-spellings-were-one-grouping-key.md)

## The server

- [A bad line marked a stored value](a-bad-line-marked-a-stored-value.md)
- [A retention policy merged with its database](a-retention-policy-merged-with-its-database.md)
- [A status stood beside another line's value](a-status-stood-beside-another-lines-value.md)
- [An unfinalized cluster kept the bugs of 0.4.0](an-unfinalized-cluster-kept-the-bugs-of-0.4.0.md)
- [OPC DA's 0 counted as good](opc-da-zero-counted-as-good.md)
- [Posts to two buckets became one sensor](two-buckets-became-one-sensor.md)
- [The console misled readers, and its charts hid or invented values](the-console-misled-readers-and-charts.md)

## Backups

- [A restore's advice left views on the damage](a-restores-advice-left-views-on-the-damage.md)
- [A restored table was granted to a namesake](a-restored-table-was-granted-to-a-namesake.md)
- [An overtaken restore set a sequence back](an-overtaken-restore-set-a-sequence-back.md)
- [The last release's backup changed views](the-last-releases-backup-changed-views.md)

## Imports

- [An import merged devices whose number had an unknown heading](import-merged-devices-under-an-unknown-heading.md)
- [An import refused 2.0 for an integer](import-refused-whole-numbers-with-a-point.md)
- [An import saved the half of a number with which a file was cut off](import-saved-half-a-number.md)
- [An import took a `timestamp` of loading over the `date`](import-took-a-timestamp-of-loading-for-the-date.md)
- [An imported bad status marked a stored value](an-imported-bad-status-marked-a-stored-value.md)
- [FactoryTalk's status E counted as good](import-took-factorytalks-letters-for-good.md)

## Subscribers

- [A bad value under an unknown key was saved as good](mqtt-saved-a-bad-value-as-good.md)
- [A lost state folder gave a sensor away](a-lost-state-folder-gave-a-sensor-away.md)
- [A message's time was replaced, or cost its readings](mqtt-lost-or-replaced-a-messages-time.md)
- [A time of now put a message in doubt](a-time-of-now-put-a-message-in-doubt.md)
- [A value beside a failure was good](a-value-beside-a-failure-was-good.md)
- [An unknown word merged devices](an-unknown-word-merged-devices.md)
- [Kafka's readings with no time can still merge, swap or double](kafka-readings-with-no-time-can-merge-swap-or-double.md)
- [Kafka's records of one millisecond got one time](kafka-records-of-one-millisecond-got-one-time.md)
- [Nested ids and some SenML packs were misread](nested-ids-and-senml-packs-were-misread.md)
- [`shoal mqtt` said "0 missed", left a busy broker, and read a packet of any size](mqtt-claimed-none-missed-and-left-a-busy-broker.md)
- [The queue of 0.4.0's subscriber was stored twice](mqtt-doubled-the-queue-of-an-unknown-session.md)
- [Values that a key told apart became one sensor](mqtt-merged-values-that-a-key-told-apart.md)

## Tests and the harness

- [Two faults of the harness itself](harness-stand-in-and-table-name.md)
