# The independent check for release 0.5.0

A tester who wrote none of the store recorded clients' requests under faults, with [the checker](../docs/internals/harness.md), on eight cores and a real disk.
`b7ec44c3` is release 0.4.0. The later commits of the first table have only some of the fixes for 0.5.0, so another such tester [repeated the check](#the-check-after-the-fixes).

## Every run that was begun

"The new loads" are `undo,rollups,renames,copies,instants,ingest,cancels`. A run has five nodes and `-duration 4m` unless it says otherwise.

| Commit | Seed | Faults | Loads | Result |
| --- | --- | --- | --- | --- |
| `b7ec44c3` | 9101 | Those of `machines` | Those of `machines` | **Failed**: five young snapshots got `72000` after reboots, which was a known bug |
| `b7ec44c3` | 9102 | `all` | Those of `later` | Passed |
| `b7ec44c3` | 9103 | `reshape`, four nodes, 20 s | The new loads | **Failed** by the checker's mistake: the role `ingest` is meant to add rejected readings too. That statement left the forbidden ones |
| `b7ec44c3` | 9104 | `byhand,nocopy,wallclock,kill,pause` | The new loads, `sealed` | **Inconclusive**, with no violation: `nocopy` looked for the wrong file name |
| `b7ec44c3` | 9105 | `all` | The new loads, `backup` | Passed |
| `b7ec44c3` | 9106 | `all`, with `SHOAL_DEAD_AFTER=2s` | Those of `first` | **Failed**: one post of old readings got 503 after 2.5 s, from a node whose network was delayed by 640 ms. Builds and other clusters shared the cores. The cause was not found |
| `662b9d95` | 9107 | `byhand,nocopy,kill` | The new loads, `sealed` | Passed. All 20 probes of history with no sound copy got `58000` |
| `662b9d95` | 9108 | `all` | The new loads, `late,frozen,sealed,locks,fixes,plants,backup` | Passed |
| `b7ec44c3`, broken on purpose | 9109 | `reshape`, four nodes, 25 s | `undo,rollups,renames,copies,ingest` | Failed in all five loads, as it should |
| `b7ec44c3` | 9110 | `reshape,slownet`, 70 s | `history` | Passed, so the late refusal did not repeat. No delay of 640 ms was drawn |
| `889062b8` | 9111 | `kill,pause,killall,wipe,churn,storm,partition,wallclock,majority`, 150 s | The new loads, `late,locks,fixes,tickets,catalog,bank,backup` | Passed |

## What is newly checked

| Promise | By | Shown to fail by |
| --- | --- | --- |
| A shorter retention hides readings at once, and a longer one brings them back | `undo` | Hand-made answers, and a build with no time to undo |
| Roll-ups refuse a `DELETE` of expired readings, and follow `TRUNCATE`, `RENAME` and `DROP` | `rollups` | Hand-made answers, and a build without that refusal |
| Companions, views and roll-ups follow a `RENAME` at one moment | `renames` | Hand-made answers, and a build that leaves companions behind |
| `CREATE TABLE AS` is one transaction | `copies` | Hand-made answers, and a build that commits the table first |
| The role `ingest` only adds readings and sees definitions | `ingest` | Hand-made answers, and a build that lets it write small tables |
| `now()` is fixed for a transaction, and within 100 ms | `instants` | Hand-made answers |
| A statement ends when it is canceled, times out or loses its client | `cancels` | Hand-made answers |
| Splits, moves and merges return when they are complete | `byhand` | Hand-made answers |
| With no sound copy, history is refused and all else goes on | `nocopy` | Not shown |

## Finds

These came from reading the code behind those promises, and then showed on real nodes with no fault.

- A roll-up that is made in a transaction, while another session swaps its table by `RENAME`, reads the new table and freezes the old one. It loses its buckets when the new one frees readings.
- A view that is made while another transaction swaps its source view by `RENAME` reads the new source.
- A `DELETE` gets no `55000` while a roll-up's own retention hides the buckets, which later show the deleted device.
- A `regclass` literal in a view does not follow a `RENAME`.

One more trial, at `662b9d95`, found nothing. It ran about 2,300 statements of 17 kinds under timeouts of 1 to 128 ms, and none changed anything after an error other than `40003`.

Those runs did not check power cuts, buckets, upgrades, hubs or starved nodes.

## The check after the fixes

These are all the runs that were begun. A name is that of a standard run. `e49d7dc0` and `9ee50127` differ only in documents, and the two commits before them lack some fixes. `2b472c7e` adds one to restores.

| Commit | Seed | Run | Result |
| --- | --- | --- | --- |
| `7a77e3e7` | 9201 | `starved` | Passed |
| `6ab30d92` | 9202 | `hubs` | Passed |
| `e49d7dc0` | 9203 | `bench` | Passed |
| `e49d7dc0` | 9204 | `-duration 5m -qps 60 -faults wipe,olddisk,drain,amnesia,churn,storm,rolling,kill -work sealed,late,frozen,locks,fixes,increments`, for the new placement of history | Passed |
| `e49d7dc0` | 9205 | `shoal torture`: `kill-all`, `lost-majority`, `old-disk`, `empty-disk` | Passed |
| `e49d7dc0` | 9206 | `first` | Passed |
| `9ee50127` | 9207 | `later` | **Inconclusive**, with no violation. Its one `cutmajority` did not count, because the balancer moved a voter of the range just as the cut began |
| `9ee50127` | 9208 | `machines` | **Failed**: eight young snapshots got `72000` after two or more nodes rebooted. That is the known bug of run 9101, which is still open. There was no other violation |
| `9ee50127` | 9209 | `tables` | Passed |
| `9ee50127` | 9210 | `byhand` | Passed |
| `9ee50127` | 9211 | The loads of `later` with `-duration 70s -qps 200 -faults cutmajority,cutmajority,reshape`, for the fault that did not count | **Failed** with one `answered`, most likely by the checker's mistake: see below |
| `9ee50127` | 9212 | `shoal torture`: `old-volume`, `catch-up`, `wall-clock` | Passed |
| `2b472c7e` | 9213 | As 9211, for 60 s, with the mended checker | Passed |

`tables` and `byhand` ran beside `first` and `later` on the same eight cores, and deadlines were judged in all four.

In run 9211 a listing counted as answered in 2.4 ms, about 0.2 s before a cut ended. The checker took a cursor's `DECLARE` for its answer, although that reads no range. On real nodes with no majority, of `9ee50127` and of 0.4.0 alike, `DECLARE` succeeds and `FETCH` gets `58000`. The record does not say that this listing used a cursor; only its speed suggests so. A cursor is now judged by when its last rows came, as a streamed listing is.

A post to a missing table now gets 503 on purpose. The checker took either that or the former 400, and from run 9202 on it takes only 503. So release 0.4.0 would now fail the load `renames`.

The runs `starved-hubs`, `naps` and `zombies` and the other eight scenarios of `shoal torture` were not made. Power cuts, buckets and upgrades were not checked.
