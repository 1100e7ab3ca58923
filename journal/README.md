# Journal

One entry for each key decision: the problem, what was tried, the numbers, and the wrong guesses. The figures
here are from the time of each decision. Packages have the names that they had then; the architecture page has today's. Current figures are in [the manual](../docs/reference/performance.md).

An entry's last section may be "The rules in detail, as of 0.6.0", with the thresholds and corner cases that the manual leaves out.
The testers, second readers and reviews that entries name were models.
An entry whose design is gone, wholly or in part, says so at its top. Older entries say *hub* for today's server, and *follower* for a read replica.

## The whole

- [What other range-sharded stores do, and what Shoal takes](00-prior-art.md)
- [The baseline](baseline.md)
- The figures of [0.1.0](figures-0.1.0.md), [0.2.0](figures-0.2.0.md), [0.4.0](figures-0.4.0.md) and [0.6.0](figures-0.6.0.md), also [on separate machines](figures-on-machines-0.6.0.md)
- [0.7.0 on separate machines](figures-on-machines-0.7.0.md)
- [Bottlenecks, in the order that they were found](bottlenecks.md)
- [Where the time goes on many machines](where-the-time-goes.md), and [where the cores go on one](where-the-cores-go.md)
- [What the fixes of 0.7.0 cost the main job](what-the-fixes-of-0.7.0-cost.md)
- [What broke first at each size](scale.md)
- [What an hour shows that three minutes do not](soak.md)
- [Format versions](format-versions.md)
- [Rolling upgrades](rolling-upgrades.md)
- [Fragments that grow](growing-fragments.md)
- [One migration](one-migration.md)
- [Background jobs, and cutting the large types](upkeep.md)
- [Switches that are off by default](switches.md)
- [What the manual and the changelog keep](the-manual.md)

## Time and replication

- [Reading the clock cheaply](clock.md)
- [One pause for a read of the clock](timetables.md)
- [Whose machine the slowest queries wait for](held-machines.md)
- [The lead: from a fixed 75 ms to what each range needs](lead.md)
- [Closing without the disk](closing.md)
- [What makes closing late on separate machines](late-closing.md)
- [What each beat costs](beat.md)
- [Short beats](short-beats.md)
- [Rounds and beats that follow the load](tempo.md)
- [Changes that wait for each other](changes-in-line.md)
- [Thousands of ranges](many-ranges.md)
- [Stragglers](stragglers.md)
- [The replica host: one thread, and Raft used for as little as possible](replica-host.md)
- [Failover by node pair](failover.md)
- [Losing a zone, on real machines](zone-loss.md)
- [Disks that forget: one epoch for the whole node](old-disks.md)
- [No second history: suspects and quorums](suspects.md)
- [The second round of a write](second-round.md)
- [Lives, the keepers and three remedies](lives.md)
- [A silent voter stays until it is replaced](no-demotion.md)
- [Catching up: a voter that lacks history commits nothing](catching-up.md)
- [The peer transport](transport.md)
- [Two thousand nodes that start at once](joining.md)
- [Keeping 2,000 gateways from calling one node](detours.md) (gone)
- [Followers in place of read replicas](followers.md)
- [Applying ranges side by side](parallel-apply.md)

## Placement and routing

