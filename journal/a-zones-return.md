# A zone's return

## The problem

On [489 one-core machines](figures-on-machines-0.6.0.md#489-one-core-machines), a zone's return had a worst second of 2,195, was slow for 50 s, and failed 170 queries. A review found that the returned servers took no work for half a minute,
and saw a burst in the first seconds that it could not explain. Times are in ms unless marked.

## How it was traced

54 to 108 one-core nodes ran on one host, three to a machine, and nftables cut a zone off for 28 to 30 s, clients included. So it was repaired around. Each node [traced its statements](attempts/trace-statements.patch) and logged why it dialled, and `perf` ran across the return.
The six cores for this were shared with a host that withheld up to a third, so those runs give counts and shares of CPU, and no latencies. Runs on 54 and 90 separate machines gave the rest.

## Causes, and what each change does

| Seen | Cause | Change | By itself |
| --- | --- | --- | --- |
| The returned servers routed 7% of the requests | They had no share until 10 s after the return, and were passed over until half had 90% of it | A server keeps its share and its zone's nodes. It loads what is read at once, and rests only from the others | They routed 29% from 6 to 16 s after it, in three runs. The hot range was loaded 1 to 2 s after the return, in place of 10 to 25 |
| On 90 machines, queries failed for 6 s with no fault. All nodes dialled seven servers | One zone's team became half ready before the others, and so got every zone's requests | The same: who has loaded no longer decides where a quiet node sends | The next run there had no such second. Its warm-up's p99 was 77 to 444 in the nodes, where it had been 305 to 1,624. That run also had a sixth less load, and the clock's tuning |
| 4% of the queries were refused while copies first loaded | A server routes its own clients' reads, and with no holders all 360 of other shares asked the hot range's three voters. This is from reading | They hand such reads to the share's servers | In the simulation the voters serve none. Not run on hundreds of machines |
| 48 servers had to carry the hot spot without a zone, at 367 queries a second each | A share was sized for three zones | 36 cores of servers a zone in place of 24, where machines are spare | 245 each, by arithmetic. It costs half as many copies again, which 90 machines had no room for |
| The table was dealt 1 s after the return, and servers lost their seats to nodes that had no links | Half of the zone was live again, and the rest still dead | The silence of the rest counts anew from the first return, and a zone in doubt keeps its team | With 150 gossip tables, no node takes another for dead once it has heard of one's return |
| Moves for size began 6 s after the return | Their pause belonged to a range's leader, and ended with a change of that | They wait while one zone's servers are far behind another's | Not timed |
| Cool ranges were loaded during an overload | Two late reads were enough to load one at any load | A server that can read others' copies goes by its reads alone | Not timed |
| A move of a range to another cell sometimes made all its servers load it again: 2 of about 25 on 90 machines | Its three voters were replaced in 360 ms, and a new one keeps entries only once it is reminded, each second | It is reminded at once | In the simulation, 12 of 48 such moves loaded snapshots, and now none |
| On 54 four-core machines, one cell held twice the others' data. Without a zone, its one quick machine was full | A node took data only below the mean, which counts cells that take none | It also takes it while it has under three quarters of the giver's | In the simulator, with three starved machines of 36, the fullest node had 2.9 times the median, and now has 1.1 to 1.2 |

## The burst is new links

In the 2.5 s after a return, 54 nodes spent 1,120 ms more on handshakes than in calm. Calls to the meta range came next, with 280. Logins took 80, and gossip, Raft's catching up and leadership did not show.
That is little, but it comes when two zones are at their fullest, and a third of it met at the few nodes that are seeds, voters of the meta range and keepers at once.

| Links made in 4 s, by 72 nodes of which 24 return | For | Change |
| --- | --- | --- |
| 119 | Gossip's neighbours | None. They spread evenly |
| 132 | Servers, holders and relays | None. They are needed. Before the first change above, each returned node also dialled three servers of other zones for each share |
| 85 | A census of segments, all from the meta range's leader, which had just changed | A census spreads its calls. The meta range moves a follower back to the zone, and not its leader |
| 65 | The meta range's five voters. A node that is cut off was always dialling most of them | Its background calls ask one at a time |
| Three for each node, every 2 to 3 s of the cut | The seeds. Up to 128 nodes, any failed dial made a node greet them | Above 16 nodes, only one that is out of touch does |

The changes for links were not timed by themselves.

## On a quiet host

108 nodes ran 5,000 queries a second on 14 cores, with the old build beside the new on the other half of the host, and the same client. Each machine had a quota of twice what a server's used in calm, so that two zones were nearly full.
The cut lasted 30 s, and the hot spot jumped every 18 s. Each cell has three runs. No query failed, and no answer was wrong.

| Build | The first second of load | Attempts refused | The return's first three seconds |
| --- | --- | --- | --- |
| Before | 307, 729, 512 | 14, 19, 6 | 561, 449, 70; 713, 807, 831; 578, 276, 47 |
| With the first seven changes above | 1,606, 553, 1,425 | 0, 0, 1 | 522, 502, 105; 1,212, 1,090, 872; 909, 557, 115 |

So serving at once did not calm those seconds, and two starts were slower. Neither build had spare machines for more servers there.

**The final build has no figure from this rig.** A second set of three ran on a host that withheld one to two cores. The old build's returns then began with 639, 1,204 and 668, and two stayed slow to the end, one with 1,114 failures.
All three runs of the new build were ended by the rig's limit of 150 s, after their warm-up and before their report. Starting 54 nodes one after the other took 19 s where the old build took 13, in two pairs on busy cores. That may be why, and its cause was not found. The same script on 54 nodes, with no quotas and 300 queries a second, ran to its end, and its return began with 95, 61 and 50.

## On 270 machines, the burst is at the hot range's voters

With all the changes above, 1,080 nodes ran half of `veltra`, and a zone was cut off for 45 s. No query failed, and the return was slow for three seconds: 428, 913 and 383. The table was dealt once, 2 s after it.
About 22,000 links were made, 20 for each node. A machine with servers that had stayed was still 31% idle. But 95% of the slow reads were of the hot range, which closed its stamps 200 to 300 late for all zones, and eight machines with voters were full.

| What met at those voters | Change | Seen on 72 local nodes |
| --- | --- | --- |
| The 36 returned servers of the share wanted 2.2 MB each. Those whose feeder in the tree took 200 ms to begin went to a voter, and loads took 470 to 1,190 | While it rests, each takes its copy from another zone's server, a different one for each | Every such load came from a server, most in 10 to 45 |
| All 108 returned servers read and probed them, since their links to the holders were not back yet. This is from reading | While it rests, a server keeps off the voters unless the holders lack the range | |
| And at the returned servers, every other node dialled the first to be heard of, and then the next | Other zones turn to a team only once it has loaded | |

The start of repair had two slow seconds there, of 240 and 274, with 90 moves and 12 full machines. A node took one voter at a time, but up to seven in a second.
In the loss of a zone, a busy node now takes about one line's range a second for each core. By arithmetic that makes the repair there last about 10 s in place of 3, after the 20 of `--dead-after`. History is still copied at `shoal.repair_rate`.

These four changes had not run on separate machines at the time of writing.

## Options that were not built

| Option | Why not |
| --- | --- |
| Keep the copies through the cut, and catch them up | A feeder keeps 10 s of entries, and after `--dead-after` the zone's own voters are gone, so the usual cut needs snapshots anyway. A shorter one would have every server apply its whole backlog at once, unpaced, just as its clients return. An earlier design that found all its copies stale together [took 594](standing-copies.md#a-zones-loss) |
| Load the hottest first | What is read is loaded at once, out of turn. The rest goes in key order so that a whole team asks for a range together, and shares one snapshot |
| Pace the voter that makes a snapshot | On 90 machines a returned zone loaded 45 copies a second, a third of them from the 37 machines with voters. At the 30 to 80 ms that a load took, that is at most 3% of their time. A slower giver would also lengthen each taker's rest fourfold |
| Resume TLS sessions, or drop the hybrid key exchange | By the profile they would save about 30% and 15% of a handshake. The first skips the check of a certificate that may have been replaced |
| Redial later after a silence | It would spread the handshakes, but a node would then take clients long before it could reach its servers |
| Hold back the moves that give the zone its voters again | Until they are made, the loss of another zone stops ranges |

## Wrong guesses

- That serving at once would end the burst. With only that change, it was no smaller.
- That the hot share's servers fill in the burst. Their own CPU hardly rose.
- That dials which began before the return, and are doomed for up to a second, held the returned nodes' queries. The slowest waited in queues and for closing, on both sides.

## What stands in the way

- **Room.** On 90 machines at 12,000 queries a second, the 22 machines with servers in two zones were full at about 750 requests a second each, two thirds of it for packets, while those with voters were half idle. No handling of the return helps there.
- **Handshakes.** Gossip's new neighbours take about five for each returned node, and each returned server needs a link to every leader that it writes to.

- **Jumps without standing copies.** On 54 four-core machines, a snapshot began 90 ms after a jump, and took 77 to 150 to reach all nodes, from a voter that was flooded meanwhile.

## Tests that changed

`TestAZoneThatIsLoadingItsCopiesReadsThoseOfOthers` and `TestAServerThatWasCutOffRestsBeforeItLoads` held the rules that were reversed. Those of `roles/loading_test.go` replace them. Two others count 36 servers in place of 24.
