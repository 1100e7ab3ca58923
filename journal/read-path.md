# Policy apart from mechanism on the read path

## The problem

One retry loop in `router/ask` served every read and write. Hubs, relays and standing copies were flags in it, on 65 lines of nine files, and their policy lay in three packages.
No rule could be tested without a simulated cluster. Work was refused through six entry points of `admission`, a counter in `serve`, and the CPU's line. Replacing hubs, or the handling of overload, would have meant editing all of that at once.

## The design

| Package | Lines | Holds |
| --- | --- | --- |
| `gather` | 1,813 | The loop: rounds, calls, hedges, probes, tiling and blame |
| `choose` | 1,310, and 916 in `roles` | Two `Chooser`s, one for replicas and one for hubs, and who has which role |
| `peers` | 466 | What a node has seen of the others, and its budget for repeats |
| `forward` | 151 | The hop |
| `ask` | 573 | Snapshots, and the start of a request |

| Question | Options | Why |
| --- | --- | --- |
| What does a `Chooser` return? | A whole plan; a list of nodes; **the next node for the next keys** | A refusal in the middle of a plan changes the lanes of the rest, so a planner needs callbacks into the loop. A list would cost, probe and draw for nodes that are never asked. The scripts print the order by picking until none is left |
| How is a hub no special case? | A flag on the `Chooser`; **`Cut` and `Terms`** | Asking a hub and reading local copies are both "one node takes all the keys". What else differs is six values, such as how soon to hedge |
| How does a choice probe? | A callback; **a list of errands** | With a list, `choose` does no I/O, and a script shows the probes |
| Who refuses a statement that is late? | The line marks every second one; **`Admit`, from the line's counts** | The line now only says how long a job waited |
| How does a write carry its rights? | Context values; a field of `Prelude`; **an argument, `backend.Author`** | `Save` cannot be called without it. Readings carry it in `WriteOptions`, where it can still be left out |

A new role is a third `Chooser`. Deleting hubs is deleting `choose/hubs.go` and `choose/roles`.

## That it behaves as before

The simulation mixes the time and order of every event into a fingerprint. Errands are sent after a choice's random draws and not between them, so both builds were given a separate stream for the router's draws.
**All 2,642 simulated runs of the package's tests then had the same fingerprints before and after.** That does not cover the line, or the node's use of `roles`, which the simulation lacks.

The other stream also failed three scenes, on both builds. One was [a real fault](bugs/scan-of-a-woken-node.md), which one seed in eight showed. Scenes run with one seed, and `-seed N` is a cheap search.

## Cost

`BenchmarkRead`, on one core of a shared machine. Times are the best and the median of 12 alternating runs, in µs.

| Read | Before | After | Allocations |
| --- | --- | --- | --- |
| Local, one range | 2.0, 2.4 | 2.1, 2.3 | 0, 0 |
| Local, eight | 3.5, 3.6 | 3.6, 3.9 | 0, 0 |
| Remote, one | 9.3, 10.8 | 9.3, 10.9 | 30, 29 |
| Remote, eight | 20.2, 22.1 | 19.7, 21.3 | 58, 57 |
| Through a hub, one | 17.7, 20.0 | 17.3, 21.6 | 67, 64 |
| Through a hub, eight | 29.6, 33.8 | 29.5, 36.2 | 109, 106 |

The first version was 10% slower for a local read, which reading the time once in each pass repaid. It was 8% slower for eight remote ranges, since it copied each replica's entry under a lock up to three times.

| `scripts/bench-local` on four cores, three alternating runs | Before | After |
| --- | --- | --- |
| Four nodes, `--scale 0.05`, 3,000 queries/s: p99, ms | 7.0, 9.0, 6.3 | 6.7, 5.9, 5.5 |
| Its cores | 1.10, 1.06, 1.04 | 1.11, 0.99, 1.01 |
| One node on one core, offered 16,000 queries/s on 4,000 connections: answered a second | 15,183, 11,598, 11,217 | 16,064, 13,805, 9,768 |

No answer was wrong. The differences are within the machine's noise.

## What did not work

**It is longer.** I expected fewer lines, and the files concerned went from 7,172 to 7,579, or from 5,119 to 5,277 without comments and imports. The same rules are all still there, and each boundary needs types and comments.
Only removing rules will shrink it.

**Hardly any queue was needless.** Five counts of work under way became one table, and the line lost its own rule. Each of the others was switched off in turn, under the simulation's scenes of overload, hubs and read replicas:

| Without | Result |
| --- | --- |
| The queue of moderate scans | `TestManyGatewaysCannotBuryARangesHolders` fails: 54,208 messages for 4,668 answers |
| The window of reads to a congested node | The same, with 54,239 |
| The pacer of a late range | No scene fails. It was built for hundreds of hubs, which four cores cannot show |
| The pacing of refusals | No scene fails. It guards a real core against clients that ask again at once |

So all four stay. The last two can go only with a measurement at their own scale.