- [Balancing: cut the hot line out, then copy it or cut it up](balancing.md)
- [Spreading a first load](first-load.md)
- [Routing: one loop for reads and writes](routing.md)
- [Policy apart from mechanism on the read path](read-path.md)
- [A saturated node must still run Raft](routing-overload.md)
- [Holding an overload back](backpressure.md)
- [Offering large commands](offers.md)
- [A backlog at the hardware's rate](backlogs.md)
- [One deadline for a request](one-deadline.md)
- [Telling a missing majority from busy nodes](missing-or-busy.md)
- [Commits across ranges take the stamp of their decision](transactions.md)
- [Why a larger cluster served less, and hubs](hubs.md) (gone)
- [A jump of the hot spot, on small machines](jumps.md)
- [One budget for retries, hedges and probes](repeat-budget.md)
- [Standing copies, zones and a placement that rests](standing-copies.md)
- [Runs on many machines](many-machines.md)
- [What a zone's loss cost 492 machines](zone-loss-traced.md)
- [A zone's return](a-zones-return.md)
- [Trying an operator's work](review-operating.md)
- [Packing data on a pool of nodes](placement.md)
- [Hubs and copies on small machines](small-machines.md)
- [Servers in place of hubs](servers.md), and [what it costs to feed them](feeding-servers.md)
- [Falling back on the voters](falling-back.md)
- [A slow machine gives up its roles](slow-machines.md)
- [Hundreds of nodes on one machine](crowded-machines.md)
- [Wake-ups: what many nodes on one machine pay for](wake-ups.md)

## Running a node

- [Access: a role for gateways, limits to plants, and an audit log](access.md)
- [Safe defaults: databases, buckets, grants and logged deletions](safe-defaults.md)
- [One scheduler, by measured cost](scheduler.md)
- [Costly queries, bursts and backlogs](sharing.md)
- [A ration for costly queries](ration.md)
- [A node past its peak](past-the-peak.md)
- [Refusing only a lasting overload](lasting-overload.md)
- [An overload should cost only its excess](excess.md)
- [One allowance for work that can wait](allowance.md)
- [Tight cores: idle time, short lines, floods of rows and refusals](tight-cores.md)
- [The slowest percent of queries](the-last-percent.md)
- [Other clients than the load generator](other-clients.md)
- [Three new plants, on tight cores](three-new-plants.md)
- [As few threads as keep queues short](threads.md)
- [Packets and threads on busy hosts](packets-and-threads.md)
- [Saying where a slow statement waited](slow-statements.md)
- [What stalls a small query on two cores](stalls.md)
- [One memory budget, and a reserve of disk](memory-budget.md)
- [Huge pages after all](huge-pages.md)
- [Founding a cluster once](founding.md)
- [Running in Kubernetes](kubernetes.md)

## Storage

- [Recent readings: one compressed tile for 128 devices](storage-memory.md)
- [History: the same blocks on every replica](storage-history.md) (gone)
- [Checkpoints in flat files, and rows on shelves](storage-checkpoints.md)
- [The steady state: full memory, seals and months of segments](steady-state.md)
- [Sealed segments: history in immutable files](segments.md)
- [Repairing, evening out and giving up segments](segment-repair.md)
- [Old history in a bucket](bucket.md)
- [Cached rows, valid by device](row-cache.md)
- [Rows that follow their changes](row-ledgers.md)
- [Dashboards that look back an hour](long-windows.md)
- [Backup: a short snapshot, then prefixes](backup.md)
- [Undo: a backup that follows, and a restore of a part](undo.md)
- [An index by time, made of pages that readers build](time-index.md)
- [Windows of hours, from cold](cold-history.md)
- [History that needs no warming](summaries.md)
- [Reading history a run at a time](sheets.md)
- [One warm copy of a line's history](one-warm-copy.md)
- [Text readings](text-readings.md)
- [Rejected readings in packs](rejected-readings.md)
- [Retention with two cutoffs](retention.md)
- [Roll-ups: views that freeze what expires](rollups.md)
- [Long reads of sealed history](long-reads.md)
- [Deleting and backfilling](corrections.md)
- [Stored late readings, and flattening layers](late-readings.md)
- [Snapshots that last](held-snapshots.md)

## SQL

- [One general engine, fast enough for the mix](query-engine.md)
- [Rules without statistics, checked against fenced queries](query-optimizer.md)
- [The same question, spelled 210 more ways](query-spellings.md)
- [Planning once for each shape](plan-cache.md)
- [Values, and functions written once](values.md)
- [Variances as accurate as PostgreSQL's](variance.md)
- [Changing rows without locks](sql-writes.md)
- [Views that follow a renaming](views-follow.md)
- [Transactions that meet](contention.md)
- [What a commit checks](commit-races.md)
- [DROP and TRUNCATE: a lock and a barrier](locks-and-barriers.md)
- [Work in proportion to the rows](row-keys.md)
- [Default ids](sequences.md)
- [Sharing a join's right side](shared-joins.md)
- [What a small query costs](fixed-cost.md)
- [One loop for a line](fusion.md)
- [A line as a whole](whole-lines.md)
- [A year by local days](local-days.md)
- [Dashboard queries against PostgreSQL](review-queries.md)
- [Dashboards as their tools write them](dashboards.md)
- [A plant engineer's queries, and fleets of other shapes](plant-queries.md)
- [Single readings, four at a time](raw-readings.md)
- [A shorter path for local reads](local-reads.md)
- [Short ways for small queries](small-queries.md)
- [Statements wait in line](statements-in-line.md)
- [Buckets when the clocks change](buckets.md)
- [Changing what a function returns](revised-functions.md)
- [Constraints and indexes](constraints-and-indexes.md)
- [Feeds of changes, and alarms](changes.md)
- [OEE that lasts](oee-that-lasts.md)
- [Times and rows from the replicas](explain-analyze.md)

## Input

- [Reading clients once a beat](intake.md)
- [Line protocol: extra tags, line numbers and wrong units](line-protocol.md)
- [Writes that keep everything: times, statuses, odd bytes and refused lines](writes-that-keep-everything.md)
- [A window for overlapping writes](reorder-window.md)
- [Where a flood's time goes, and why moving rejected readings is slow](ingest-profile.md)
- [The cost of a write](write-cost.md)
- [What a reading costs, from the client's bytes to a segment](reading-cost.md)
- [Importing at five million readings a second](import.md)
- [An importer that does not guess](import-doubt.md)
- [An import is one table, and its headings say what it holds](import-one-table.md)
- [One vocabulary for files and messages](one-vocabulary.md)
- [Deadlines for writes that are sent again](resending.md)
- [A subscriber that acknowledges after the save](mqtt.md)
- [A consumer that commits after the save](kafka.md)
- [What a connector does with a message that it cannot read](unreadable-messages.md)
- [Parquet, in as CSV and out through COPY](parquet.md)
- [Holding backlogs at the door](doors.md)
- [What made `untidy` slow](bursts.md)
- [Telegraf, run for real](telegraf.md)

## Checking

- [Checking every answer at 20,000 queries a second](answer-checker.md)
- [The generator's pool through a loss and a return, and its cost](the-generators-pool.md)
- [Comparing answers with PostgreSQL's](differential-test.md)
- [A short tier of tests, and the race detector](test-tiers.md), and [a shorter CI](shorter-ci.md)
- [Tests that pass on a busy machine](steady-tests.md)
- [Repeating the tests of 0.7.0](steady-tests-0.7.0.md)
- [One harness](one-harness.md)
- [The seeded simulation](simulation.md)
- [An independent check of the promises](independent-check.md), [that of 0.5.0](independent-check-0.5.0.md), and [one with power cuts, buckets and floods](independent-check-power-and-floods.md)
- [Keeping history on its range's voters](history-on-voters.md)
- The bugs by layer: [those of 0.6.0](bugs/README.md), [earlier ones](bugs/earlier.md), and [what the fixes cost](cost-of-the-fixes.md)
- [Known bugs, and the test for each](known-bugs.md)
- [The independent check of 0.6.0](independent-check-0.6.0.md)
- [A check of MQTT and upgrades](independent-check-mqtt-and-upgrades.md), and [two fixes that 0.5.0 left unmerged](unmerged-fixes.md)
- [Fault tests that were changed](changed-tests.md)
- [Faults under full load, and one slow run that is not explained](faults-under-the-rule.md)
- [Reading the code against what it relies on](library-review.md)
- [Other systems' tests as a source of wrong answers](peer-queries.md)
- [Trying what a newcomer meets](review-newcomer.md)
- [Trying access and upgrades as a newcomer](review-access.md)
- [Trying storage as a newcomer](review-storage.md)
- [Trying the features where they meet](where-features-meet.md)
- [Snapshots and definitions, as a client sees them](review-snapshots.md)
- [Roll-ups, backups and the bucket, tried together](review-history.md)
- [The check of the promises after the first fixes of 0.7.0](independent-check-0.7.0.md)
