# Where a flood's time goes, and why moving rejected readings is slow

## A flood in requests of 260

The aim was 8 million readings a second on eight cores, with three copies. That allows 1 µs a reading. **It was missed.**
One profiled run of `flood`, for 10 s on a machine whose other cores were busy, took 3.2 million a second, or 2.4 µs each.

| Part | Share | ns a reading |
| --- | --- | --- |
| Applying, on three replicas. A third of it finds each reading's column | 35% | 840 |
| Decoding lines | 13% | 310 |
| Routing: the queue, encoding, sending and the commit wait | 13% | 320 |
| `net/http` and its sockets | 12% | 300 |
| Checkpoints | 6% | 140 |
| The replica loop, links, collection and the rest | 21% | 500 |

Applying and checkpoints use up the whole allowance by themselves. With a receiving node that cost nothing, the figure would be 5.2 million.
So series ids in the log come first, and the receiving node second. Its profile is flat: no function of Shoal's there has over 2%.

| Change | Gain |
| --- | --- |
| Finding separators and reading timestamps eight bytes at a time | 150 to 135 ns a line when warm, as the best of 1,000 passes in three alternating runs. That is about 1% of a flood |
| Weighing a small request's readings once, in place of three times | At most 0.7% by the profile. Not measured by itself |
| A run repeats neither its device nor its time | Two bytes less for most readings, of about ten. Decoding is no quicker: its time is spread over every instruction |
| Sharing sensor names between lines, and filling readings in place | Slower: 221 to 256 ns a line against 195 to 229, on a busy host. Dropped |
| Finding a device once for all its runs, and naming a column's archive only before a fold | Within the noise of `BenchmarkGateways`. Dropped |

Series ids were not built after all. Finding devices and columns by name is 4% of a flood. The other 6% of that step loads the columns' memory, which an id would not spare.
And every receiving node would need a table of the fleet's 2.4 million names, at one cache miss for each reading.

One frame for each leader and beat was not built. Sending and receiving all messages, Raft's too, is about 5% of a flood.
A second, fused loop for usual lines might halve decoding, which is 6% of a flood, but the scanner has only just become one.

## `shoal.backfill`

Moving 500,000 late readings took 26 and 31 s on one node with two shared cores, where `COPY ... (BACKFILL)` took 0.9 s. This is unchanged.

| Part | Share | Why |
| --- | --- | --- |
| Deleting the rows | 47% | Each is a row of a transaction, and taking one out of its pack of 256 decodes and encodes the rest |
| Reading them | 24% | 15 µs a row, nearly all of it in building the replica's batch. Each page seems to build it again; that was not confirmed |

Mending either leaves it over ten times slower. It needs a command that drops the packs of a sensor and a span of time, up to a stamp, and a read that returns packs as readings.
