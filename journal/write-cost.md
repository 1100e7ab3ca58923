# The cost of a write

## The problem

`scripts/bench-writes flood` took 3.0 million readings a second on eight cores, and the aim was 8. **It is missed again.** The figures are at the end.

A 260-reading post may then cost 260 µs on all three nodes together. I first read the flat profile as cache misses. But loops whose data are warm, such as decoding a command,
were as slow in the cluster as in a benchmark on busy cores, and twice as slow as on an idle machine. A busy virtual core seems to be half of a real one. So instructions count as much as misses. There are no counters in this machine to confirm that.

| Part | ns a reading, before | After | Floor, an estimate | The floor is |
| --- | --- | --- | --- | --- |
| Decoding lines | 255 | 130 | 30 | 90 bytes, in assembly |
| Sorting and encoding | 95 | 70 | 20 | |
| The client's socket | 95 | 90 | 80 | Two reads and a write |
| The rest of a post: HTTP, admission, two waits for the clock, routing | 445 | 325 | 60 | One goroutine that never waits |
| Links, Raft and its log | 280 | 275 | 100 | Several posts in each entry |
| Decoding the command, three times | 110 | 70 | 20 | Columns of a fixed width |
| Finding columns and appending, three times | 410 | 245 | 110 | 380 cache lines a post, at 20 ns |
| Folds and checkpoints | 340 | 310 | 150 | |
| Collection, new memory and Go's scheduler | 410 | 370 | 100 | |

Each column is one profile of three nodes on six cores, and they cover different seconds of a run, so the last two rows say little. The floors add up to 670 ns. The aim therefore needs nearly every row at its floor.

## What was built

| Change | By itself |
| --- | --- |
| A decoded line is kept as a form, with its device, numbers and time blank. Lines that fit one are not cut up again | `BenchmarkDecode` on busy cores: 250 ns a line to 154, and to 122 with a guess in front of the hash. Forms last for one body, so nothing can make them stale |
| A connection that repeats its headers is served without `net/http`'s loop, and its token is checked again only when the catalog changes | About 100 ns a reading by the profile. With 5 readings a post, all changes together gave only 107,000 to 117,000 a second |
| Devices are found by the last bytes of their names, which a group keeps as one word each | With the next row, 7 to 13 ns of 144 to 277 in `BenchmarkGateways`. I had expected a third: the stalls moved to the next loop |
| Plain runs are appended in one loop, and decoded in one that calls nothing | That loop still has 250 instructions, many of them spills |
| Posts enter in groups of 16, not 4. Each group sets a timer of the kernel's | 1.3% of the profile to 0.3% |
| A request's names are sorted, and its readings placed by counting | `BenchmarkSort`: 183 ns to 40 for ten rounds of 50 fields, and 308 to 68 for one device's 2,000 tags. Scattered devices with one reading each lose: 88 to 100. With Go's maps those took 192 |
| Open blocks of long floats are extended, as those of decimals were | `BenchmarkGateways/float32`: 337 ns to 246. A block whose values differ only in their last digits is still encoded anew, to keep its spread exact |
| A column's text sensors share equal dictionaries of one text, and a known text is appended in the plain loop. Each had taken four cache misses, and each quality tag is such a text | `BenchmarkGateways/statuses`: 553 ns to 167 |
| A short way to read ISO timestamps | They were 4.5% of a flood by `COPY` and `INSERT`. Not measured again |

`&p.field` makes Go read the start of `*p`, to test for nil. So a prefetch of a field first waited for a miss of its own.

## What was not

| Option | Why |
| --- | --- |
| No longer log for a column with a backlog, to spare 2.5 GB of new memory | Tried: 2,108 ns a reading against 1,962 |
| Series ids in the log | A device now costs one comparison of words, and a sensor's name one for each group. What is left is loading the columns. The receiving node would also need a table of the fleet, at a miss for each reading |
| A command in columns of a fixed width | About 7% by counting instructions, for a third format, and half as many bytes again for long runs. It is the best next step |
| One command for all the posts that a node has for a range | A flood has two or three such at once, and live load one. Their deadlines and failures would be tied together |

