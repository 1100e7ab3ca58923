# Hundreds of nodes on one machine

> **Partly replaced.** Hubs are now [servers](servers.md), and passing clients on has been [off by default](bugs/passed-clients-ended-with-another-node.md) since 0.5.0.

## The problem

At the full `veltra` load on 32 cores, 200 nodes took 17.8 cores where six took 8, and 1,000 nodes let most queries time out. The benchmark connects to every node, and a node with 20 queries a second
sleeps between them. Each request wakes it twice, with nothing of it left in any cache.

With 500 nodes on 16 cores, the quiet nodes took 7.1 cores for 7,000 requests a second. Their profile was flat: system calls a quarter, Go's scheduler and monitor thread 30%, and the rest SQL at about a fifth of its usual speed.

**The roofline.** Two wake-ups and four system calls are about 170 µs, or 3.8 cores for `veltra`, before any SQL. So no tuning of the quiet node reaches twice the cores of six nodes. It must not be woken at all.

## Options

| Option | Verdict |
| --- | --- |
| Fewer wake-ups for each request | [Done before](wake-ups.md). What is left is the cold caches |
| Refuse earlier at the quiet node | Reasoned. It would end the collapse, and serve no more |
| Several nodes in one process | Reasoned. It shares code and the poller, but `cluster.json` promises each node a process that can be killed, paused and restarted alone |
| Lend a socket for each plain query, and take it back if the borrower dies | Reasoned. It alone keeps every node a unit of failure, but each session's state would live in two processes |
| **Pass the socket to the node's hub as it is accepted** | Built |

Any node can serve any client, so a socket that has not been read can go to any process. Three things had to follow it:

- A cancel request comes on a new connection, which may reach another node. It now goes to the node that has the session, which also makes it work behind a load balancer.
- `/metrics` and `/ready` are about the node that was asked. Only connections that begin with a write are passed, and a hub sends any other request on one back.
- A connection stays where it went, so there must be enough hubs before any load. `shoal local` gives the nodes a sixth of the cores each, and there are enough hubs to use all.

## Figures

Full `veltra` on 32 cores and a real disk, with two minutes preloaded, a jump every 12 s, and 26 s measured. Each is one run, with no failed query after the change. Times are in ms.

| Nodes | | p50 | p99 | Worst 10 s | Worst second | A write's p99 | Cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 6 | | 2.7 | 7.2 | 8.0 | 14 | 30 | 8.3 |
| 200 | Before | 4.6 | | 13.6 | 24 | 38 | 17.8 |
| 200 | After | 3.2 | 9.8 | 10.2 | 23 | 33 | 11.6 |
| 1,000 | Before | | Most timed out | | | | 25.3 |
| 1,000 | After | 3.6 | 13.2 | 14.5 | 71 | 42 | 15.0 |

The larger share of cores also shrank the pool from 15 holders to nine. That was not measured apart. Of 1,000 nodes' cores, 2.2 are the idle nodes' gossip and upkeep.

At `97eb9f6a`, with all other work of this release, 6, 24, 200 and 1,000 nodes had 7.4, 13.7, 9.3 and 12.9 in their worst 10 s, on 7.4, 13.3, 11.2 and 14.1 cores.
Writes alone on 200 nodes went from 7.9 cores to 6.8 with this change, on a starved host, and to 4.65 once posts shared the log's beats. The target is 4.

## What it costs

A hub that is killed or paused takes along connections that were made to other nodes. With the flag on 20 nodes, an independent check found no wrong answer, but each fault or drain of a hub failed 47 to 172 queries of other nodes' clients, and none without it.
It was first on from 48 local nodes. Release 0.4.0 had it on from 128, and four to a core. It is now [off unless it is asked for](bugs/passed-clients-ended-with-another-node.md).

**These runs no longer exercise the path from a quiet node to its hub.** They say what many nodes cost on one machine, and nothing of many machines. The default settings and `scripts/bench-machines` still take that path.
