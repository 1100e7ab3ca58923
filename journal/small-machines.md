# Hubs and copies on small machines

> **Partly replaced.** [Servers](servers.md) replaced hubs and their copies, and [a slow machine](slow-machines.md) now gives up more roles.

## The problem

[Standing copies](standing-copies.md) lost on one large machine, and were off by default. The first runs on 90 one-core machines, two nodes each, showed that neither design worked there.
Each is one run with a jump every 20 s, and times are in ms. The load generator's pool of connections overflowed in all three, which inflates every p99 over about 100.

| Load | Standing copies | Machines busy | p50: usually; in a jump's second | Seen |
| --- | --- | --- | --- | --- |
| `--scale 0.3`, 20,000 queries/s | No | 57% | 24; 500 to 850 | Copies took 0.4 to 1.1 s. 1,900 were loaded, nearly all of warm lines, and dropped 10 s later |
| The same | Yes | 58% | 40; 170 to 270 | 10% of queries failed. Replication sent 31,000 messages a second in place of 21,000 |
| `--scale 0.15`, 8,000 | Yes | 35% | 24; 24 to 37 | A fifth of the machines lost 20 to 60% of their time to their hosts, and were hubs like any other |

The hosts throttle a machine at about 70%, so the first two were overloads. The third shows that standing copies do hide a jump. The question became how to make them nearly free.

## What standing copies cost

I had guessed at applying. On 20 local nodes, a hub's profile after the copies had loaded showed 1% of a core for that. So the 5.7 cores that were measured before were probably loading, in runs of only 38 s.
On the small machines applying was 10% of a hub's profile. The rest was that every cold read used the copies: each range's marks went down each tree, and each hub indexed every line.

| Option | Verdict |
| --- | --- |
| Keep only a snapshot's bytes, and the entries since | Reasoned. Nothing is applied, but each range must be exported again and again |
| Give the copies to machines that do nothing else | Reasoned. There are none at 90 machines |
| **Let a copy idle until its range is hot** | Built |

An idle copy gets its entries in answer to its reports, four frames a second for all of a node's copies, and applies them 256 KiB at a time. A hub reads the voters until four reads of a range come close together.
So the voters get three reads from each hub at a jump, and the links to the holders must now be kept open by probes. Idling and applying in bulk were not measured apart.

A zone now decides by itself. It keeps them if all reads would take over 60% of three machines, and it has two hubs for each share.
That leaves them off on one large machine, and at ten times `veltra` on 60 machines, where a zone would have memory for little more than one copy.

I also had a zone drop them once requests took 60% of its spare cores. That happened on the 90 machines at 20,000 queries a second, after a zone was lost. A typical second's p99 went from about 70 to 55,
but the p50 in a jump's second from 33 to 42, to 182 to 449. The rule went again. A hub only stops loading while its machine is busy.

## Other changes

| Seen | Change |
| --- | --- |
| 30 of 61 hubs shared a machine with data | Hubs fill the machines from the last to join, as data does from the first |
| The pool grew from 31 holders to 52, since hubs made their machines busy | It goes by the replicas' own work |
| Five moves a second: a busy machine shed a range, two voters followed, and size sent one back | Relief needs a cell that is 35 points quieter, and its source is not refilled for ten minutes |
| A copy that was read 14 times a second cost 100 frames | Below a third of a node's remote reads, a range needs 48 a second |
| Slow machines had every role | They say so in gossip, and come last. A quiet node also asks its second hub while that is much quicker |
| One relay sent 2,500 messages a second | Up to four in a zone, which busy nodes ask directly |

With idle copies and these changes, the same 90 machines were 44% busy at 20,000 queries a second, with a p50 of 14 and a typical p99 of 40. Jumps still had 270 to 470: the holders queued for a moment, so all other hubs
copied the hot line from them at once. They now wait a second. At 8,000 a second, six jumps had 37 to 130.

I first raised the fewest reads for any copy from 12 to 40. Two simulated crowds then followed too late or never, so the rule now goes by the range's share.

## A zone's return

`scripts/bench-machines --scale 0.1` on 16 cores, with standing copies. The worst second's p99:

| Nodes; queries/s; history | Code | Cut off | Return |
| --- | --- | --- | --- |
| 60; 6,000; 2 minutes | Idle copies | 34 | 133 |
| | Stale ones load again in turn, and a hub without one reads another zone's | 61 | 47 |
| 54; 10,000; 10 minutes, and a jump as it returns | The same | 109 | 1,196 |
| | A zone that is cut off drops its copies, and waits 10 s to load them | 45 | 106 |

