# Servers in place of hubs

## The problem

A hub was chosen by who asked, and a standing copy by what was asked. So a query crossed both, and at each jump every hub copied the hot line from the machines that were carrying it.
On [492 one-core machines](many-machines.md#492-one-core-machines) a jump cost up to 3,195 ms. A model of the cluster said to send each query straight to a copy, and let that read the clock. Times below are in ms.

**On 90 machines the new design hides jumps, but is no better overall, and takes 30% more CPU.** Its case rests on the model and on hundreds of machines, where it has not run.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| Who decides? | A pure function of the member list | Reasoned. The number of shares depends on the data's size, a key's share on the directory, and a seat on who has loaded what. None of that is in the member list. It is kept, without copies, for a cluster that is not finalized |
| | **A table in the meta range's view** | It travels as the member list does, so no message is new |
| How does a node find a key's share? | From its directory, and the range's cell | Reasoned. A node with five queries a second learns of a line by asking for it, so at a jump all would first ask the wrong share |
| | Equal spans of keys | Reasoned. Each voter would feed every share, and each server hear from 34 voters in place of six |
| | **The table lists where each share's keys start** | |
| When does a moved range change shares? | At once | Built. After a machine's return, 59 moves gave nine seconds of 125 to 229 |
| | **A few every 20 s, loaded before they are asked for** | Three later returns were followed by at most one such second |
| How many servers has a machine? | One | Built. 90 machines had five or six for each share and zone, and a hot spot kept them 50 to 68% busy |
| | **One for each share, where machines are few** | 12 or 13. It doubles their memory, and what the voters send |
| A post's own read of the clock | Fold it into the server's | Not built. A write's p99 is still 130 to 216 on these machines |

`--pool` came first. It gives a query to the connection that has been idle for longest, so one slow machine does not set the p99. It gains the store nothing, and all runs below have it on both sides.

## The questions for real machines

1. Is every second's p99 under 100 through jumps, a machine's loss, and a zone's loss and return? One machine cannot say: its packets are cheap, nothing pauses its nodes one at a time, and losing some loses no capacity. 90 is the least with seven spare machines for each share and zone.
2. What makes up a typical second's p99? The first runs could not tell the clock from the network. 45 machines can.

## The runs

90 one-core machines in three zones ran two nodes each, under `scripts/machine bench --faults --pool --scale 0.3 --query-rate 10000 --connections 720`, with a sudden jump every 15 s and a warm-up of 55 or 70 s.
The machine with most leaders was cut off for 28 s, and later a zone for 40 or 45. Hubs are `e70df940`. Later runs of servers also have the other work of that hour. Runs compare only within a set of machines.
Stolen time is in percent, for the median machine, the 80th percentile and the worst, before any fault. No answer was wrong, and every audit was clean.

| Set | Build | Node's memory | Stolen | p50 | Typical p99 | Seconds over 100 | The zone's cut; its return | Failed | Cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A | Servers, `7abfcdc6` | 1.6 GiB | 5, 15, 43 | 28 | 80 | 46 of 180 | 1,663; 410 | 0 | 13.3 |
| A | Hubs | | | | | Never began: the keys had already founded a cluster | | | |
| A | Hubs | 1.6 GiB | 6, 19, 50 | 26 | 74 | 22 of 180 | 342; 330 | 0 | 13.1 |
| B | Servers with shares in two steps and earlier hedges, `854c12e9` | 1.6 GiB | 5, 16, 59 | 29 | 84 | 57 of 165 | 3,817; 872 | 70 | 14.6 |
| B | Hubs | 1.6 GiB | 5, 11, 49 | 26 | 75 | 34 of 165 | 133; 412 | 0 | 14.3 |
| C | Servers with several on a machine, and frames gathered for 9 ms | 1.6 GiB | 2, 4, 21 | 20 | 55 | 5 of 165 | 189; 401 | 1 | 16.7 |
| C | The same | Default | 2, 5, 37 | 18 | 59 | 11 of 165 | 272; 205 | 0 | 16.8 |
| C | Hubs | Default | 1, 6, 43 | 18 | 50 | 4 of 165 | 253; 157 | 0 | 12.9 |

So the answer to the first question is no. In set C, the worst of ten jumps was 71 and 161 with servers, the latter at the zone's cut, and 256 with hubs.
Set C's hosts were calmer, so what several servers on a machine gain by themselves is known only against hubs: from 1.7 or 2.1 times their slow seconds to 1.3 and 2.8 times a much smaller number. That shows no gain.

The seconds of 1,663 and 3,817 had no slow statement in the zones that stayed. I infer that the client's budget for repeats was empty, since more than a tenth of its queries already took 50 ms.

### What a query waits for

45 machines at `--scale 0.1` and 5,000 queries a second, with no faults, had a p50 of 22, a typical p99 of 66, and one second of 50 over 100. Stolen time was 5, 15 and 44.
Of the sampled statements of 55 to 90 ms, 58% waited mostly for the clock. A server made 90 rounds a second, and a relay about as many, so their two pauses are about 10 ms of every query. That is the next thing to shorten: the two could share one rhythm.

A voter sent each of its servers about 95 frames a second, which was four fifths of its replication's messages.

## A range for each line, and passing clients on

`veltra` with `--pool` on one machine of 32 cores, for 20 s with a jump every 7. Builds ran alternately, from `2a288592`. No servers keep copies there, and no query failed.

| Nodes | Ranges | Seconds stolen in both sizes' runs | p99 in the worst 10 s | The worst second of a jump | Write p99 | Cores |
| --- | --- | --- | --- | --- | --- | --- |
| 24 | About 85 | 331; 4 | 17.5; 13.2 | 28; 29 | 41; 25 | 12.9; 11.2 |
| 24 | **322, one for each line** | 183; 2 | 14.6; 9.4 | 17; 14 | 32; 27 | 12.7; 11.4 |
| 200 | About 85 | 331; 4 | 528; 68 | 266; 91 | 360; 93 | 18.0; 19.0 |
| 200 | **322** | 183; 2 | 167; 43 | 46; 69 | 151; 64 | 19.7; 18.7 |
| 200, `--pass-clients` | About 80 | 0 | 9.0 | 9 | 24 | 9.2 |
| 200, `--pass-clients` | **322** | 0 | 9.7 | 19 | 30 | 9.5 |

Four times the ranges cost no CPU that shows, and halve a jump on 24 nodes. A cluster without cells is not cut so. `--pass-clients` still halves the cores of 200 nodes, so it stays.

## Wrong guesses

- That a slow statement's "network" was that. A hub's read of the clock was not counted as the clock's.
- That a zone's machines without voters are spare. After its return they are all empty, and six became servers just before their voters came back.
- That hiding the jump would be enough. Hubs spread a hot spot over all of them after a second, and one share's servers keep it. With under eight of those in a zone, that costs more seconds than jumps did.

## The rules in detail, as of 0.6.0

### The table

| | With standing copies | Without |
| --- | --- | --- |
| When | Machines have under eight cores, which their nodes may use whole, and each zone has two spare ones for each share | Otherwise |
| Shares | Whole [cells](../docs/internals/balancing.md#the-pool). Each takes at most a third of a node's memory, and 750,000 sensors for each core | One |
| Servers in a zone | 24 cores for each share, as far as spare machines go. Where those are few, the nodes of one serve different shares. There are more if the load needs them | Enough to keep them about half busy, or under a third if they have one core, and at least three |
| A server is replaced when | It is dead or draining. Also when its machine gains data or is kept waiting by its host, if another is spare | It is suspect, or its machine is kept waiting |
| It reads | Its own copies | The voters, and [copies on demand](../docs/internals/replication.md#read-replicas) |

A node with 500 requests a second of its own routes them itself. It reads the clock, and then the servers' copies if there are any.

### A query

Only a plain query of stored tables starts on a guess, and only under `READ COMMITTED` in a transaction that has written nothing.
Any other statement first reads the clock through a server.

The guessed time is never earlier than the statement's arrival, so `ts <= now()` misses nothing that was acknowledged before it.
Each answer from the clock gives an upper bound on cluster time, and the guess is the closest.

For each share, a node keeps links to two servers of its zone and one of another, and asks a later one while that is much quicker. It prefers one on its own machine.
Nodes that share a first server have different seconds, so a slow server's work spreads over all the rest.

### When a server fails

| Event | Response |
| --- | --- |
| It is slow or paused | Reads are [hedged](../docs/internals/routing.md#slow-dead-and-lagging-nodes) to the second server and then the third, which are preferred for a while |
| It dies, or stays silent | The next in the node's order takes its place at once |
| It reaches no replica, or no majority of keepers | It says so after 400 ms, and the next is asked. That alone is no ground for `58000` |
| It is overloaded | It refuses, and its nodes [hold back](../docs/internals/routing.md#overload) |
