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
| `fsync` and `rename` | Small files go draft, sync, rename, sync the folder. A failed sync is never tried again. Linux may mark the pages of one clean, so the next start [writes them again](bugs/failed-sync-then-a-power-cut.md) |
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

## All tests on two cores

`go test ./...` ran four times on a fresh clone, pinned to two cores of a crowded machine, in 5 to 8 minutes.
Each run had one fault. Two were the `now()` of 1970 and the forwarded transfer. In the other two, a test cluster's port
was taken between its check and its use, so clusters now claim their ports.

## The second reading

The 11,000 lines that followed a2d02d4 were read in the same way. [Known bugs](known-bugs.md) and
[changed tests](changed-tests.md) have their own pages. No wrong answer, loss, hang or race was found.

| Mismatch | How it showed | Fix and test |
| --- | --- | --- |
| Callers tell "not sent" from "outcome unknown" by two errors of the transport, and a detour kept neither | Above 128 nodes, an order to a leader that went away would end in `XX000`, with no retry and no `40003` | Two codes carry them back. `transport` `TestDetourSaysWhetherItsRequestMayHaveArrived` |
| Joining in a party dropped the refusal of a removed node's folder | It was given its old id | `node` `TestARemovedNodesFolderCannotJoinAgain` |

| Relied on | Checked |
| --- | --- |
| etcd raft 3.7: an acknowledgement below the real index | A leader takes it if it raises `Match`, or equals it while probing, and otherwise ignores it. A heartbeat carries no commit above `Match`, but its reply brings an append that does. A transfer needs `Match` at the last index, so none goes to such a voter |
| Pebble 2.1: `Compact`, bounds, seeks | `Compact` needs its start below its end, which holds when a partition goes whole. The seeks that skip old blocks stay within their bounds |
| `fdatasync` over zeros written ahead | It is what `SyncData` calls, and it covers the size. The file has no `O_APPEND`, so `pwrite` leaves its offset alone. The zeros are written, and not `fallocate`d, so no extent is left to convert. They end with the segment, and read as a torn tail. Pebble's in-memory file system copies at a sync and tears by 4 KiB block, so the tests of power cuts do see an overwrite that was lost |
| `epoll` | A one-shot socket reports nothing more, not even a hang-up, until it is armed again. So only a connection that waits can be in a batch, and its descriptor is still open. A poll with no timeout is not interrupted. `shutdown` wakes a wait in either direction |
| Go's poller | It is edge-triggered, and `RawConn.Read` clears its readiness once, before the first try. The watcher polls again after it arms the bell. Go removes a socket from its own set before closing it, so the duplicate is not watched twice |
| Go's weak pointers | One may point at a field, and lives as long as the whole group. Nothing that the budget holds leads back to it |
| `crypto/tls` over a batched socket | Text that TLS had buffered comes with no snapshot, and each read of the socket drops the one before. It sets no deadline, since it is never closed itself |
| PostgreSQL's protocol: pipelining | A query that arrives with a write must not use the snapshot that was fetched for both. It did not, but for readings no test said so. `pgwire` `TestAQuerySeesTheWriteThatWasSentAheadOfIt` fails if any of the three resets is removed |
| Line protocol | 1.7 million fuzzed bodies gave the library's readings, with the shared prefixes and the quick decimals |
| gRPC | It is not used |
| The new rewrites of aggregates | 2,500 generated queries aimed at them (NULL and NaN bounds, empty groups, filters, outer joins, labels of buckets) gave PostgreSQL's answers in every layout. Stored NaN and infinities were checked by hand |
| The row cache and digests | In a scratch build, half of the cached devices were made invalid at random, and every read built a digest. The comparisons with PostgreSQL and 1,500 random histories passed. `storage` `TestReadersRaceTheFreeingOfSensorsAndDevices` is new |
| The race detector | Storage, the log, the ports, the router, the balancer and the node, and `shoal torture` with `catch-up` and 80 s of `random`: no race, and every promise kept |

## Left open

- A snapshot older than 30 s may still be readable on a range that nobody writes to. It can then lack readings that
  have expired since. An error there would fail long backups, so the limit is stated instead.
- Applying the log waits once 256 MiB of history waits for the disk. That stalls the node's Raft groups, so others take
  over. It cannot deadlock, because the writer never waits for the applier (read).
- One 2 s stall at full scale is unexplained. Applying can wait in two other places: on Pebble, for a row that is not
  in memory, and on readers' pins at a split. Neither was shown to be the cause.
- A flipped byte in Pebble's `OPTIONS` file can keep a node from starting. The error is explicit, and emptying the
  node's folder heals it.
- A keeper that has only answered slowly is taken to agree with the best known one. If that one's clock is wrong by under two of
  those round trips, `now()` can follow it (read).
- The cache of archived blocks does not count the 1 KB that it adds to each column that it has served (read).
- With four runnable threads for each core, `acceptance` `TestAcrossCuts/transfers` once got `58000` from a cluster with
  no fault. Its totals were right. Whether the machine stalled or the router gave up early is not known.
