# A backlog at the hardware's rate

## The problem

A backlog loaded 1.5 to 1.9 times slower in 0.6.0 than in 0.5.0, while most cores were idle. Thousands of gateways each had a connection, and 32 sent at a time.
Such a loader goes only as fast as it is answered. But each of its connections rests for hundreds of milliseconds, so each looked [patient](tempo.md#who-may-be-kept-waiting).

`scripts/bench-backlog` is that load. All figures are of six nodes with four cores each on a quiet 32-core EPYC, in loads of 3 s, with `CORES=4`. The count and the sum of what was saved were right in every run.

## Where a post's time went

These are single runs of 2,000 gateways, 32 senders and posts of 1,000 readings. Times are means in ms, from a build that listed posts in `pg_stat_statements`.

| | Million readings a second | The clock | The commit | Its own work | Cores | Posts of 100: thousands a second | `INSERT`s of 200 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.5.0 | 3.7 | | | | 8.2 | 465 | 589 |
| Before | 2.1 | 2.2 | **11.3** | 0.3 | 4.0 | 247 | 458 |
| No write is patient | 4.1 | 2.2 | 4.2 | 0.3 | 7.4 | 550 | 597 |
| **Also, no pause between rounds** | 4.7 | 1.2 | 4.4 | 0.3 | 7.9 | 712 | 800 |
| Also, ten small entries in flight for a range, and not two | 4.8 | 1.0 | 4.3 | 0.3 | 8.7 | 684 | 822 |

So the suspect was right. A node that leads no range which is read beats every 16 ms, and a patient write waited for that.

## The rule

| Option | Verdict |
| --- | --- |
| Judge the rhythm by the client's address | Reasoned. A loader's next post goes to another node, which has not seen the last answer |
| A post of old readings is never patient | Chosen, on every node. It misses a loader of fresh readings, and the first read of the clock comes before parsing |
| **A node with under 50 reads a second keeps no write, and hurries its rounds** | Chosen. Patience saves cores for queries, and there are none |
| The same under 25 reads a second for each core, as the allowance counts | Reasoned. A fifth of `veltra` would count as few on nodes that see 32 cores |

A cluster with servers keeps its pace, since its relays serve other nodes' queries. A node whose tempo is Full keeps no write either, but does not hurry.

## Where it stands

Three runs of each in turn, in thousands of readings a second.

| Load | 0.5.0 | Now |
| --- | --- | --- |
| 32 senders, a new cluster | 2,644, 3,738, 3,204 | 3,848, 4,432, 4,359 |
| The same again | 2,826, 3,522, 3,351 | 3,841, 4,698, 4,278 |
| Posts of 100 | 424, 516, 478 | 648, 686, 633 |
| 4 senders | 645, 756, 688 | 745, 754, 719 |
| 256 senders | 6,174, 7,881, 7,076 | 8,962, 9,003, 10,358 |
| `INSERT`s of 200, on 400 connections | 563, 574, 572 | 827, 763, 834 |

That build hurried from a post's write on. The final one does so from its arrival, and on another machine had 4,690, 4,342 and 4,507 in the first row. On a third it had 3,224, 4,117 and 4,069.

**It is 1.3 to 1.4 times 0.5.0's rate, and the target of twice is missed. The disk stands in the way.** A lone post takes 2.8 ms, of which its commit takes 1.7, so 32 senders could at most load 11 million a second.
A node syncs its log and then its marker, one batch at a time. Under load a write first waits for the batch before it, at the leader and at a follower. These are single runs, and only to show that:

| | Posts of 1,000 | Their commit, ms | Posts of 100 | Their commit |
| --- | --- | --- | --- | --- |
| Now, the median of three | 4,278 | 5.0 | 648 | 3.3 |
| The marker is not written, which [loses a promise](tempo.md#what-did-not-pay-or-was-not-built) | 5,189 | 3.7 | 879 | 2.2 |
| The data is in memory | 6,780 | 2.6 | 1,403 | 1.2 |
| [All threads](threads.md) run | 4,618 | 4.8 | 709 | 3.2 |

The last is within the spread of the first, so it was left. Syncing one batch's marker beside the next batch's log would keep the promise, and by arithmetic save about 0.4 ms. It was not built.

## What it costs

A node that only takes writes now spends rounds and syncs on them as 0.5.0 did, and more: 5.0 cores for the posts of 100, where 0.6.0 took 1.8 for two fifths as many.
Beside queries, a loader of fresh readings over many connections still looks like so many gateways, and waits for the beat.

The main job pays nothing that shows. This is `scripts/bench-writes untidy --duration 14s`, with its backlog in the seventh second, three times each in turn. One build had a switch for this change and for [offers](offers.md).

| | Without | With |
| --- | --- | --- |
| Query p99, ms; in the worst second | 19.5, 16.3, 16.5; 53, 37, 29 | 17.5, 15.9, 15.2; 25, 32, 27 |
| Cores | 10.5, 10.2, 9.7 | 9.6, 9.7, 10.1 |
| The backlog was in after, s | 2.6, 2.6, 2.3 | 2.1, 1.6, 2.6 |
