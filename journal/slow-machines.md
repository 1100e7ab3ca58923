# A slow machine gives up its roles

## The problem

On shared hosts, [a fifth of the machines](stragglers.md) lost 20 to 60% of their time. Such a machine already lost its leadership and came last as a hub.
But it kept its clients, its voters and its place as a keeper, and a load balancer had no way to tell.

## The design

A node says in gossip that it is slow, and each role leaves it at a pace that suits the price of moving that role. [The rules](small-machines.md#slow-machines) have the thresholds.

| Choice | Why |
| --- | --- |
| Slow is relative to the zone's median | Where all are alike, no change of roles would help |
| It lasts five minutes, and at most a third of a zone is slow | A machine with less work seems quicker, and each new server loads copies. Spells that wander could leave too few for the work |
| Clients leave by a new `/serving`, and not by `/ready` | `/ready` tells an operator that the next node may be restarted. A returned node can also take clients before it has its voters |
| Keepers are replaced only once two are slow | Rounds wait for no one keeper, and a change [stops the clock](timetables.md) |
| Voters go last | Most spells are shorter than a move, and a slow voter that does not lead delays its range only while another is down |

Two changes of placement came from the runs on many machines. A range takes back its own cell's node 2 s after a zone returns, where it waited 30, and other nodes still wait, or the first to return would get every voter.
And a crowd's data stays off the meta range's machines, since on 492 machines a cell that shared them [had no majority for minutes](where-the-time-goes.md#why-servers-collapsed).

## What went wrong

Leaders first went to whichever voter lost least. On 36 busy machines all of a cell's ranges then went to one node, whose host withheld more of it. A node that leads two thirds of its ranges now needs a larger advantage (`d82676a1`).

## What it gained

**No rule's gain was measured by itself.** The balancer's simulator shows that voters leave a starved machine and stay away.
With the rules in place, and clients that do not ask `/serving`, [36 machines](where-the-time-goes.md#five-times-the-load-on-36-four-core-machines) had a p99 of 49 ms at one that lost 1% of its time, and 214 and 228 at two that lost half.
In [the run of 108 machines](where-the-time-goes.md#ten-times-the-load-on-108), the slowest queries were still mostly on four machines that lost over 60%, and three of those still had voters.
