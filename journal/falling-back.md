# Falling back on the voters

## The problem

On [489 one-core machines](feeding-servers.md#on-489-machines), a zone returned at second 133, and the hot spot jumped at 135. None of the traced reads of the new hot range that began from 135.4 to 137.7 succeeded.
Six shares had 72 servers each. Each server's counters were read every ten seconds, but at its own moment, so together they show half seconds.

| Second | What the data shows |
| --- | --- |
| 133 | Clients sent 27,000 queries a second in place of 22,000. 45 machines of servers filled, presumably of the 48 that still had the old hot range |
| 135.0 | At the jump, the new range's leader took 143 ms for a sync. Its voters were still 33 to 43% idle. Whether that sync or the jump's first packets made the range late is not known |
| 135.2 to 136.2 | The voters had no idle time, and got 2,600 to 4,200 packets a second in place of about 1,000. The leader's process stood still for 699 ms. **The range's own servers had made no repeats yet,** since they hold a read for a second. The other 384 servers had |
| To 139.5 | Repeats a second, to holders and voters: 2,900 from the 240 servers of other shares, 2,400 from the returned zone's 144, and 2,600 from the range's own 48. Each voter sent about 1,200 replies a second, and accepted about 160 connections |

**The cause:** a server routes its own clients' queries itself, whatever their share. It asks three holders, and then the voters. The pacer exempts a read that is in trouble, which every such read is.
So any range that was late for 250 ms got reads from all 432 servers, each limited only by its own budget, and those kept it late. The zone's return only supplied the first delay, and a third of the senders.

## Wrong guesses

- That the returned zone's servers took hot reads without copies. Its 24 of the hot share routed 80 requests each for other nodes, where those with copies routed about 2,400.
- That they all loaded at once. Loading began at 143, after the failures.
- That the full servers' repeats buried the voters. They joined a second later, and made a third.
- That slow disks alone make a range late in the simulation. It closes stamps past pending writes.

## Options

In the simulation, twelve nodes read a range 100 times a second each while it closes nothing for 3 s. The figure is a voter's replies to one node in a second, over three seeds. It includes a stuck write's probes.
The last column is for a lasting outage in which the voters answer, but do not hear each other.

| Option | Replies | `58000` in that outage |
| --- | --- | --- |
| Before | 4.9 to 5.1 | For 2 s, and then mostly `53000`, since the holders used up the budget |
| One read a second for each voter, and more only as they are served | 1.2, with one seed | Not measured |
| And one in 3 s for a voter that is late too | 0.8 to 0.9 | Never. The reads had been the evidence |
| And a probe a second, of all voters if any node had said that it was absent | 1.4 to 1.7 | Always. But holders say so too, so all were always probed |
| **And a probe a second of one voter, or of all once a voter is absent** | 1.0 to 1.2 | Always with two seeds. With the third, from 0.8 s |
| Servers hand other shares' queries to a server, as quiet nodes do | Reasoned. Only 72 nodes would ever fall back, but the path of every server's query would change | |

The test's limit of 1.5 replies was set after these runs. When readers lose all holders, the longest read takes 163 ms, as it did before.
A read that met a copy's lasting error is exempt, or a young copy's "snapshot too old" would reach the client.

**This has not run on real machines.** There the rule allows a voter 432 reads in the first second, and then about 290 reads and probes a second. The simulation does not charge for packets, so it shows the bound and not the recovery.

## A voter's ranges are late together, in 0.7.0

On 270 one-core machines with 1,080 nodes, the load began while servers were loading their copies. One cell's three voters then stayed full for the 80 s until the run ended, with no fault, and all its 17 ranges failed.
Each got 6,000 to 7,700 packets a second. Its process had 13 to 20% of the core, and the kernel and the tunnel had the rest, so no order of work inside the node could have helped.

| What a voter got | Why the rules above allowed it | Change |
| --- | --- | --- |
| 740 reads a second, which waited in vain | Turns were by range. Each of about 400 servers read each cold range less than once a second, so every such read had its turn | A node also has one turn for each voter, every 20 ms for each server. A read that is served gives it back |
| About 1,000 probes | Each echo, however late, allowed the next. Questions about a majority were by range | While a node's echoes take 100 ms, it is probed once in 3 ms for each server. Those questions have turns by voter too |
| Subscriptions. By reading, up to 900 | Each late copy went through the voters, and began again after each entry | A copy that two servers cannot help asks on a grid of 500 ms, which all its node's copies share |

My first guess was that no copies had been loaded. The logs showed 104 of the hot range within the first seconds.
In the simulation, a late copy below two servers sent the voters one message in 0.9 s, where it sent six.

The same load then ran on 270 other machines, whose hosts were calm. Its start had slow reads for 20 s, and then none. All voters were later stopped for a second: the worst seconds had 1,073, 1,475 and 979 ms, the next 69, and no query failed.
**That is no fair pair,** since the hosts differed and the old build did not get that stop. The three changes were not measured apart. That build counted nodes and not servers, and its turns for reads came twice as often.

A second design was built at the same time, in which each range's gap grew as its trouble lasted, up to 20 ms for each server. It left cold ranges and the probes of stuck writes unpaced, so the turns replaced it.
Its other parts stayed: the pace also holds while a crowd of servers is loading, they share their budget for repeats, and a stuck copy reports and searches less often.
These are its figures in the simulation, for each server and one range whose voters had not heard each other for some seconds.

| In a second | Before | After |
| --- | --- | --- |
| A voter's replies, while no server has a copy | 18 | 0.45, with the growing gap |
| A voter's replies, with copies | 1.2 | 0.15, likewise |
| Frames to the voters from a copy that one of them feeds | 38 | 6.2 |
| Repeats that the budget allows, besides a tenth of the requests. On the 270 machines it was always spent | 60 | 20 |

There, one post that is stuck still draws about ten replies a second from each voter, and a cell of 16 lines has about 100 gateways.

The price is in clusters of hundreds of nodes. Voters that answer and do not hear each other are found out later, so reads get `53000` in place of `58000` for up to 20 ms for each server. And a copy that loses both its feeders at once waits up to a second, while its reads go to other servers.

## What is left

- The returned zone's backlog filled the hot share's servers, and 141 to 144 were slow for the same reason. A third of the servers have no copies until they have loaded them again.
- A node that asks three holders reaches the voters only after about 750 ms. So its reads in an outage's first half second can end with `53000` in place of `58000`, as they did before.
- **The 56 dead nodes were one node's stale view.** At 136.5 the meta range's leader moved its voter to a node of the returned zone, which then led. That still had them down since the cut, and recorded them as dead until 141.
  It also dealt the table at 138.1 and 140.7, as the dealer waits only 5 s after a cut. No repair of a range was recorded. A returned node should count others' silence from its return. [0.7.0 does](a-zones-return.md), and keeps a returned zone's servers at work.