## Shapes that nobody tuned to

One client posted to three nodes on busy cores, before the changes to sorting, floats and dictionaries. These are µs of CPU a reading, in one run. Plain posts of 1,000 took 3.6, most of it for waking the nodes.

| Shape | µs | Most of it is |
| --- | --- | --- |
| Telegraf's OPC UA input, with a text for each number | 3.1 | |
| The same or plain posts sent again | 7 to 8 | Comparing with what is stored |
| Old times, in order, with `late_readings = 'store'` | 7 | Checking that they are vacant |
| Texts that never repeat | 33 | Each rewrites its sensor's dictionary, of up to 4 KiB |
| Late readings, one for each sensor | 40 | Each is a row of its own |

The last two are still that slow.

## Where it stands

| On 32 virtual cores, in turn | `1c3e3e9b` | After |
| --- | --- | --- |
| `flood` for 10 s, million readings a second, before the changes to sorting, floats and dictionaries | 1.95, 3.02, 3.00 | 2.55, 3.97, 4.22 |
| `round-flushes` for 14 s, write p99 in ms. The host withheld CPU in all runs but the last | 4,686, 3,162, 234 | 354, 244, 202 |

The later builds have other changes too. The first pair of floods ran on a new machine, whose host had yet to supply its memory.

A joint flush is still far from its 100 ms. It seems to be plain lack of CPU, with the generator's own burst on the same cores: the slowest posts waited 51 ms to enter and read the clock, 32 for a turn, and 52 to commit.
Its profile showed that few posts were served as repeats, since one pool of connections carries both plain and gzipped ones. A connection now keeps two heads.
Also, a crowd now asks for a thread for each 160 that wait, not 32. Groups of 64 gained nothing.

| Half of `round-flushes` on 16 cores, in turn | Before those two | After |
| --- | --- | --- |
| Cores | 6.1, 4.9, 5.7 | 5.5, 4.6, 4.9 |
| Write p99, ms | 136, 129, 133 | 132, 119, 173 |

## A joint flush was not only short of CPU

A profile cut into 10 ms showed that I had been wrong. The generator took 4 of 8 cores for the first 30 ms. For the next 80, the nodes used 1.5 cores each, and over two cores were idle.
Two limits held them: the readings that a node lets go on to the log at once, and its threads, which rose only if posts queued at the turnstile. The generator spreads its posts over 30 ms, so few did.

Variants were switched every 3 s within one run. Each figure is the median second's longest write, and then its query p99, in ms.

| Variant | Half the load, 3 nodes, 16 cores | 0.3 of it on 8 cores | All of it, 6 nodes, 32 cores | That, flushed every 5 s |
| --- | --- | --- | --- | --- |
| 3,000 readings a core | 125; 22 | 137; 27 | 200; 56 | 414; 63 |
| 12,000 | 129; 26 | | | |
| 3,000, and all threads always | 126; 21 | | | |
| 12,000, and all threads always | 91; 26 | | | |
| 12,000, and a thread for each 24 posts that wait or arrive in 10 ms | | 120; 30 | 164; 26 | 285; 116 |
| That with no turnstile | | 112; 35 | 189; 50 | 387; 158 |
| **6,000, and those threads** | | 123; 31 | 160; 32 | 352; 74 |

Neither limit gains anything when it is raised by itself. 12,000 doubles the queries' p99 in a large flush, so 6,000 was chosen, and the turnstile stays. The last column has only three flushes for each variant.
**The 100 ms are still missed.** A post costs the generator about 60% of what it costs all the nodes, on the same cores and at the same moment.

A flood was profiled again, and nothing was changed for it. Receiving is 30%, applying 28% (folds are 12 of those), new memory 15% and collection 10%. The contained savings that I could see add up to 3%: listing a queued post's ranges, and three timers a post.
