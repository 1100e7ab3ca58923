# Senders that give up at once keep a starved cluster down (open)

**Found by** a model that worked on [overload](../excess.md). It said that a cluster whose cores are filled by ingest refuses for as long as its load lasts (K844 is an earlier sighting).

**What does it.** Six nodes were held to one core for 20 to 25 s, under a load that takes about three. Each figure is one run's mean over 18 s of that, on a shared host whose speed varied.

| Load | Senders give up after | Readings saved a second, thousands | Queries answered a second |
| --- | --- | --- | --- |
| 150,000 readings and 6,000 queries a second | 30 s | 145 | 2,341 |
| The same, and queries are repeated | 5 s, as Telegraf does | 132 | 656 |
| The same | 0.4 s, which doubles, as under `--faults` | 95 and 43, and under 10 beside other work | 651 and 441, and about 250 |
| 900,000 readings and 500 queries | 30 s | 557 | 382 |
| 1,827 ranges on four such cores, with 75,000 readings and 3,000 queries | 30 s | 89, with a backlog | 1,257, and 1,455 elections |

So ingest that fills the cores is no collapse: it goes on, and queries get what is left. Most of those answers were seconds late, as they had waited in the client's pool. Nor are thousands of ranges one any more, though about half of their posts were refused.
The collapse takes senders that give up sooner than a starved cluster can commit, which was about half a second. Each post is then saved and compared several times before an answer counts.

**Two attempts,** in [a patch](../attempts/strained-nodes-queue-small-writes.patch). A node whose small writes take 400 ms while it is short of cores lets in only a window of them, and the rest queue.

| Queue | Readings saved a second, thousands | Why |
| --- | --- | --- |
| Oldest first, 6,000 readings for each core | About 35, beside 43 without it | Probably each post's turn comes as its sender gives up |
| Newest first, 3,000 | 23 | Queries take what is freed, so a commit is no quicker, and the window bounds the rate. Setting aside the bodies that queue took 13% of the CPU |

**What is left to try** is to refuse queries until writes are quick again. Queries took about 30% of the core, so that could not have bought much, and it would let writes stop queries.

**Shown by** `scripts/bench-event cpu-shortage`. Senders should wait for 5 s or more.
