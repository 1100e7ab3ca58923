# Reading the code against what it relies on

The code was read against the source of its libraries and against the six snapshot rules, by someone who had not
written it. Where reading raised a doubt, a test or a real cluster settled it. "Read" below means that nothing was run.

## What was wrong

| Mismatch | How it showed | Fix and test |
| --- | --- | --- |
| Pebble takes damage in its manifest for a torn tail, and opens the newest log on top of older tables | With one flipped byte, a store gave 7,803 of 12,000 readings and no error. Other bytes gave an error that is not marked as corruption, and the node stayed down | Commits are chained, and a gap or a missing table is damage. `storage` `TestDamagedManifestNeverLosesReadingsSilently` flips every byte |
| A Raft follower forwards `TransferLeader`, and a leader drops proposals until a transfer ends or its election timer fires. Ours never fires | `torture` on two cores: a range with a healthy majority refused everything for 85 s, until a restart. Its logs ended in mid-term. The cause was worked out from them, and a test that forwards a transfer gives the same state | Forwarded transfers are ignored. `replica` `TestAForwardedTransferDoesNotBlockTheLeader` |
| Retention deleted by the newest cutoff, while older snapshots were still promised | On a cluster: `REPEATABLE READ` counted 600 readings, another session set a retention, and 7 s later it counted 60, with no error | Deleting uses a cutoff that is over 30 s old. `node` `TestExpiryWaitsForEarlierSnapshots` |
| A transaction's new row did not hide one that another stored under its key later | On a cluster: one `SELECT` gave two rows with one primary key | `sql` `TestTransactionNeverSeesAKeyTwice` |
| Line protocol was decoded against the node's own catalog when the clock did not answer | A cut-off node answered 400 for a new table, and Telegraf drops a batch on 400 | 503. `httpapi` `TestCutOffNodeDoesNotCallANewTableUnknown` |
| Pebble does not return errors from its log or manifest. It panics in `commitWrite` and `rotateWAL`, and calls `Fatalf` from its flush goroutine. We recovered from one of these paths | A test that fails each write in turn ended the process | A file system under Pebble takes the error, and freezes those files as a crash would. `storage` `TestDiskThatFillsAtAnyWriteLosesNoSave` |
| Pebble repeats a failed flush with no pause | Read | The same file system paces it |
| In PostgreSQL's protocol a portal ends with its transaction | An `INSERT` bound before `ROLLBACK` ran after it and committed. A suspended portal gave rows in a failed transaction | `pgwire` `TestExtendedProtocol` |
| A node has no time until it hears from the keepers | `SELECT now()` gave 1970 just after a start | It waits or refuses. `sql` `TestNodeThatHasNotHeardTheTime` |
| Twelve digits are not always Unix milliseconds | Read: the importer would put `202403131000` in 1976 | It is read as a date |
| Restore took `23505` as the sign of a repeated `COPY` | Read: a table with no primary key would get those rows twice | It counts each table's rows at the end, and fails if they differ. No test causes the repeat |
| `O_SYNC` and `fsync` do not make a file's name durable | Read: the keys' files, and a backup's own folder | Their folders are synced |

Catching Pebble's panics was the first idea for the full disk. It cannot work: some come from Pebble's own goroutines, and
the others leave its commit lock held. Ending the process would have been safe, but `shoal local` restarts nothing.

Checking the manifest's checksums ourselves cannot tell a flipped byte in its last record from a torn write, and
treating both as damage would rebuild nodes after an ordinary power cut. The chain looks at what was lost instead.

## What held

| Relied on | Checked |
| --- | --- |
| etcd raft 3.7, `AsyncStorageWrites` | Votes and acknowledgements, the leader's own included, wait for the sync. Only `MsgStorageAppendResp` and pre-votes go at once, which promises nothing. Term, vote, commit and entries share one record. `Advance` is never called. Entries that Raft holds are never overwritten |
| Its membership rules | Changes take effect at apply, and a stale one is skipped. The commit index that covers one is logged before whatever follows it. Replica ids never return. Validation is off, and `canAdminister` takes its place. No lease or `ReadIndex` is used |
| Its snapshots | Raft never sees one. One is refused if it would drop acknowledged entries, and is confirmed only once durable |
| Pebble | One synced batch holds a range's rows, record and checkpoint number, after the file and its folder are synced. Unsynced blocks precede it in the same log. Overlays are taken before iterators are opened. Every loop checks the iterator's error before seeking again. Range deletes follow the revoking of views. Snapshots and ingestion are not used |
| `fsync` and `rename` | Small files go draft, sync, rename, sync the folder. A failed sync is never tried again. If Linux drops the pages of one, the next start after a reboot finds a gap in the log and rebuilds from peers |
| `crypto/tls` | `InsecureSkipVerify` and `RequireAnyClientCert` are paired with `VerifyConnection`, which checks the chain and its usage on both sides. Tickets are off. Bytes sent before an SQL connection's handshake are dropped |
| PostgreSQL's protocol | 46 raw exchanges were sent to PostgreSQL 15 and to Shoal. 25 got the same messages. The rest are above and below |
| Line protocol | NUL, invalid UTF-8, tabs, escapes, CRLF, comments, a newline in a string, negative times and the largest integers |
| The clock | A round serves only reads that came before it was sent, at relays too. No answer exceeds the durable ceiling. A seal is reported once it is durable |
| Commit wait | Duplicates, rejected readings, conflicts and unique violations all wait for the highest stamp that they met |
| `58000` on a write | It is given only if no command is unanswered or in doubt, or the intents can no longer commit |
| Intents and request ids | A late copy of `Prepare` is stamped at or above the decision, and is dropped. A record outlives its deadline and all its intents |
| The optimizer's rewrites | About 25,000 generated queries aimed at them (summaries, top-N, outer joins, zones across a change of time) gave PostgreSQL 15's answers, on three nodes with cuts. About 2,000 ran in transactions with unsaved rows |
| The simulation can fail | It caught each of the 11 safeguards that `remove-safeguards` takes out |
| The race detector | All tests, and two runs of `shoal torture --scenario random`: no race, and no lost or wrong data. That slower build, on a crowded machine, missed two limits; see the end |

