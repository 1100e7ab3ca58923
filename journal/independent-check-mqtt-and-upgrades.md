# The independent check with MQTT, upgrades and a cold bucket

A model that wrote none of the store made these runs with [the checker](../docs/internals/harness.md), on eight cores and a real disk, after [the earlier ones](independent-check-power-and-floods.md).
**None showed a lost write or a wrong answer of the unchanged program. One promise that had never been checked was broken.**

## Every run that was begun

The program is that of `57cdf3b4` unless a row says otherwise. A name stands for that standard run. Most runs shared their cores with one or two others, and deadlines were judged in all.

| Seed | Run | Result |
| --- | --- | --- |
| 9400 | `machines` | **Failed**: four young snapshots got `72000` after reboots, which is a known issue |
| 9400 | `tables`, `byhand`, `power`, `bucket` | Each passed |
| 9400 | `zones` | **Failed**: a node was not ready a minute after its zone had returned |
| 9401 | `mqtt,erase` under a first `coldbucket`, with `--seal-soon` | **Inconclusive**, with no violation: copies on disk answered every query. The fault now deletes them |
| 9402 | The same, and lost majorities | **Inconclusive**, with no violation: no segment of `erase` was seen in the bucket. The load `cold` was written for that. No node was ready at the end of any of nine outages |
| 9403 | `upgrade` from 0.4.0, for 100 s | Passed |
| 9404 | `mqtt,cold` under `coldbucket`, four nodes | **Failed**: three of 60 refusals took just over 6 s |
| 9405 | `mqtt,cold` under lost majorities, broken on purpose | Failed with `published`, `lost` and `ready`, as it should. No `coldbucket` counted, so its longer wait for the bucket was not met |
| 9406 | `release` to a build that finalizes beside 0.4.0 | Failed as it should, but with `recovery`: the cluster lost its majority, and the call got an error |
| 9407 | `mqtt` | Passed, with 130,978 messages, and 63 kills, 30 stops and 28 pauses of subscribers |
| 9408 | `cold` on nine nodes, with `--seal-soon` | **Failed**: nine of 216 refusals took 8.0 to 8.5 s |
| 9409 | `zones`, `upgrade` | Each passed |
| 9410 | `cold` on three nodes | **Inconclusive**: nothing was sealed in a minute. Each device now has four times the readings |
| 9411 | The same on 0.4.0 for 70 s, with `--seal-soon` | **Inconclusive**: no `coldbucket` counted |
| 9412 | `cold` | `INCONCLUSIVE: writes=210620 answers=10647 errors=369 faults=53 violations=0 reason="no coldbucket fault counted"` |
| 9413 | `cold` on 0.4.0, with no other fault | **Failed**: 6 refusals took 8.0 to 8.6 s. It ended with `FAIL: writes=219470 answers=3629 errors=282 faults=41 violations=6 slow-bucket=6` |

The other standard runs were not made.

## What is newly checked

Each check also has made-up answers that fail it.

| Promise | By | Shown to fail on real nodes by |
| --- | --- | --- |
| `shoal mqtt` loses and doubles no message, and keeps their order | `mqtt` | A build that acknowledges on arrival (9405) |
| A query that needs a silent bucket gets `58000` in about 5 s, and all else goes on | `cold`, `coldbucket` | The program itself |
| `/ready` is 503 without the clock, or with a range that has no majority | `majority`, `cutmajority`, `keepers` | A build that ignores both (9405) |
| Nodes upgrade and go back one at a time, and finalizing waits for all | `release` | A build that does not wait (9406) |
| A program that is too old exits, and leaves the data as it was | `release` | Not shown |

The loads `rekey`, `upsert` (its claims), `access`, `scripts`, `serials`, `late`, `frozen`, `sealed`, `reorder`, `locks` and `plants` had no test that showed them failing.
`TestALoadFailsOnAWrongReplyAndOnlyThen` now runs them, unchanged, against a stand-in node that gives right and wrong replies.

## Finds

- **A query that needs a silent bucket waits 4 s for each replica.** By reading, each node waits that long until one of its own reads has failed, and a refusal stands only once every replica has been asked in turn. Runs 9404 and 9408 asked through all nodes at once, which hid most of this. The fault now asks through one at a time.
- **A merge kept a returned zone from its voter for a minute.** The range merged just as the zone came back, and got its voter 60.4 s later, when the others had had theirs for half a minute. By reading, the hold that a merge puts on a range also stops moves for zones. `/ready` rightly said so. It was seen once.

At `9117fce8`, with seed 9501, `first`, `later` and `tables` passed, and `byhand` was begun.
