# The slow rows of history and views

These were known issues of 0.6.0 and of the first fixes. All was measured on four cores of a shared machine.

## A year by a time zone's days: fixed

One line of 1,500 devices had 13 months on a node of 1 GiB. Each first query followed a restart, with the files evicted. The CPU is that of a first and a second query, without the stocking of huge pages.

| Program | First query, ms | Core-seconds |
| --- | --- | --- |
| 0.4.0 (`a70e0b5f`), on its own files | 723, 610, 695 | 3.7 |
| Before | 1,784, 1,193, and then in turn with the next 991, 1,409 | 6.4, with that stocking |
| Now | 850, 1,238, 801 | 3.9 |

**Cause.** A run's hours had become a table each. All were decoded into fresh rows, 1.7 GB for this query, and then merged device by device across the tables.

**Fix.** Each is decoded into the same memory, and merged at once. The order of each device's merges is the same, so the sums are too. The test is `TestLocalDaysAllocateNoRowForAnHour`.
The fourfold of the known issue was mostly its other machine: here it was about twofold. The rest of the gap was not traced.

## The repair of 16 GiB: it does not stall

Nine nodes had 1,009 MiB in one range and a `shoal.repair_rate` of 16 MiB, so one copy takes as long as 16 GiB do by default. The rate gives 20 s and 63.

| A voter of that range was killed | Three voters after |
| --- | --- |
| While the balancer moved that voter | 22 s |
| With no move under way, and the cores filled by a load | 78 s |

`scripts/bench-repair`, with 12 nodes at that size and rate, ended after 23 s. The runs of 0.6.0 had been stopped at 100 s, and a repair then [waited for a move](a-repair-waited-for-a-move.md), which doubled its time. 16 GiB itself did not fit the disk.

## Twenty large views: together is no slower

Twelve views of 100,000 rows were filled on a node of 1 GiB, once together and once in turn.

| Views filled | 1 | 2 | 4 | 8 | 12 |
| --- | --- | --- | --- | --- | --- |
| Together, s | 1.5 | 3.1 | 11.0 | 34.6 | 66.8 |
| In turn, s | 1.8 | 3.4 | 18.7 | 43.1 | 64.8 |

The known issue had multiplied the first view's time. But that ends before its intents are resolved, its rows pruned and its tables compacted, and the later views pay for that.

| Tried | Twelve views |
| --- | --- |
| Seeking by blocks in place of filters, after a command's first 32 keys | No gain: nine took 44 s either way. Resolving alternates between a table and its feed, so the keys do not rise |
| 160 MiB more for Pebble's cache | 45 s. Pebble takes its memory tables and large batches out of that cache, so filters are read again and again. Not kept, since a small node has no such room |
| **The cache has 64 MiB from about 850 MiB of memory on**, where that took 2.1 GiB. It lies outside the heap, where such a node has room | Kept. The case's twenty views took 111 and 100 s before, and 78 s twice with about that cache. Its limit is 120 s or more. The test is `TestTheCacheOfAGibibyteNodeHasRoomBesideAllItsMemoryTables` |

## `REFRESH` waits for two refreshes: the least that it can

It must show a snapshot that was taken during the call, so one that is under way does not count. Two commits of one view cannot both succeed. So it either waits for that one and then one more, as PostgreSQL does,
or aborts it, and repeated calls then starve the view. The manual now states the rule.

## Left open

| Issue | Why |
| --- | --- |
| Lost history holds up a roll-up | [Its note](lost-history-holds-up-a-rollup.md) still holds: going on needs a frozen and a freed time for each range |
| A granted view reads no summaries | A rounding of constants could be proved not to fail, but a dashboard's `now() - interval` cannot, and an error would tell whether a hidden row matches. Only reasoned |
| A view of sums is held whole | [Two attempts](view-used-twice-held-the-whole-table.md) have failed, and no third was made |
| A test's wait for an archive never ended | Seven tests of buckets passed seven times each on crowded cores, and reading the archiver showed no wait without an end. The cause is still unknown |
| A query with no window over idle sensors | It reads one stored row for each, which is the price of their leaving memory. `TestAReadOfAllTimeLoadsIdleSensorsOnce` is expected to fail |
| `53000` for many queries of cold history | [The cores are full](../tight-cores.md), so only a benchmark shows it. It was not run again |
