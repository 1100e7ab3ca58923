# The generator's pool through a loss and a return, and its cost

**The problem.** Four faults of `shoal bench` had spoiled runs on many machines: [three in the pool](where-the-time-goes.md#three-faults-of-the-generator), and [one in dealing nodes](bugs/the-benchmark-reported-a-sound-store-as-failing.md). A model read it for more. None of this is a gain of the store, so compare releases with one build of the generator.

## The pool

It was a channel on which all connections waited. It is now a list of idle connections, with one mender for each node.

| When | What it did | What it does |
| --- | --- | --- |
| A node falls silent | Each of its idle connections took a query, and put it at the back of the queue | They are set aside, and queries keep their order |
| The same | All repeats went to the one node that had answered last, which may have four connections | Each takes the connection that was freed last |
| The same | Slow queries could have used up the repeats that lost ones need | Half of the savings are kept for silent nodes |
| A short stall ends | Connections looked for that every 25 ms | The first answer brings them back |
| The generator itself stands still | Every node passed for silent, and all queries on their way were repeated | It reads for 5 ms first |
| The pool is full | Repeats took a tenth of it | Only a node that is silent for 100 ms has its queries repeated |
| A node returns | All broken connections logged in at once, and those that had died while idle failed a query each | One at a time is checked, or logs in |
| The run begins | Gateways were as far behind as the slowest client's load and logins had taken | They catch up once more |

Two rows were measured, on shared cores. The others are from reading. Those of the pool have unit tests, and the last row has none.

- **A return.** Six nodes had 2,000 queries a second on 600 connections, and a zone was cut off for 11 s. The most logins at its two nodes in 0.1 s were 81, 54 and 20 before, and 9, 8 and 5 after. No query failed, and the host's noise hid any change of the p99.
- **A full pool.** A client with 36 connections repeated about 4,700 queries in every run, which is its whole budget. It repeated 2,300 in the one later run that the host left alone.
  The first try spared the pool unless the node was silent in the usual sense, for 15 ms. That changed nothing: a node with four connections is that silent whenever a query is slow.

**Cost.** A node that returns gets its share of queries over some seconds, so a run no longer shows how it takes a crowd of logins.

## CPU

One client took 0.99 cores for 4,000 queries and 100,000 readings a second. Its profile is flat, and nothing in it was changed:

| Sending and reading queries | Go's scheduler | Posts: encoding and gzip; HTTP | Checking answers |
| --- | --- | --- | --- |
| 33% | 20% | 11%; 11% | 15% |

System calls are 35% of the whole, and cost more on separate machines. Fewer of them would take batches of queries, which add delay, or several on one connection, which no dashboard sends.

One cost grew with the whole run, and not with a client's share: every client read every write from JSON, and the first sent all of it to each. Entries are now two varints.
In `BenchmarkRounds`, 24 clients at ten times the load together took 73, 76 and 70 ms of one core for a round of 25 ms. They now take 10.3, 10.1 and 10.2. That saves each a tenth of a core, and the first most of its packets.

The first client also searched all nodes' metrics with a pattern that began with `^`, which tries every byte. It now begins with plain text. That was not timed.
