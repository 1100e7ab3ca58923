# The independent check for release 0.6.0

A tester who wrote none of the store recorded clients' requests under faults, with [the harness](../docs/internals/harness.md). Two runs went on at a time, on four cores each,
of a machine whose 32 cores had a load of 26 to 80. The standard runs ask for six idle cores, and deadlines were judged all the same.

**No run of this release lost an acknowledged write or gave a wrong answer.** Some failed by the finds below, which are refusals, and all of which are still open.

## What is promised

The list of [the last check](independent-check-0.5.0.md) stands. These promises are new or changed.

| Promise | Checked by | Shown to fail by |
| --- | --- | --- |
| A rolled-back machine loses no write, however long the other holder is silent. Its range refuses within 2 s meanwhile | The new fault `rollback`, for 14 s | Release 0.5.0 |
| Machines that reboot in turn, or all return, serve with no operator | `reboot`, `rebootall`, `powercut` | Not shown |
| After `shoal vouch`, or with `--trust-anchor`, a bare majority serves | The new faults `blackout` and `trustanchor` | Not shown |
| A silent voter is demoted, later reboots wait for nobody, and it gets its replicas back | The new fault `demotion` | Not shown |
| A post with a deadline that waited in a paused node undoes no `DELETE` | The new load `resends` | Hand-made answers, and posts without the header |
| A grant, a revocation and a bucket's name hold at once on every node | The load `grants` | Hand-made answers |
| A cluster goes from 0.5.0 one node at a time, back and forward, and is finalized with equal replicas | `release`, and 0.5.0's own scenario `upgrade` | Hand-made answers |
| Summaries, and writing segments again, change no answer | `sealed`, `erase`, `history` and `frozen`, also across an upgrade | Hand-made answers |
| The read path and the background jobs behave as before | Every run | |
| The error, `/ready` and the console name the missing node and the command; older clusters migrate before they serve; `shoal mqtt`, `import` and `restore` set deadlines | Not checked here | |

Compared with `9f7c1dcd`, the page of promises is weaker in two places, and both were decided beforehand. A rebooted bare majority waits without limit, where it waited 10 s.
And a voter that has stood still for a second may end a young snapshot (find 2). Its five assumptions are those of the review, and it has no other new exception.
The known issues do list wrong answers and kept data, which the round was meant to end. One of them, a `COPY` that is paused after its last check of the deadline, is an exception to the promise of deadlines.

## Every run that was begun

Each had a fresh seed, and a name is that of a standard run. `734ae6b5` and `32ac3fd0` are `09da2ead` and `ebad2e05` with the new faults and load, and the same store. The runs of `13cb4847` were made after the others had stopped changing the code.

| Commit | Seed | Run | Result |
| --- | --- | --- | --- |
| `7d53797a` | 12809 | `machines` | **Failed**. Six `72000` (find 1), and two late `40003` (find 3) |
| `7d53797a` | 20011 | `upgrade` | Passed |
| `734ae6b5` | 28350 | `rollback` | Passed. Its `rollback` was still too weak |
| `734ae6b5` | 18557 | `rollback` alone, against 0.5.0 | **Passed, and should not have**: see the wrong guesses |
| `734ae6b5` | 28768 | `resends` with no deadlines | **Failed**. As it should: deleted readings came back |
| `734ae6b5` | 20713 | `resends` with no deadlines | **Failed**. The same. It was queued twice by mistake |
| `734ae6b5` | 27059 | `rollback` on five nodes | Passed. Its `rollback` was still too weak |
| `734ae6b5` | 10352 | `power` | Passed |
| `32ac3fd0` | 18366 | `rollback` alone, against 0.5.0 | **Failed**. As it should: 1,096 violations, with lost writes and answers without a majority |
| `32ac3fd0` | 28992 | Upgrade with reboots | Passed |
| `32ac3fd0` | 23879 | `rollback` | Passed |
| `32ac3fd0` | 7608 | `later` | Passed |
| `32ac3fd0` | 27697 | Upgrade with history, and `wipe` | **Failed**. By my mistake: see the wrong guesses |
| `fe2fa9a6` | 30565 | Stalled disks, against 0.5.0 | **Failed**. One `40003` after 2.2 s (find 3) |
| `fe2fa9a6` | 8261 | 0.5.0's scenario `upgrade` | Passed |
| `fe2fa9a6` | 1550 | Upgrade with history | Passed |
| `fe2fa9a6` | 16193 | Stalled disks | Passed |
| `fe2fa9a6` | 4222 | `zones` | Passed |
| `fe2fa9a6` | 15129 | `first` | **Failed**. One `40003` after 2.85 s (find 3) |
| `fe2fa9a6` | 23336 | `bench` | Passed |
| `fe2fa9a6` | 10430 | `byhand` | Passed |
| `d1a65663` | 15721 | `rollback` on five nodes | Passed |
| `d1a65663` | 14567 | `bucket` | Passed |
| `d1a65663` | 7081 | `relayed` | **Failed**. One `72000` after a pause (find 2) |
| `d1a65663` | 14805 | `tables` | Passed |
| `d1a65663` | 1018 | `cursors` | Passed |
| `13cb4847` | 15961 | `upgrade` | Passed |
| `13cb4847` | 3753 | `machines` | **Failed**. Nine `72000` (find 1) |
| `13cb4847` | 14456 | `rollback` | Passed |
| `13cb4847` | 6817 | Upgrade with history | Passed. Segments of format 2 appeared after finalizing; whether old ones were written again was not told apart |
| `13cb4847` | 2173 | `power` | Passed |
| `13cb4847` | 32969 | `first` | **Failed**. Two `72000` after pauses, in `chain` and `majority` (find 2) |
| `13cb4847` | 2528 | `grants` | Passed |

