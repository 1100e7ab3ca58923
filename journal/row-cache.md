# Cached rows, valid by device

> **Partly replaced.** A [ledger](row-ledgers.md) of changes now patches the cache, which keeps only the columns that are read.

## The problem

`veltra` has two work orders a device. A real plant keeps its closed ones. With 40 a device and 1,000 changes a second,
the store collapsed: 71,000 queries failed on 16.7 cores, and 46% of the profile was rebuilding cached rows from Pebble.
The same rate of changes, and twenty times it, was harmless with two rows a device. So it was a cliff, not a slope.

A cached table covers 128 devices, and was right for one run of stamps. Three rules sent a reader back to the disk for all of it:

1. A table of over 4,096 rows was never patched, nor one with over eight changed devices. A write is invisible for one lead,
   so at a high rate that many are always pending.
2. A query of one device rebuilt its whole group, even if its own device had not changed.
3. A reader whose stamp was just below the table's could not use it at all. Under load stamps age in queues, so the
   rebuilding made its own cause.

## Options

| Option | Verdict |
| --- | --- |
| Raise the two bounds | Reasoned: leaves 2 and 3 |
| Keep the previous table too | Reasoned: helps a reader that is one change behind, and no other |
| Let only one reader rebuild at a time | Reasoned: divides the waste by the number of cores, and makes readers wait |
| **Keep the run of stamps for each device** | Built. It costs 2 KiB a table |

A reader now uses the cached rows of every device that is right at its stamp, and reads the others from the disk. Only a
reader of many devices at a newer stamp makes a new table, or every sixteenth reader of a few.

Six nodes on 18 cores of a shared machine, one run each, with two jumps:

```sh
shoal bench --scale 0.2 --query-rate 20000 --set work_orders.per_device=40 --set work_orders.changes_per_second=1000
```

| | Failed | p99 | Worst second | Cores |
| --- | --- | --- | --- | --- |
| Before | 71,012 | | | 16.7 |
| After | 0 | 13 ms | 104 ms, at a jump | 7.9 |

The worst second is when each new read replica first reads the line's 60,000 rows. What remains is the filter on `status`,
which still looks at every closed order.

## A table that a change overtook

A second cliff showed at `--scale 10` on 100 two-core machines, where the hot line gets 1,000 changes a second. After 30 s
the nodes' CPU rose from 65 cores to 99 within 15 s, and stayed there. Rebuilding tables was 55% of the profile, and copying
unchanged devices only 1%, so the kept tables were stale in nearly every device.

A new table was dropped if its group had changed since the reader's view was opened. A reader that waits in a lane is always
overtaken, so nothing was kept, and each reader had more to read than the last. Once that has happened, a group now lists its
next 256 changes, and marks them in a late table as if it had been kept in time (5efd5b0). Marking the changed devices as
never valid would need no list, but such a table would lose to the stale one that it should replace.

The cause was read from the profile and the code. The two-core run was not repeated.
