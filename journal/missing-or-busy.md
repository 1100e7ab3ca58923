# Telling a missing majority from busy nodes

## The problem

`58000` sends an operator to look for dead machines. Healthy clusters gave it when they were starved of CPU, and on 910 machines during a first load.
Six nodes on one core, beside 40 busy loops, gave 842 of them in 40 s, more than twice as many as `53000`.

## Why

It was the default. Any trouble that lasted 1.5 s was a missing majority, unless one of five signs said otherwise: a recent refusal, a congested peer, a scan, a recent answer or a
recently named leader. Starvation removes those very signs, since it causes elections and suspicions. A hub also said `58000` after 400 ms of silence, only so that the next
would be asked, and that word then reached the client.

## Options

| Option | Verdict |
| --- | --- |
| Add a sixth sign, such as the machine's load | Reasoned only. The next kind of slowness would need a seventh |
| Count any frame from a peer as life, in the transport | Reasoned only. It misses an old disk, a one-way partition and voters that cannot reach each other, in all of which the process is well |
| Demand evidence against most voters | Chosen |

A voter is missing if it has ignored probes for a second, or says itself that it is no part of a majority. Every measure leaves out the time in which its own node did not run. The clock applies the same
rule to its keepers, and a relay passes its own silence down. That replaced the router's separate record of an outage. A hub's early refusal has a code of its own, which no client sees.

| Same run | `58000` |
| --- | --- |
| Before | 842 |
| Evidence for ranges and the clock | 4, all the clock's |
| The clock leaves out its own late timers | 0 |

## Wrong guess

I judged only at the deadline. In the simulation, 88 requests that had waited through a real outage then got `53000`, because the voters answered a probe in their last moments.
A request now keeps what it found out.

The price: an outage that begins in a request's last second gives it `53000`.

## Why there is not one failure detector

I meant to give a node one table of its peers' health, fed by the transport, and one routine for hedging. Reading each user showed that they ask different questions. None of this was built.

| Who | Must notice | Within | A shared table would |
| --- | --- | --- | --- |
| Raft's host | That the peer's Raft loop runs, and hears this node | 60 ms | Keep a leader whose loop is stuck, since its sockets still answer |
| The router | That a request is answered | 60 ms, and only for nodes that it uses | Trust a peer that sends but does not hear |
| The clock | That a keeper answers as one, which a forgetful keeper does not | 2 to 24 ms | Be slower than its limits, and count keepers that do not count |
| A follower | That entries arrive, whoever is up | 25 ms | Miss a feeder that is well and late |
| Gossip | What everyone thinks of nodes that most never talk to | Seconds | Have nothing to say of them |

The hedgers differ as much. The router's asks another node for some keys. The clock's is only its next round, sent to more keepers, with no state and no goroutine. The meta range's could wait on the router's suspicions
instead of a timer, but that takes as many lines as it saves, and a node needs the meta range before it has a router. What the users can share is the rule for blame, above.
