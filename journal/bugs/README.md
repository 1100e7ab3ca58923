# The bugs of 0.7.0

Each note says how a bug showed, its cause, the fix and its test. These were found after 0.6.0. [Those of 0.6.0](0.6.0.md) and [earlier ones](earlier.md) have indexes of their own.

## Queries and limits

- [A join showed rows from after its snapshot](a-join-showed-rows-from-after-its-snapshot.md)
- [An outlier shifted a bucket's sum, mean and deviation](an-outlier-shifted-a-buckets-mean.md)
- [A slow scan hid a step of the clocks from a guessed `now()`](a-slow-scan-hid-a-step-of-the-clocks.md)
- [Two recipes of the manual gave wrong availability](two-recipes-gave-wrong-availability.md)
- [A DELETE on full disks stopped the cluster](a-delete-on-full-disks-stopped-the-cluster.md)
- [A refused UPDATE stopped small ones](a-refused-update-stopped-small-ones.md)
- [A DELETE of wide rows took the replicas past their memory](a-delete-of-wide-rows-took-replicas-past-their-memory.md)
- [Freezing took each leader past its memory, or never ended](freezing-took-each-leader-past-its-memory.md)
- [Freezing lost a bucket that queries could read](freezing-lost-a-large-bucket.md)
- [Finalizing left a stopped node behind](finalizing-left-a-stopped-node-behind.md)
- [Readers of one large commit killed their node](readers-of-a-large-commit-killed-their-node.md)
- [A slow client lost the refusal of its message](a-slow-client-lost-the-refusal-of-its-message.md)
- [A long commit waited twice in one outage](a-long-commit-waited-twice-in-one-outage.md)
- [A query that looked at a migration was told that its snapshot was lost](a-look-at-a-migration-gave-a-lost-snapshot.md)

## Memory, disks and history

- [Each kind of statement at its limit](each-kind-of-statement-at-its-limit.md)
- [Upserts that did nothing filled a transaction](skipped-upserts-filled-a-transaction.md): N1120
- [A full disk was not known at a node's start](a-full-disk-was-not-known-at-a-start.md)
- [A query of a silent bucket was refused late](a-silent-bucket-was-refused-late.md): N1002
- [The slow rows of history and views](the-slow-rows-of-history-and-views.md): K842, K843, L805

## Requests, locks and feeds

- [A statement ran after its client had left](a-statement-ran-after-its-client-had-left.md): M801, K826, O816
- [A commit outlasted its advisory lock](a-commit-outlasted-its-advisory-lock.md): R801 to R803
- [A held-back post, or a partition's former owner, brought deleted readings back](a-deleted-reading-came-back.md): K805, O801
- [A transaction's readings went unguarded](a-transactions-readings-went-unguarded.md): K809, N903 to N905
- [A feed's position skipped changes, or ended for no reason](a-feeds-position-was-not-safe.md): K807, R804, R805, D819, T801, H808, U807, P809, O817
- [A failing view read as all quiet](a-failing-view-read-as-all-quiet.md): U803, P806, P807, D815, L805
- [Three fixes of commits and views refused plain use](three-fixes-of-commits-refused-plain-use.md)
- [A DELETE of readings outlasted its advisory lock](a-deletion-outlasted-its-advisory-lock.md)
- [Three fixes waited for finalizing, and left their bugs until then](fixes-waited-for-finalizing-needlessly.md)
- [A feed on a node of 0.6.0 passed over the values of a new column](an-older-nodes-feed-passed-over-a-new-column.md)
- [A held-back request with no deadline cannot be told from a new one (open)](a-held-back-request-cannot-be-told-from-a-new-one.md)

## Deletions, order and indexes

- [A connector's further try undid a TRUNCATE, and a Kafka member's restart any deletion](a-further-try-undid-a-truncation.md): N1047
- [Lines that held up others were acknowledged, and expired at once](stuck-lines-expired-at-once.md)
- [A TRUNCATE forgot the sensors that a DELETE had emptied](a-truncation-forgot-deleted-sensors.md): N1061
- [A DELETE outlasted its deadline, and a savepoint an advisory lock](a-delete-outlasted-its-deadline.md): N1043, N1042
- [A fast clock's deleted readings came back](a-fast-clocks-readings-came-back.md): N1048
- [Writes lost their places in a reorder window](writes-lost-their-places-in-a-window.md): N1000, N1001, N1024
- [Late posts that overlapped parted values from their statuses](late-posts-that-overlapped-parted-statuses.md)
- [What is left from before finalizing, and from a false vouch](what-is-left-from-before-finalizing.md)
- [A follower waited 16 s for a paused node](a-follower-waited-for-a-paused-node.md)
- [Four differences from PostgreSQL](four-differences-from-postgresql.md)

## Definitions and access

- [A commit took back a limit to plants](a-commit-took-back-a-limit.md)
- [A definition widened a grant](a-definition-widened-a-grant.md)
- [An error showed rows that a granted view leaves out](an-error-showed-rows-that-a-view-leaves-out.md)
- [Limits to plants and the audit log missed three paths](limits-and-the-audit-log-missed-three-paths.md)
- [A migration was seen half done](a-migration-was-seen-half-done.md)
- [`ALTER` reached states that nothing checked](alter-reached-states-that-nothing-checked.md)
- [Foreign keys missed or mistook children](foreign-keys-missed-or-mistook-children.md)
- [Building an index hung, or left a part behind](building-an-index-hung-or-left-a-part.md)
- [An index could not be made again just after an outage](an-index-could-not-be-made-again-after-an-outage.md): N1080
- [Three statements took a name wrongly](three-statements-took-the-wrong-name.md)
- [An old view disagreed with its text, and finalizing moved another's shifts](an-old-view-disagreed-with-its-text.md)
- [What an operator was not told, and a stranger was](what-an-operator-was-not-told.md)
- [A limited user held any advisory lock, and an UPDATE left no trace](a-limited-user-held-any-advisory-lock.md)

## Holes and the console

- [A dropped user read the catalog of a node that was cut off](a-dropped-user-read-a-cut-off-nodes-catalog.md): K831
- [A drained machine's key stayed a member's](a-drained-machines-key-stayed-a-members.md): K833
- [A node that waited to join kept a lost machine's key valid](a-waiting-node-kept-a-lost-key-valid.md)
- [A dropped column's values stayed in its rows](a-dropped-columns-values-stayed.md): K834
- [The audit log had gaps](the-audit-log-had-gaps.md): K832
- [A backup did not count its audit log](a-backup-did-not-count-its-audit-log.md)
- [The console made a broken alarm look healthy](the-console-looked-healthy.md)

## Replication and recovery

- [Demotion cost what it was meant to save](demotion-cost-what-it-was-meant-to-save.md)
- [Reboots waited for a removed node](reboots-waited-for-a-removed-node.md)
- [A trusted anchor did nothing before ranges had lives](a-trusted-anchor-did-nothing-before-ranges-had-lives.md)
- [A recovery lost the old rows of a rewritten table](a-recovery-lost-the-old-rows-of-a-rewritten-table.md)
- [A false vouch lost writes in silence](a-false-vouch-lost-writes-in-silence.md)
- [Giving up the holder of another history left its index entries missing](giving-up-a-history-left-its-indexes.md)
- [Before ranges had lives, a removed voter cleared a suspect](a-removed-voter-cleared-a-suspect.md)
- [An upgrade with two histories stopped the cluster, or freed one's tables](an-upgrade-with-two-histories-stopped-or-freed-one.md)
- [A following backup missed the history that a recovery gave up](a-follower-missed-history-that-was-given-up.md)
- [A recovery left a refreshed view short](a-recovery-left-a-refreshed-view-short.md)
- [A duplicate that a recovery had left could not be deleted](a-duplicate-of-a-recovery-could-not-be-deleted.md)
- [Servers refused a range that had its majority](servers-refused-a-range-that-had-its-majority.md)
- [Kubernetes took the last majority, or every pod from the Service](kubernetes-took-the-last-majority.md)
- [Dropped tables were freed at one in five seconds](dropped-tables-were-freed-one-at-a-time.md)
- [The search of 3,000 seeds filled whatever memory it had](the-search-of-seeds-filled-its-memory.md)
- [A returned zone was ready while the meta range still needed another](a-zone-was-ready-during-a-move.md)

## Zones

- [A new cluster kept its clock in one zone](a-new-cluster-kept-its-clock-in-one-zone.md)
- [A returned zone's servers took no work](a-returned-zones-servers-took-no-work.md): G803
- [A server's death moved most of its zone's quiet nodes](a-servers-death-moved-its-zone.md): K867
- [A new leader of the meta range could record sound nodes as dead](a-new-leader-recorded-sound-nodes-as-dead.md)
- [A restart forgot a vouch](a-restart-forgot-a-vouch.md)
- [A reader of servers' copies blamed an overload for an outage](a-reader-of-copies-blamed-an-overload.md)
- [Each newcomer waited for a paced census](each-newcomer-waited-for-a-paced-census.md)

## Floods

- [Many large posts at once saved next to nothing](many-large-posts-at-once-saved-nothing.md): G802
- [A paused sender got others' live posts refused](a-paused-sender-got-live-posts-refused.md): N1023
- [A thousand large transactions committed almost none](a-thousand-large-transactions-committed-almost-none.md)

## Overload

- [Clients that reconnect at their timeout kept a node down](reconnecting-clients-kept-a-node-down.md)
- [A starved cluster refused for as long as its load lasted](a-full-server-got-no-window.md)
- [Senders that give up at once keep a starved cluster down (open)](impatient-senders-keep-a-starved-cluster-down.md): K844

## The benchmark

- [The benchmark reported a sound store as failing](the-benchmark-reported-a-sound-store-as-failing.md): G801

## Backups and buckets

- [A bucket's replies were believed](a-buckets-replies-were-believed.md)
- [The last copies of a missing object were deleted](last-copies-of-a-missing-object-were-deleted.md)
- [A full bucket was never emptied](a-full-bucket-was-never-emptied.md)
- [A restored moment showed other texts](a-restored-moment-showed-other-texts.md)
- [A restored moment lacked the history that a longer retention had let in](a-restored-moment-lacked-older-history.md)
- [Two followers spoiled each other's moments](two-followers-spoiled-each-others-moments.md)
- [A follower mixed two histories](a-follower-mixed-two-histories.md)
- [A NULL spoiled every backup](a-null-spoiled-every-backup.md)
- [A follower never caught up](a-follower-never-caught-up.md)
- [Restoring one table lost or refused what stood around it](restoring-a-table-lost-or-refused-things.md)
- [Four faults around a restore](a-restore-took-the-wrong-time-or-release.md)
- [A repair waited for a move](a-repair-waited-for-a-move.md)

## Connectors and imports

- [Connectors acknowledged messages that they kept nowhere](connectors-acknowledged-what-they-kept-nowhere.md): K815, O820
- [A Kafka record's time depended on its neighbours](a-kafka-records-time-depended-on-its-neighbours.md): K801 to K803, O809
- [A burst from Kafka was set aside](a-burst-from-kafka-was-set-aside.md)
- [A rewind past deleted records doubled readings](a-rewind-past-deleted-records-doubled-readings.md)
- [A session's former holder brought deleted readings back](a-sessions-former-holder-brought-readings-back.md)
- [Values were parted from their statuses](values-were-parted-from-their-statuses.md)
- [Finalizing stopped senders with statuses of their own](finalizing-stopped-senders-with-their-own-statuses.md)
- [Counts, shifts and areas were taken for doubts](counts-shifts-and-areas-were-taken-for-doubts.md)
- [An afternoon was saved as a morning](an-afternoon-was-saved-as-a-morning.md)
- [Deferred lines stopped all of MQTT's messages](deferred-lines-stopped-all-mqtt-messages.md)
- [A long line was kept twice, and copied often](a-long-line-was-kept-twice.md)
- [Kafka's keys and envelopes were guessed at](kafkas-keys-and-envelopes-were-guessed.md): P801, O807, O808
- [A Kafka group lost records, or held them for ever](a-kafka-group-lost-or-held-records.md): O819, O804, O802, O803, O805, K845
- [`shoal mqtt` forgot what earlier connections had shown](mqtt-forgot-across-connections.md): M803, M804, M807, M809, M805
- [Full memory refused a whole backlog, or only a value's status](full-memory-refused-too-much-or-too-little.md): M808, M802, M806
- [More of JSON was guessed at](json-was-guessed-at.md): K804, K806, P802, P803, N931, N934
- [A wrong flag of `shoal mqtt` still cost something](a-wrong-flag-still-cost-something.md)
- [Two clusters shared one session of MQTT](two-clusters-shared-an-mqtt-session.md): N933
- [Sparkplug lost what a stop had left, and trusted aliases across a gap](sparkplug-lost-what-a-stop-had-left.md): K820, M810, K824
- [Statuses that nothing explained were taken for good](statuses-were-taken-for-good.md): K812, P804
- [`good_statuses` did not reach an import, and hid OPC DA's 192](good-statuses-did-not-reach-an-import.md): N1040, N1041
- [Erasing a dropped column filled a tight disk](erasing-a-column-filled-a-disk.md): N1063
- [An import needed the role `read`](an-import-needed-the-role-read.md): N1062
- [A listed 1 made a panel's 0 good](a-listed-1-made-a-panels-0-good.md): N1060
- [Kafka's times went by a sensor's spelling, and a member waited past a partition's end](kafka-hashed-a-sensors-spelling-and-waited-past-the-end.md): N1044, N1045, N1046
- [A replay from Kafka got other times](a-replay-from-kafka-got-other-times.md): N1046, N1050
- [Two holders of a session each saved a message with no timestamp](two-holders-saved-one-untimed-message.md)
- [A Kafka member waited for its join, and members do not wait for each other](a-kafka-member-waited-for-its-join.md): K845
- [An import split a device whose name was pasted](an-import-split-a-pasted-name.md)
- [A restore finalized in silence, or twice](a-restore-finalized-in-silence.md): N1049
- [Small statements waited among large ones](small-statements-waited-among-large-ones.md): N1020, N1021, N1022
- [Stalled disks stop the readers of a pending commit](stalled-disks-stop-the-readers-of-a-pending-commit.md): N1003, open
- [A zone that had heard only itself was ready at once](a-zone-that-heard-itself-was-ready-at-once.md): N1004
- [An index that was left in doubt was refused late](an-index-left-in-doubt-was-refused-late.md): N1100
- [A stale route uses up the budget of repeats](a-stale-route-used-up-the-budget-of-repeats.md): open
- [A broker's refusal of a certificate could be retried for ever](a-refused-certificate-was-retried-for-ever.md)
- [At cluster version 6, a suspect that was behind heard of no wait](a-suspect-that-was-behind-heard-of-no-wait-at-version-6.md)
- [`shoal.free_expired` succeeded, and freed nothing](freeing-by-command-went-by-a-slow-clock.md)
- [A value stood beside another line's status](a-value-stood-beside-another-lines-status.md): K810
- [Four faults around the fixes of statuses and imports](four-faults-around-statuses-and-imports.md)
- [An import saved half of a last cell, and merged tags that took no turns](an-import-guessed-at-a-cut-and-at-tags.md): K816, P805
- [Added partitions made a backlog late](added-partitions-made-a-backlog-late.md): O806
- [An import refused rows whose parents came later, and left a deadline in a pooler](an-import-lost-a-hierarchy-and-left-a-deadline.md): P810, O816
- [An import passed over zones and statuses, and a long post acted on its first parts](parts-of-times-and-of-posts-were-passed-over.md)

## Tests

- [The simulation's judge of seals believed a leftover](the-judge-of-seals-believed-a-leftover.md)
- [A restore's step outwaits voters that come and go](a-restores-step-outwaits-voters-that-come-and-go.md): K872, open
- [Torture had no load for six features](torture-lacked-six-loads.md): K854
