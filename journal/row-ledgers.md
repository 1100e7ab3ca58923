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