In the third, hubs loaded from feeders that were stale themselves, and reads waited for copies that could never catch up. The fourth also had a gentler refill of the zone's voters.
It had one more slow second, 221, when merges made all hubs load several ranges again just as the hot spot jumped. A merge still drops the copies of both ranges.

Without standing copies, the tree of a hot range ignored zones. It now keeps to them, and so do light reads of the voters. With 21 busy nodes at 11,500 queries a second, the cut then had 42, the return 55 and jumps 44 at most.
There is no run from just before that change. One with 27 nodes at 15,000 was overloaded from its start until after the cut, waiting for the clock, and was not diagnosed.

## 492 machines

With four nodes each and the full `veltra` load, 140 hubs kept seven shares. A typical second had a p50 of 15 and a p99 of 40. Three things went wrong that 90 machines had not shown, and all were a small number times all the hubs.

| Seen | Cause | Change |
| --- | --- | --- |
| A jump's second had a p99 of 700 or more, mostly waiting for closing. The range's voters stood still for up to 230 | Three reads from each hub went to the leader, and then their second hedges | One read from each hub, to its own zone's voter, and one hedge |
| The next second had 400 to 560 | A holder's first export made it seem queued, which let all six of its readers copy at once | One at a time, with a pause after each chunk. A share may take a third of a hub's budget |
| Soon after a zone returned, the clock stopped for good. The keepers' machines were 90% busy, and their processes 5% | Inferred: after one slow moment, every hub asked all five itself | Above 128 nodes, only relays and two hubs of each zone may. No node bypasses its hubs, or fetches a catalog itself |

I had worked the first out beforehand as 66 ms at each of three voters, and forgot that a range which closes on demand is asked at its leader.

The next run, with those changes, had jumps of 778, 59, 253, 176, 67, 72, 180, 173 and 65. At the first, 17 holders served 102 hubs, and went from half busy to full. That made the zones add hubs, and 23 holders then rose by 30 points.
So a forwarded read costs its holder 0.6 ms, while 207 machines stood idle. Those now keep shares as well, in place of extra hubs, which also had the clock to read. **That change has not run on real machines.**
The 180 and 173 came while a zone that had returned was loading its copies again. Its return itself cost four seconds of 600 to 1,460, in which all its hubs copied the hot ranges, and machines of every zone stood still. Such hubs now copy from other zones' holders, one at a time. The pauses were not traced.
Two rehearsals with 96 nodes on 14 cores do not show that this helps: the return cost one second of 696 before it, and three of 850 to 1,480 after it, though the load generator was then short of CPU too.

## A jump on four-core machines

At ten times `veltra` on 60 of them, a jump's second had a p99 of 400. The logs showed all nodes loading the whole range, of five lines and 10 MB, in 130 to 330 ms, while its split waited behind the exports.
The few that came after the split loaded 2 MB in 30 to 100 ms. A voter judged a range's size by its bytes, and two minutes of history made five lines look like one. It now counts sensors too.
The slow jumps of 24 local nodes had the same cause.

## The demo

Queries had become so cheap that read replicas took every hot spot of the demo before any line was cut, and 50 s showed one move. Hot devices that write 480 times faster brought cuts back, but overran the load generator.
The demo now has eight nodes, each with too few reads to want a copy at once. In 48 s it cut all three hot lines and moved pieces of each, mostly for size and once for load.

## Tests that changed

`TestASuddenHotSpotWaitsForNoCopyAndSparesTheVoters` allowed the voters ten reads in all, and now three from each node, as an independent check advised.
`TestThereAreNoStandingCopiesByDefault` went with that default, and `TestAZoneKeepsStandingCopiesIfItNeedsThemAndHasRoom` succeeds it. Two tests expect other numbers of hubs and holders.

## The rules in detail, as of 0.6.0

### Slow machines

A virtual machine is *slow* for five minutes once its host has withheld 30% of the time that it wants, and twice what is usual in its zone. At most about a third of a zone's nodes are.

| What it sheds | When |
| --- | --- |
| Leadership | Within seconds of losing 15 points more than another voter |
| Clients | While it is slow, its `/serving` answers 503 |
| Its place as a server, a relay or a feeder of copies | While it is slow, if another machine is spare |
| Its place as a keeper | Once two keepers are slow. A change stops the clock for a few syncs, and rounds wait for no one keeper |
| Voters | After five minutes at 40%, and three times what is usual, and a second more for each MiB |