## Differences from PostgreSQL that stay

- Some errors come at `Execute` and not at `Bind`, or after the row description.
- A portal that ends exactly at its row limit completes without suspending, and its tag counts the rows of all its fetches.
- A portal survives `ROLLBACK TO SAVEPOINT`. `FETCH` does not take a portal's name, nor `Execute` a cursor's.
- An empty statement's portal runs only once. A `Describe` of an unknown kind describes a statement.
- The function call message ends the connection.

## Other systems' bugs

Each of these was reported against another store. Tests are in `internal/replica` unless a package is named.

| Bug | Here |
| --- | --- |
| A retry after a split misses a piece, or a batch goes by its first key (YugabyteDB 13688, 12648) | `router` `TestTilingCountsEveryKeyOnce`; `sim` `TestSeeds`; `storage` `TestCommandsOutsideTheSpanChangeNothing` |
| Counts are off at a cut (YugabyteDB 32676, 6285) | `sql/difftest` asks the same queries with and without cuts |
| Paging, clock jumps or a proxy give stale reads (YugabyteDB 1281, 975, 16034) | `sim` `TestSeeds` pages through relays under bad timers; `node` `TestSteppedWallClockChangesNothing` |
| A frozen range goes on serving or closing (TiKV 8034; CockroachDB 50265) | `TestAFrozenRangeNeitherWritesNorClosesUntilTheAbort` |
| A read is served across a split (TiKV 1682, 14699) | `TestReadersRaceSplitsAndMerges`; `storage` `TestOldAndRetiredRangesRefuseViews` |
| A merge both commits and aborts; a crash in mid-split; a group stays joint (TiKV 15625; CockroachDB 20629; etcd 12136) | `TestEveryChangeSurvivesAFaultAtEveryStep` |
| A piece inherits the wrong closed stamp (CockroachDB 44878) | `TestPiecesOfASplitInheritWhatWasClosed` |
| A merge forgets the right side's stamps (CockroachDB 60929, 83345) | `TestAMergedRangeKeepsThePromisesOfItsRightSide`, `TestAMergedRangeKeepsTheHigherLastAndOldest` |
| Expiry races a split (CockroachDB 162085) | `storage` `TestExpiryFreesTheDiskAcrossASplit` |
| A split overwrites a piece's vote (CockroachDB 16749) | A piece cannot vote before it exists, and a replayed split keeps its log. The crashes at every step cover it; no test aims at it alone |
| Leadership goes to a replica that waits for a snapshot (CockroachDB 68539) | `TestANewReplicaServesBeforeItHasHistoryAndVotesAfter` |
| The timestamp service goes back, or stays on a slow disk (PD 4884, 8852) | `clock` `TestReadsNeverGoBack`, `TestSlowDiskDoesNotStallTheClock`; `TestLeadershipLeavesASlowNode` |
| Two leases overlap; a `ReadIndex` context is reused (CockroachDB 131639; etcd 20418) | Neither is used |

## All tests on two cores

`go test ./...` ran four times on a fresh clone, pinned to two cores of a crowded machine, in 5 to 8 minutes.
Each run had one fault. Two were the `now()` of 1970 and the forwarded transfer. In the other two, a test cluster's port
was taken between its check and its use, so clusters now claim their ports.

## Tests that their authors changed

| Test | Against its earlier form |
| --- | --- |
| `clock` `TestRelaysBoundEveryNodesLoad` | Weaker: a relay may have 36 askers, not 16. Its shape became stable under churn, at that price |
| `clock` `TestOneLossChangesFewRelays` | It compares the two relays that have connections, and not the spare that was added later |
| `replica`'s tests of what a split inherits and of a frozen range | At least as strict |
| `replica` `TestAMergedRangeKeepsThePromisesOfItsRightSide` | Stricter on the closed stamp. Its check of the last stamp is in `TestAMergedRangeKeepsTheHigherLastAndOldest` |
| `sim`'s `LateRefusals` | A count is weaker than a check. The simulation does not enforce the 2 s in random seeds |

## Left open

- A snapshot older than 30 s may still be readable on a range that nobody writes to. It can then lack readings that
  have expired since. An error there would fail long backups, so the limit is stated instead.
- Retention hides a silent sensor's last blocks, and does not free them or its device.
- Applying the log waits once 256 MiB of history waits for the disk. That stalls the node's Raft groups, so others take
  over. It cannot deadlock, because the writer never waits for the applier (read).
- One 2 s stall at full scale is unexplained. Applying can wait in two other places: on Pebble, for a row that is not
  in memory, and on readers' pins at a split. Neither was shown to be the cause.
- A flipped byte in Pebble's `OPTIONS` file can keep a node from starting. The error is explicit, and emptying the
  node's folder heals it.
- Under the race detector, at least 13 refusals in the two runs came later than 2 s, the latest after 4.2 s. The router's
  patience was changed after each run.
- A node that has just started knows the time only to half its quickest round trip so far. Under the race detector
  `now()` was once 130 ms ahead, where `shoal torture` allows 100.
- With four runnable threads for each core, `acceptance` `TestAcrossCuts/transfers` once got `58000` from a cluster with
  no fault. Its totals were right. Whether the machine stalled or the router gave up early is not known.
