# Why a larger cluster served less, and hubs

> **This design is gone.** [Servers](servers.md), which the meta range deals from one table, replaced hubs in 0.6.0. Queries still start on a guess.

## The problem

The load that 6 nodes carried on 7 cores collapsed on 200 nodes of one machine (1,000 queries/s at p99 492 ms), and on 300
one-core machines (4,000 at p99 244 ms). The first design for size was [detours](detours.md): every node did its own clock reads and
called replicas itself, over gossip's links. That bounded connections, and nothing else.

| Cause | Evidence at `da6b425` |
| --- | --- |
| A message took about six hops | A node forwarded 383 messages a second for 4.4 reads of its own |
| Trouble multiplied them | A read made 6.6 requests. See [the budget](repeat-budget.md) |
| Every node read the clock for its own few queries | 15 ms of a p50 of 22 |
| Nothing could be batched or cached | No node asked for any range often enough to repay a copy of it |

Removing detours alone changed nothing: 4,000 queries/s had p99 48 ms without them and 50 with, through 30 nodes. A prototype
with no database behind it held 66,000 a second at p99 28 ms on the same machines, once quiet nodes handed their work to hubs.

## What to hand over

| Option | For | Against |
| --- | --- | --- |
| The statement's text | One round trip even for a plan of several steps | The hub needs the session's settings, user and prepared statements, and pays for parsing and merging. Cancelling and memory limits would need a second form. The simulation, which has no SQL, could not cover it |
| The fragment, after a clock read through the hub | No change above the router | Two round trips and four messages before any replica is asked |
| The fragment with no stamp, under a guessed catalog and time | One round trip. The hub is the relay that wide reads already had, and needs no catalog | The statement must be able to start again, and must tell its client nothing before the reply |

The third was built (`a8fe106`). The second is what it falls back on for anything but a plain query, so both run. The first was only reasoned about.

The risk of a guess is a wrong answer, so the simulation draws hubs at random and lets catalogs lag. It catches a hub that reuses an
earlier clock read at seed 3, a missing check of the catalog's version at seed 2, and results from two hubs at two stamps at seed 236.

The guessed time was first the node's own idea of cluster time. That is a lower bound, late by the quickest trip from its hub. On one network a write takes longer than that to be
acknowledged, so nothing showed. But a node whose hub is 20 ms away was 20 ms early, and `ts <= now()` there could miss a write that a nearer node had just acknowledged. Demanding that the guess
be no earlier than the hub's own reading would fail nearly always, and cost a second round trip. The node now keeps an upper bound too, and guesses that. It is later than the arrival by about the quickest trip to a keeper, so it has passed when the answer comes.

## How many, and which

Each node could have computed the number from gossip's loads. But those differ by seconds from node to node, and a node that counts one
hub too many would use a hub that nobody else does, with no copies and cold links. So the first hub in rank decides, and the others copy.

Load is counted as requests and scan time, and not as the hubs' CPU. A hub pays for its copies whatever its traffic, so a rule on CPU
would add hubs for ever. Plain rendezvous hashing would give the busiest of 120 hubs about twice its share of 600 nodes, so the load of
each is bounded.

## What was wrong at first

| Seen | Cause | Change |
| --- | --- | --- |
| On 200 nodes at 5,000 queries/s, 5.3 of 9.0 messages a query were the clock's | Ten hubs asked the keepers 500 times a second, and 29% of rounds needed a push | Fewer ask the keepers, and small hubs send half as many rounds. A hub does the commit wait of a post |
| Quiet nodes sent 45,000 probes for 118,000 requests on a busy machine | A quiet node hears nothing else from its hub, so every read of 30 ms looked like silence | The first probe waits twice the hedge's delay |
| A ninth of a quiet node's CPU went to the collector | It collected a heap of a few megabytes every 2 s | It may grow by 16 MiB |

## On 574 nodes of 287 one-core machines

Full `veltra`, with clients on every node, one run each. A packet costs such a machine about 100 µs at each end.

