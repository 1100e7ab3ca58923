# Repairing, evening out and giving up segments

> **Partly replaced.** Bins, and evening them out, are gone. Since 0.5.0 each file lies [on its range's voters](history-on-voters.md).

[segments.md](segments.md) has the census and the bins. This is what an operator needed of them.

## Where files go

A sealer took the bin that shares most nodes with its voters. Ranges tend to share their voters, so nearly all history would have gone to a few bins, which could then be neither moved nor repaired by more than one node.
Now only files of the last four hours stay near. The others go to any bin, at the cost of remote reads.

New nodes got only new bins. Now each census moves bins from fuller disks to emptier ones, by share of capacity, when the target ends up a tenth emptier than the source was.
Three real nodes with 1.2 GB each, grown to six, had 563 to 641 MiB each within 80 s of hurried censuses. The balancer needed no change, as a range's bytes no longer include its history; only a node's fill had to leave segments out.

## A full disk

| Case | Now |
| --- | --- |
| A repair would fill a disk | The census orders no copy past a tenth of it or 2 GiB, and moves the bin. A drain that cannot end is called off |
| A draft meets a full disk | It gets none of the reserve |
| All disks are full, and a `DELETE` should make room | Full nodes take files if too few others can. Writes have stopped by then, so a new file only replaces a larger one |
| Unnamed files wait an hour | Not on a full disk, nor for seven minutes after a table is dropped or expires. An import left six times its size that way, so they also go once they are an eighth of a node's files, while all nodes are up. 217 MiB of imported history then took 218 after 160 s, where it stayed at 684 |
| A node has stopped for want of room, so no census asks it | It asks for one, and deletes what that finds to be of no use |

`TestANodeThatItsOwnDataHasFilled...` had failed in one run of three. It passed 74 runs of both its cases, 56 of them crowded on one core. The failures were most likely from before `416552ec`, which mended the test's own disk.

## Recovery

| Option | Verdict |
| --- | --- |
| A flag in the catalog stops deletions, and a special census sorts the files out | One more state that an interrupted recovery leaves behind |
| **Before a revival, nodes give a second name to the files of its span that the survivor does not know** | Chosen. The span is silent until then, so nothing has been deleted, and a hard link costs nothing if the file is named after all |

After the last revival, ranges give up the files that have a frame which no survivor can read. Names are read before copies, and copies twice, so that a file which is being sealed or moved is not taken for lost.
Nothing reads `segments/aside` yet.

## The census at 13 months

A fleet's 320 lines have a file a day and some 20 more: 134,000 after 13 months. A range has at most eight such lines, so its snapshot names 3,400 files, whatever the cluster's size.

| `BenchmarkCensus`, at the meta leader, on a busy host | One fleet | Ten |
| --- | --- | --- |
| Reports in gob, a record with pointers for each file, and all of them sorted | 0.54 s, 172 MB | 10.3 s, 1,741 MB |
| Flat lists, filled as reports come. Only files that are not at rest are sorted | 0.14 s, 38 MB | 2.2 s, 293 MB |

That is under 1% of a core at one census in five minutes. A digest for each bin would not have helped, as every bin has new files. One for each day of deadlines would, but not after a failure, when censuses are most frequent.

Three real nodes each held all 134,400 files, which were tiny and in memory. They were ready 4.4 s after a start. A backup's manifest had 6 MB, and `shoal backup list` took 0.25 s for each. `shoal status` took 1.4 s, and 0.45 once it asked only for the weak segments.
Ten fleets were not run on real nodes. Their manifest would have 60 MB.

## Backups, drains and readiness

The independent check's run with seals every 2 s had failed in four ways.

| Symptom | Cause | Now |
| --- | --- | --- |
| A drain waited for any backup's lease | A spared file was neither moved nor deleted | It moves like a named one |
| 66,000 files on a node | Each new lease also spared all that was unnamed before it, and killed backups' leases overlapped | A lease spares only what was still named when it began |
| An emptied node was not ready | It waited for retired files too | Only live files count as short of copies |
| Backups failed | They gave up when their one node refused a connection. And exports read many small remote files, with a request for each table and chunk | They wait for it. Pieces of small files are kept, and chunks are read ahead |

With only the first three and the wait mended, three of four backups still ran out of time, and two reads took over 45 s. With the reads mended too, the same seed passed, and restored three backups. A fourth failed, as its one node was down when it began.

## How fast a repair is

`scripts/bench-repair` has 12 nodes in three zones on one machine, so three nodes fetch. At the default `shoal.repair_rate` their limit is 768 MiB/s, and the target was 480. Each row is one run.

| Load and machine | Three voters again | History to repair | From the drain to the last copy | Query p99 in the repair's worst second |
| --- | --- | --- | --- | --- |
| Half of `veltra`, 16 cores, files in memory | 27.8 s | 967 MiB | 2.6 s, which is 372 MiB/s | 15 ms |
| The same, with tests on the host's other cores | 27.1 s | 1,081 MiB | 2.9 s; 438 MiB/s after the first file | 38 ms |
| The first, while merges ran | 25.8 s | 270 MiB | 2.0 s | 11 ms |
| All of `veltra`, 32 cores, a disk, while merges ran | 27.1 s | Not known | 2.3 s | 15 ms |

Two more runs of the last kind were cut off by their time limit. I guessed that 1.5 s passed before anything was copied, but the second row shows under 0.5 s. So the target is missed. The copying has not been profiled: each node fetches four files at once, and waits for each MiB before it asks for the next.

**The script first reported 599 and 893 MiB/s, and both were wrong.** It counted the node's files when it was killed, and merges had replaced most of them before the repair began. The second figure was above the limit, which gave that away.

Each fetch now reads two MiB ahead. With 10 GiB of history in day files, all of `veltra`, 32 cores and one disk, three runs gave 466, 501 and 424 MiB/s, with a p99 of 39, 13 and 17 ms. So one of three met both targets. The old fetch was not run on this data.
Copying takes 3.5 core-seconds a GiB, over 40% of it in the kernel. With no load, three nodes on a busy host repaired about 0.75 GiB in 1.1 s. So under load the rest is probably waiting for turns and for the shared disk, which I did not show.

**That guess was wrong.** Timing each fetch showed every node at its limit of 256 MiB/s, but the three took 25, 26 and 60 files. Bins went to whoever had fewest, and their sizes and counts differ once they have been evened out.
They now go largest first, each to the node that has taken the fewest bytes, and no other bin moves in that census. Both ends also reuse their buffers, where each had allocated all that it copied.

| Half of `veltra`, 16 cores, 6 GiB in memory, one run each | Files for each node | MiB/s | p99 in the worst second |
| --- | --- | --- | --- |
| Before | 25, 26, 60 | 437 | 49 |
| Both changes | 34, 35, 33 | 695 | 21 |

The shares alone explain the rate. The buffers were not timed apart, and one pair of runs does not show that they lowered the p99.

With all of `veltra`, 32 cores, one disk and 10 GiB, three runs at `02fbb176` gave 785, 694 and 755 MiB/s, with a p99 of 19, 28 and 15 ms. The second had the most starved host, and 20 ms while calm.
That rate counts from the first finished file, when others are nearly done, and so can pass the limit. From the drain to the last copy it was 683, 658 and 678.

## The rules in detail, as of 0.6.0

### Damage

Pebble checksums its blocks and its log. Files in `recent/` and snapshots have
a CRC-32C for each megabyte, and segments one for each 4 KiB. Damage to Pebble's manifest can look like an older
state, so commits are numbered, and a gap is found at start. Besides the checks on every read, a
background scrub reads all of Pebble's data at about 3 MiB a second and segments at 16, and rests an hour between passes. It begins within a minute of a start, at a random place. It reads `recent/` every hour.

**Damage** is a failed checksum, a missing file, or a read that the disk refuses again and again while it reads new files back. A disk that fails those too, or is read-only, counts as absent: reads fail, and a node that cannot go on waits for it. Nothing damaged is served. Data or a command that
only makes no sense is not damage: it is the same on every replica, so it fails its request with `XX000`, and nothing else.

| Damage to | Costs |
| --- | --- |
| A file in `recent/`, while the node runs | A save of that range, from memory |
| The same, found at a start | That replica. It keeps its files until a peer's snapshot replaces it |
| Rows in Pebble | A rescue, and the replicas that have rows in the damaged block, or in the table if its index is damaged. [Device indexes](../docs/internals/formats/storage.md#device-indexes) say which those may be |
| A segment | That copy, which is fetched again. Copies that are all damaged, in different places, mend each other |
| History that is still in Pebble | A rescue, and a [hole](../docs/operate/upgrading.md#stopping-all-nodes) in each replica that may have had some of it |
| Pebble's log or manifest | A rescue of what the tables hold. Replicas that had saved since are rebuilt |
| The ranges' records in Pebble | A rescue from their spares. Records, rows, blocks and spares never share a table that this release wrote |
| Both the records and their spares | All the node's replicas. `data/` is set aside whole |
