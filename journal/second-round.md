# The second round of a write

## The problem

A write is answered once it is [on all three voters, or a majority has logged its commit](bugs/a-false-vouch-lost-writes-in-silence.md). With a voter down, a lone `INSERT` took 5.4 ms in place of 2.2, and with a slow disk 12.4 in place of 5.3.

## The round itself cannot go

Take a leader L, a voter F, and a third that is down. Suppose that L answers a client without writing anything after F's acknowledgement.

| | What happens |
| --- | --- |
| A | L and F sync an entry, and L answers. L loses its power. F is rolled back to before the entry, and somebody vouches for it |
| B | L syncs the entry, and loses its power before F has it. F reboots, and somebody vouches for it, rightly |

All three disks are the same in both. In A, L holds an acknowledged write and must stop when it returns. In B it must rejoin, or every true vouch under load leaves two histories.
So L must sync something after it has heard from F. The same holds with the two exchanged.

Only the second round trip is avoidable: F could log the commit once L says that it has synced. But a logged commit is a released one, which only the leader can tell. That would need a second index in the log, for one round trip of two. It was not built.

## The wait before it could

The other voters got 8 ms, but that was checked only at ticks, so 8 to 24. And any write that they won in that time made the next wait again. A voter that is 6 ms slow thus set the pace of every write.

They now get what the second round would take, which is the mean commit, by a precise timer. A write that is not urgent also leaves them the time until two commits before its stamp is due. The round is then hidden, and often not needed.

One client's writes in the replica's simulation, in ms. With three steady voters they take 1.10.

| The third voter | Before | After |
| --- | --- | --- |
| Has a disk of 6 ms | 6.9 | 1.9 |
| Has a disk of 20 ms | 2.3 | 1.9 |
| Is held for 25 ms at every other write | 9.2 | 2.0 |
| Is down | 2.1 | 2.0 |

In `BenchmarkHotRange`, with hops of 1.3 ms, a post to a range that closes ahead takes 31.2 with all voters and 31.4 with one away. So a zone's loss costs such a range no time, but a quarter more frames.
Ranges that close on demand still pay a round trip and a sync for as long as a voter is down.