| Run | Seen | Cause | Change |
| --- | --- | --- | --- |
| On 24 machines | A keeper sent 500 rounds a second for 18 reads | With a tick of 1 ms the answers to each push disagreed, and started another, though no read waited | Push only for a read, and not twice in a row |
| 1 | 13,900 of 20,000 queries/s; clock reads of 100 ms | The three hubs that asked the keepers served 1,700 reads a second each. A request cost a hub 1.3 ms of its machine, of which its process showed a third | Relays that are no hubs. Count hubs by their machines' load |
| 2 | p50 28 ms and p99 55 while steady. A jump took 24 s to pass | A hundred hubs sent three voters 16,000 reads a second. Refusing costs a voter as much as answering, so no gate or window helped. Hubs whose copies were late went back to the voters | The pacer; a hub stays on its copy; a held read asks for a copy |
| 3 | Worse: 140 hubs with 100 reads a second each | Aiming at a quarter busy counted each hub's fixed costs, and put hubs on the machines of data | Aim at 35% |
| 4 | p50 20 to 28 ms, p99 about 50 while steady, 5.0 messages a query. A jump took 3 to 6 s | Once all clients waited, a hub saw too few reads to subscribe | A held or refused read subscribes at once, and waits for the copy |
| 5, 6 | A jump takes 3 to 5 s, and about 1% of all queries fail. Run 6 turned balancing off after the warm-up, and from second 10 had no bad second between jumps. Run 5 had four | Not proved. Each run made over 400 moves | |
| 7 | With no jump, 40,000 queries/s were answered at p50 35 ms and p99 1.5 s. Of 60,000, 48,000 were. Latency was normal 6 s after the excess. 4.1 messages a query | Not found. There were 1,061 moves | |

The wrong guess was that windows, which work on refusals, would protect the voters. They do where scans are the cost. Here packets are.

## On 1,820 nodes of 910 one-core machines

This size had [collapsed under 200 queries a second](scale.md#1980-nodes-on-990-one-core-machines). At `9452fe4` it carried the full load at the first try, and
three times the nodes changed little: the same median, the same steady p99, and the same trouble at a jump. About 130 nodes were hubs or relays,
about 130 held data, and the median machine was a fifth busy. `docs/sizing.md` has the figures.

Losing a zone hurt less than a jump of the hot spot, so the jump is what to work on next. The zone's loss set off 2,555 moves.
That run reported 1.5 messages a query, which is not believable. The likely cause is that `shoal bench` could not read the counters of nodes that were cut off.

## On one machine

Hubs do not make 200 processes on one 32-core machine as cheap as 6. Each query wakes a sleeping process at least four times, and 44% of a quiet
node's time is system calls and 34% Go's scheduler. One thread a node saved too little to matter. On a machine where 6 nodes need 11 cores, 200 were
saturated at 24 cores before they reached the full load, and so were 1,000.

## Not done

The clock still has its own two messages for a relay, with its own hedge and its own test of silence. It uses the same tree of hubs. Sending
rounds as ordinary router calls would remove one hedger and one failure detector, but would put two more goroutine switches at each level of every
query's path, and the router's hedge comes later than the clock's 6 ms. It was not built.

## Two wrong answers on starved nodes

Thousands of seeds and every torture run on roomy machines passed. Torture's `hubs` scenario, with 19 nodes on two cores, did not.

| Seen | Cause | Change |
| --- | --- | --- |
| Once, the first branch of a `UNION ALL` came twice | A hedged read can get two replies with the same stamp, since both hubs ask one relay. The second was checked against the guess again, after rows had gone out, and a wrong guess starts the statement again | Only the first reading judges the guess (`0802d80`) |
| Five times in 14 runs of 70 s, a column that was still being added showed on one node, and then not on another | A node used a catalog that was newer than its read of the clock | A snapshot waits until the clock carries its catalog's version (`0b55afb`). 14 more runs had none |

The first cause is inferred. It fits the rows, and a unit test shows it, but in 14 runs a second reply had the same stamp 18 times and would never have failed the check.
The simulation missed both because it has no SQL layer to start again, and compares catalogs only with acknowledged changes. Nearly all those runs also had late or needless `53000`s, as starved nodes do.
