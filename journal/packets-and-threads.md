# Packets and threads on busy hosts

Both questions need separate machines, since one machine pays little for a packet and its host is mostly calm. Hosts change from minute to minute, so the variants took turns within one run, on all machines at once.
Times are in ms. The runs are among [those of 0.7.0](figures-on-machines-0.7.0.md).

## Fewer packets on one-core servers

A server spent 22% of its machine computing and 40% sending. It sent 1,000 batches and 140 replies a second, and 1,800 packets, so a third of its packets were bare acknowledgements.
Its rounds of the clock kept their quickest tempo even on a full machine.

90 machines ran 10,000 queries a second, in [turns of 10 s](attempts/fewer-packets-on-servers.patch), four of each. Each row includes the one above.

| Variant | A server's packets a second | Its rounds | Sending, % | Client's p50 | p99 in a typical second |
| --- | --- | --- | --- | --- | --- |
| As it is | 1,531 to 1,615 | 233 | 33.0 | 13.4 to 17.0 | 50 to 69 |
| `TCP_QUICKACK` off after each read and write | 1,456 to 1,601 | 227 | 32.9 | 14.8 to 18.6 | 60 to 71 |
| At least 5 between rounds | 1,405 to 1,457 | 192 | 31.3 | 15.0 to 19.6 | 64 to 70 |
| At least 10 | 1,388 to 1,457 | 153 | 31.5 | 17.2 to 21.4 | 59 to 75 |

**None was kept.** I had reckoned 8% of the packets for the option, and 25% for the gap. They gave 2% and 7%, and the gap costs 2 to 4 ms.
Linux acknowledges every second small segment, and any after 40 ms, so only a transport without TCP's acknowledgements would save that third.

## All threads where a host holds cores

On four-core machines that lost under 35% of their time, a second with a garbage collection had two to five times as many queries over 50 ms. A node there ran on one to three threads, as [threads.md](threads.md) chose on a quiet host.

Twelve machines ran `veltra` in [turns of 20 s](attempts/threads-and-collections-in-turns.patch), three or four of each. Cells are the percentage of queries that took over 25 and over 50 in their node, by the time that their machine lost in those 10 s.

| Variant | Under 10% stolen | 10 to 35% | More | Computing and sending, % | Client's p50; p99 in a typical second |
| --- | --- | --- | --- | --- | --- |
| Threads follow the queue | 0.38, 0.11 | 4.4, 0.75 | 27, 5.6 | 41.1 | 13.1; 57 |
| **All four threads** | 0.19, 0.00 | 2.8, 0.31 | 26, 6.2 | 42.6 | 11.9; 52 |
| 1 GiB of slack, and so hardly a collection | 0.24, 0.01 | 2.8, 0.33 | 25, 4.8 | 40.5 | 12.0; 54 |
| Two threads | 1.64, 0.33 | 8.9, 1.46 | 40, 11.6 | 39.6 | 14.3; 67 |

My guess had been the opposite: that a collection on all cores uses up the machine's share of its host, so that fewer threads would help.
All threads gain as much as no collections do, and cost no memory. A node now keeps them while it has its machine to itself and that loses 5% of the time that it wants. Nodes that share a machine are unchanged.

Nothing helps a machine that loses over 35%. Its own clients wait for it at each of a query's wake-ups, and they are most of the slowest 1%.
