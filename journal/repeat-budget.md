# One budget for retries, hedges and probes

## The problem

On 600 nodes a read made 6.6 requests. Each limit in the router was sensible alone: hedges had a budget, probes a pace for each peer, rounds
a back-off. But a replica that was 12 ms late refused, and each refusal was a free request to the next replica. When the leader was the cause,
every read walked through all of them, just when they had least time.

## What replaced what

| Before | Now |
| --- | --- |
| A budget for hedges; none for retries or probes | One budget: a tenth of first attempts, plus a small allowance |
| Wait 12 ms, refuse, try the next; wait longer after two | Wait at the first replica. A hedge, paid from the budget, finds out if another is ahead |
| A penalty for lacking data; turning to voters after two; sparing the leader of many replicas | One mark, "avoided", whose time doubles |
| A refused node told when to come back, from a timetable, and also a window | The window alone |
| Detours, with rates that decided when to dial | Nothing |

With the timetable gone, holders under ten times their capacity still answer 99.6% of it in the simulation, with 1.01 messages an answer.
A read of a range with no majority takes 13 messages, where the test allows 24. Under load, through hubs, it takes 4.6 in all.

## Wrong guesses

**One allowance for all nodes.** At 12 repeats a second, a node that was cut off for 100 ms from six replicas took 0.9 to 1.5 s to find them
again, since it could not pay for the probes. But 60 a second would let a quiet node with 20 queries a second triple them, and there may be 2,000
of those. A node with hubs has only four others to watch, so it gets a tenth of the allowance.

**One measure of a peer's delay.** Once replicas held reads for a late leader, that wait counted as their delay. A paused node was then given
200 ms to answer a probe, and a wide read sat on it. Silence is now judged by round trips alone, and replies say how long they were held. The
same figure keeps one stuck range from closing the window to a hub that serves all the others.

**A fixed cost for each request in flight.** After a flood, a gateway sent all its reads to the first holder that it had measured afresh, and
6 of 20 seeds had a read over 30 ms. A request now costs its query's usual work, and none has.

**Trusting a leader's word for 58000.** A leader that has lost both its followers goes on naming itself while it gets only reads. So 1,836 of
2,712 refusals said "overloaded". The asker now also counts the voters that it suspects.

## What remains

A node that is starved for seconds cannot be told from one that is down. On a machine with five times more work than cores, leaders change
constantly, and some requests get `58000` although every node is running.
