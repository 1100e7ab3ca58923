# The independent check for release 0.5.0

A tester who wrote none of the store recorded clients' requests under faults, with [the checker](../checker/README.md), on eight cores and a real disk.
`b7ec44c3` is release 0.4.0. The later commits have only some of the fixes for 0.5.0, so the check must be repeated after the last.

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

Power cuts, buckets, upgrades, hubs and starved nodes were not checked.
