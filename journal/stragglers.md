# Stragglers: machines that stand still now and then

## The problem

Of 90 one-core virtual machines, a fifth lost 20 to 60% of their time to their hosts, in pauses of 50 to 700 ms. When a zone was then cut off, readers waited 900 ms for stamps to close, where the simulation had 60.
The simulation's machines had always been steady before they failed. Three mechanisms learn from false alarms, and each had learned to wait.

## Changes

Each row is a simulated case with that change alone.

| What had been learned | Change | Before | After |
| --- | --- | --- | --- |
| A leader whose pauses grow slowly stretches its own time limit, up to 1 s, and leads on | A voter campaigns once the leader has been silent for longer than any peer allows the voter itself. The other voter does not apply its own stretched limit | Readers waited 201 to 292 ms | Under 110 |
| A read replica that has often been late gives its feeder up to 3.2 s | That holds only while entries still come. A silent feeder gets 50 ms for each level | Copies had not moved 300 ms after the loss | All had |
| One quick answer, asked for every 100 ms, made a keeper one of the usual three | Those stay for 2 s, unless one is late | 163 of 4,000 reads needed a hedge | 10 |

Suspicion itself keeps its stretched limit. It makes a leader refuse writes, so two straggling followers would otherwise look like a lost majority. A lower cap on the limit was rejected for the same reason.
At first a voter could take over at any time. Where whoever leads is the one that stalls, 100 stalls then caused 31 elections in place of 7, and 29 with 2 s of grace for a new leader. A voter that was itself deposed now keeps out for 20 s.
I expected a straggling *follower* to delay a failover too, since both survivors had to time out. The case written for that passed before any change.

## A hot range's leader

A paused leader costs its readers 65 ms, and a hot range has most of a second's queries. A shorter time limit for all would move every range of a node at each such stall of a busy machine.
So only a range with eight waiting readers is hasty, and only against a leader that has been steady, on a quick disk, and once in 2 s. Its readers wait 34 ms.

The independent check had seen 70 to 294 ms under pauses, on a machine that was far short of CPU. On eight cores of their own, before this change, six nodes that were each paused in turn under a fifth of `veltra` had a p99 of 44 ms in the worst second.

## A clock that stayed down

On 492 machines with about 2,000 nodes, a zone returned. The meta range's leader, saturated by that, was moving keepers back there, which stops the clock until it has finished. The clock then had no majority for 70 s, until the run was ended.
A node backed off only for reads that it had already sent. Each new read still started a round, and after 700 ms a hub sent that to both its relays and all five keepers: 186,000 messages a second in all.

The pause now doubles with each unanswered round beyond twelve. Counting rounds, and not the time since an answer, also covers keepers that answer everything seconds late. With six, a read that had lost both relays took 38 ms, past its limit of 30.
A large cluster also waits two minutes before a change that only spreads its keepers.

## Known issues that went

| Issue | Cause | Change |
| --- | --- | --- |
| A learner that stays far behind holds up repair | It was neither promoted nor given up | One that loses little ground is promoted, and so is any in place of a dead voter. One that gains nothing for 15 s is given up |
| A node with no replica cannot write if its link to the leader is cut | Members only named the leader | After 400 ms of silence, a member passes the command on, as a hub does |
| Two voters are apart, and the third has a very slow disk | They started new terms while its vote was being synced. And a leader that was demoted told nobody, so an idle range waited 30 s | A voter says that it is syncing, and supports nobody else meanwhile. A leader that steps down says so |

The first one's test never had a learner: the move was refused, since the node did not answer within 2 s. Its successor slows the link once the learner is there.

A search of 1,000 new seeds found one more. A leader was deposed while a change of members was committed and not released, and had the longest log. Raft lets no such replica campaign, and it forgot that commit
only on hearing from a new leader, so the range had none for good. It now also forgets it before it campaigns.

## Not done

- **An interrupted commit while the meta range is down.** Its records could be judged by reading all of them, but a record does not name the others, and a reader would then depend on other ranges' majorities.
- **A commit across ranges while most disks stall.** If `Decide` gave way, the readers of its rows would still wait for the confirmation, and `PendingFloor` would need a bound that no stall has.
- **An election or a change in flight while most disks stall.** A split now also waits if only its leader's disk has stalled.
