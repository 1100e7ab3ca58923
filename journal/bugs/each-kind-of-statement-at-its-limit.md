# Each kind of statement at its limit

**Found by** a model that ran every kind of statement on three nodes of 512 MiB with disks of 2 GB. The tables had 12,000 rows of 32 KB, 600,000 short rows,
ten million numbers, or 4,000 texts of 32 KB. The machine was shared, so the times are rough.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| The largest transaction that a node took brought it to 534 to 666 MiB | A change was charged for itself. The commit's sorted copy, its index and the replica's intents took up to three times as much | Each row reserves 500 bytes for those, an upsert's more, and a reading 150. The first 32 MiB are free. The largest of nine kinds then peaked at 405 to 478 MiB | `TestALargeTransactionReservesWhatItsCommitWillCopy` |
| A cascade over wide rows reached 552 MiB before it was refused, and grew with the table | Children were charged only once all had been read. The holders of an upsert's unique values were never charged | Both are charged as they are read | `TestLargeRowsThatAConstraintFindsAreCountedAsTheyAreRead` |
| A sensor's texts of 60 KB could not be read: "one device gives this query more than 56 MiB". Shorter ones held 94 MiB for a result that streams | A batch had 1,024 texts whatever their length, and nothing paid for them | Texts are decoded 64 at a time and charged, and a batch ends at 1 MiB | `TestLongTextsAreReadAFewAtATime` |
| An `INSERT` of 12,000 keys into a table with a constraint had not ended after 60 s | Each device was searched for every device's keys: 1.2 million seeks | A lookup's runs are cut between devices, and storage skips the keys before a device's next row | `TestALookupOfManyDevicesKeysSeeksLittleMoreThanItsRows`, `TestManyRangesCostNoMoreSeeksThanADeviceHasRows` |
| `CREATE INDEX` on 380 MB failed with `53100` beside 950 MB of free disk | Its own commits of the last ten seconds had used up the disks' loans | It waits for those, and for memory, as it does for rivals | `TestBuildingAnIndexWaitsForTheRoomThatItsEarlierRowsHaveTaken` |
| Long texts could not be exported as Parquet | A row group of 32 MiB was charged four times that | A group ends once it is charged 32 MiB | `TestAnExportOfLongTextsFitsInTheSmallestNode` |
| A lone `DELETE` of 4,000 long rejected texts ended after 45 s with "other transactions kept changing the same rows" | It had outlasted its 30 s | It gets `53000`, which says so | `TestACommitThatOutlastsItsLifetimeBlamesNoRival` |
| "This needs over 11 MiB, which is all that one request can have" | The message had the size of the last reservation only | It names the limit | None |

**What held.** Exports, feeds, cursors, each `ALTER`, backfills, backups, restores, splits, merges, the repair of an emptied node and freezing kept to the budget, as did 30 sessions at once of 16 queries over long rows and texts.
Three disks of 700 MB were filled with numbers, and again with texts, beside a feed, a roll-up and a refreshed view. They could be read after each kind of work and after a restart of all nodes, and gave room back under a short retention.

**The unreadable message.** Keeping 87 MB of rejected texts allocates 3.8 GB, as was reported of 65 MiB. That is garbage: the node stayed at 444 of 512 MiB through three such messages, at 4 to 7 s of CPU each.
A rejected text is in its row's key too, and no one of the 20 places that copy it has over 13%. No decoding between nodes is among them, and nothing was changed.

**The test that stays.** `internal/tests/limits` has the list of kinds, and runs it on nodes of 256 MiB over four shapes of table, and on a full disk. It fails if the code gains a statement, a clause of `ALTER TABLE` or a job that the list lacks.
It starts the jobs that wait for 30 s or more, but does not wait for them to end. A node fails it at one and a half times its budget, since the collector's limit is soft.

**Seen, and left open.** None loses anything, and no fix was tried.

| Symptom | Test |
| --- | --- |
| A lone statement that can never fit gets `53000`, if the last reservation is one of its scans' | `TestALoneQueryThatCanNeverFitIsNotToldToTryAgain` is expected to fail |
| A backward scan starts again for each page: 700 MB took 25 s, and 3 s forward | `TestABackwardScanOfManyPagesReadsEachRowOnce` is expected to fail |
| A commit of 200,000 rows or more, or a refresh beside such commits, sometimes got "answering too slowly" on a sound node, mostly on crowded cores. A build that printed the stack did not meet it | None |
| A load of 32 MB of texts for each of ten devices got `40003` beside 1.1 GB of free disk, since its devices of the last ten seconds each count sevenfold | None |

**Wrong guess.** Ten times the usual size seemed the hard case. But such a statement is refused early. The one that passes a node's memory is the largest that is
still taken, which the runs found by shrinking a statement until it was.

**Options that lost.** A higher charge for each row would have halved the documented 512 MiB of a transaction on every node, and made small transactions wait their turn sooner.
One factor for all would have cost wide rows, whose texts no step copies. Twice the charge past 64 MiB was tried first, and left a deletion at 631 MiB and an upsert at 666.

**Cost.** A node of 512 MiB now deletes between 307,000 and 361,000 short rows at once, where it took 500,000 and passed its memory. A node of 1 GiB refuses an `UPDATE` of 400,000 rows, which 0.6.0 took. Two million deleted rows need a node of about 3 GiB. Parquet files of long texts have up to four times as many row groups.
Scans of two million short texts took 59 and 66 ms of CPU for a filter, against 59 twice, and 17 and 16 for a grouping, against 16 and 14, on busy cores.