| Other run | Nodes, time | Faults | Loads |
| --- | --- | --- | --- |
| `rollback` on five nodes | 5, 3 min | Those of `rollback`, with `churn` for `reshape` | Its own, `erase`, `late` |
| `rollback` alone | 3, 20 s | `rollback` | `upsert` |
| `resends` with no deadlines | 3, 20 s | `pause` | `resends`, built with another name for the header |
| Stalled disks | 5, 2 min | `stall`, `reshape` | `upsert`, `bank` |
| Upgrade with reboots | 3, 3 min | `release`, `reboot`, `rebootall`, `olddisk`, `pause`, `churn`, `ownreplicas` | `upsert`, `erase`, `sealed`, `late`, `catalog`, `tickets` |
| Upgrade with history | 5, 3 min, `SHOAL_SEAL_SOON` | `release`, `kill`, `olddisk`, `churn`, `ownreplicas` | `erase`, `fixes`, `late`, `sealed`, `frozen`, `history` |

The runs `hubs`, `lone`, `cold`, `mqtt`, `flood`, the four starved ones and this release's scenarios were not made.

## Finds

1. **Young snapshots get `72000` after reboots.** That is a known issue, and failed `machines` in both earlier releases. The promises allow it and the judge does not. The judge was left alone.
2. **They now also get it after a plain pause.** Two voters were stopped for 7 s by `SIGSTOP`, and nothing restarted, though the error says so. It failed `relayed` and `first`, which 0.5.0 passed. `readTimer` doubts its memory after any gap of a second, and only the life is spared if `SIGCONT` ended that.
   It is the stated price of not trusting restored memory. But the assumptions already leave out images of a stopped process, so `SIGCONT` could spare the marks too. That was not tried.
3. **Racing writes get `40003` after 2.2 to 2.9 s**, while two voters' syncs are slow or their node loses packets. Release 0.5.0 gave the same refusal under slow syncs. A write that meets a rival at an age of 1.45 s counts as one of many steps, whatever took that time:
   in run 15129 it had waited 1 s for the clock and 0.6 s for the network. That cause is from reading the code and the node's log. The known issue has the mechanism, but speaks only of time lost to other writers.

## Wrong guesses

- The first `rollback` passed on 0.5.0, which is known to lose writes. A copied folder has new inodes, so the node saw that it was a copy, as it would not with a real image. It now starts with `--trust-files`. A fault proves nothing until a broken build has failed it.
- `wipe` beside `release` leaves a dead member of the older release. Finalizing is then refused, as documented, and the judge takes that for a violation. The run was repeated with `olddisk`.

## The second reading of the merged harness

Every line of `9f7c1dcd`'s `checker/` outside its tests was compared with the merged packages, by its tokens, without the names of packages and the case of names. The 550 lines that had no twin, and their replacements, were read,
as were the changes to the scenarios' nodes, faults, replies, verdicts and benchmark, and the simulation's check. They agree with [the inventory](one-harness.md): no load, fault, judge or limit is gone or looser.
The standard runs have the same flags. Outside tests, `go list -deps` shows only `tools/bench/client` and `tools/client/trust`, which import nothing of the store.

`TestACopyThatMissedASplitBringsBackThePiecesThatAreGone` now vouches for a rebooted node. Its assertions are the same, and the wait that it ends is the rule's.
