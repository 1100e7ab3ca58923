# Rows that follow their changes

## The problem

Two cliffs had one cause: the row cache kept every column of a group's table, valid until any of its rows changed, and a join's side lived and died with it.

- With ten million work orders on a node, the fixed 256 MiB held about a fifth of them. Each miss decoded eight columns to test one, and a sixth of the queries were answered.
- In `order-storm`, a change made the next reader open Pebble, copy the group's table, build each plan's side again and classify the group. That was 20% of the nodes' profile.
  A reader one change behind could use no side at all, so a queue made its own cause.

## Options

| Option | Verdict |
| --- | --- |
| Only a larger cache | Built first: a quarter of the budget. An earlier trial with 3 GiB was still behind for 25 s |
| The applier runs each side's plan for the changed device | Reasoned: puts SQL and its errors into applying, and pays for sides that nobody reads again. Readers at older stamps still need the old side |
| Keep encoded chains in memory, and decode at each read | Reasoned: right at every stamp with no bookkeeping, but 100 bytes a row, and a scan that is no join's side takes about ten times as long |
| Copy the table at each change, and keep earlier copies weakly | Reasoned: 35 KB of garbage for each change and replica |
| **List the changes, and give each cached thing one stamp** | Built |

A table or a side that was made at a closed stamp is right at another closed stamp, earlier or later, for each device with no listed change between them. So nothing is
invalidated, and a side needs no table. A change carries the row's chain and the columns that differ: a new `vendor` costs a join by `model` nothing.
A reader patches a stale device for itself, and makes a new table once such detours have cost as much.

Two rules came from thinking through intents. A table leaves out an intent that may later commit below its stamp, so the change counts as open up to the command that resolves it, and not
just up to its commit. And a table with an intent must not go into a ledger that began after that command.

Filtering during the decoding was not built. A join's side reads the key and the filtered column, and little else, so there is nearly nothing left to skip.
It would help `SELECT * ... WHERE status = 'open'` on cold rows.

## Figures

Three nodes and their load on four cores of a shared machine, three alternating runs. Both builds have the larger cache.

```sh
scripts/bench-local "--nodes 3" --workload order-storm --scale 0.1 --query-rate 4000 --duration 19s --warm-up 3s \
  --set 'writes.preload="3m"' --set work_orders.changes_per_second=4000
```

| | Cores | Query p99, worst 10 s | Changes' p99 |
| --- | --- | --- | --- |
| Before | 0.85 to 0.88 | 7.9 to 10.6 | 23 to 49 |
| After | 0.77 to 0.80 | 7.8 to 8.5 | 21 to 34 |
| `veltra`, after | 0.57 to 0.58 | 6.1 to 7.8 | 21 |

So the storm takes 1.36 times the cores of `veltra`, and the target of 1.25 is missed. At full size, six nodes and the load on 12 threads were overloaded in both builds:
34,000 to 59,000 of 400,000 queries failed before, on 9.8 cores, and 0, 0 and 10,000 after, on 8.4 to 9.0, with a p99 of seconds. Only the later build shared the machine with
other runs, among them `veltra` on 12 more threads, which took 6.7 to 7.4 cores and had a p99 of 37 to 1,600 ms itself.

`scripts/bench-orders --set fleet.plants=20 --query-rate 1500` has five million orders on each node. In one run on the four cores no query failed, and the seconds' p99 was 1,114, 1,171, 782, 138,
and then 6 to 11. Every node reads every line, and cheap queries wait for the connections that cold ones hold. The worst 20 devices took 21 to 39 ms, and counting the open orders 8 to 10.
A cold row costs 250 ns in `BenchmarkColdOrders`, of which Pebble takes over a quarter. Ten million were not run to the end.

Loading a group once for all who wait, and the quicker skipping of columns, were not timed by themselves.

## Wrong guesses

- I took rebuilding for most of the storm's cost. What is left is mostly the change itself: about 110 µs to apply on each replica and read replica, of which half is two seeks in Pebble,
  for the row and for the request's record, and a sixth is copying the tree of unsaved rows. A filter of a group's records in memory would spare one seek. It was not built.
- The fleet's worst 20 devices were thought to need their limit before the join. With the sides kept, the join is a small part: a device costs about 60 ns in all, over a third of it for its summary.
  The slow figure probably came from a thrashing row cache, so no rule was added.
- Skipping a text through a copy of the reader took a quarter of a cold read's time. Cutting the bytes directly takes a tenth or less.

## The rules in detail, as of 0.6.0

### Rows

A row is one Pebble key, whose value holds the versions that some snapshot may still need, and at
most one undecided change. Once the older versions pass a kilobyte they spill to a key of their own, so an update
never copies more than that of them. Changes stay in memory until the range's next save. Memory also lists the requests that have records, which spares a commit's first attempt a search of the disk.

A small command can make rows of thousands of times its size, and a committed one must be applied. So once a node's unsaved rows pass a tenth of its
memory, or 512 MiB, a range writes its own to disk **ahead** of its save, with undo records. A start puts back what those hold, and then replays the log.

Queries read rows from a cache, which has a **ledger** for each table and group. The applier hands the ledger each changed row, with its stamp and the columns that differ.
Readers add the columns that they ask for, and the sides of joins: filtered, counted and ready to be matched. A side is kept once two queries of one plan have asked with the same values.

Each of these has a stamp, and is right at any other for the devices that have not changed in between, or only in other columns. A reader patches the rest from the ledger's rows,
so a change costs one query one device's work. A ledger lists up to 256 changes, and older snapshots read the disk.

Columns are evicted before sides. Those that joins read are loaded in the background, for the devices that have sensors, into up to half of the cache.
A table that is too large for the cache is streamed from disk. A read by key searches the cache if that has its columns, and otherwise seeks on disk.

A table with a [feed](../docs/use/changes.md) has a **log**: hidden rows under the same devices, by stamp, with each row before and after. The applier writes it with the change, so it goes wherever its range does.
Readings are logged as compressed packs, from the command that tells the range to. Applying a deletion cannot read history, so the replica that works out its tombstones lists their readings in them, and a range that logs takes none without.
A group remembers which of its devices have logged lately, so a reader that is up to date visits only those. Each leader deletes expired entries by ordinary commits.
