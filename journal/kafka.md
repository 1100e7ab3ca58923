# A consumer that commits after the save

## The problem

Plants that publish to Kafka needed a bridge, with the same faults of order and loss as those for MQTT.

## The design

The package `bridge` has what `shoal mqtt` knew of payloads and of posting. `shoal kafka` adds only a group, offsets and names.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| A reading with no time | The time of arrival, as in MQTT | The record's timestamp. Reading it again then changes nothing, so none of MQTT's accounting of repeats is needed |
| Records of one millisecond | Add the offset modulo 1,000, in µs | That swaps two records at each thousandth offset, so OFF could come before ON. Equal timestamps in a row are counted instead, and the count is in the commit's metadata. It first started anew with each timestamp, so a run of 1,500 reached into the next millisecond, and 500 of 3,001 equal readings were stored as repeats. It now carries over |
| A rebalance | Block it until all is saved | An outage of the cluster would then expel the member. Old and new owner save the same readings in the same order, so the old one just stops committing |
| The default group | `shoal` | Two clusters would each get half of the partitions, and nothing would say so. It has the cluster's id and the table |
| Labels that tell devices apart | Trust the member's own first claim | Two members could give one sensor to two devices. A batch is decoded again if the cluster had an earlier claim |
| Deferred lines | An offset for each message | Nothing is committed while any wait. It costs only repeats |
| Sparkplug | Decode it | It needs a host that asks for births, which Kafka cannot carry |

## Two records that get one time

Equal readings with no time were dropped as repeats if their records shared a millisecond and were not neighbours in one partition. A time has ten spare bits, which cannot hold a topic, a partition and an offset, and a commit's 4 KiB cannot hold which times are taken. At first only the last option was built.

| Option | Against it |
| --- | --- |
| A partition's time never goes back | Two producers that linger would squash each other's samples into microseconds, and one fast clock would move every later reading. It does nothing across partitions |
| Reject what goes back | That is much of any partition with two producers |
| Count the recent milliseconds in the commit | A slow clock is outside any window. It does nothing across partitions |
| A share of each millisecond for each partition | The count of partitions and topics changes, and a replay would then give other times |
| Claim a sensor for its first partition | Adding partitions would reject the moved devices for ever |
| The cluster keeps repeats as rejected | Each replay would bury the true cases |
| **A receipt: the line also names its record, as a text** | It costs a text for each line. But it has no state, moves no time, and a replay repeats it exactly |

The second reading was then accounted for, and not saved.
A record with no timestamp got the time of reading, so a replay doubled it. Its untimed readings are now refused.

`-bench Consumer/untimed -benchtime 1000000x` on 2 cores, alternately, in thousands of readings a second. Bytes and memory were not measured.

| Readings in a record | Before | With receipts |
| --- | --- | --- |
| 1 | 372, 483, 330 | 114, 182, 130 |
| 10 | 562, 489, 552 | 495, 439, 560 |

## Saving the second reading

Receipts hid how common that was. Six producers, in pairs whose clocks were 0.5 s apart, took turns at sending up to 50 records, about 12 to a millisecond, for 60 devices in 4 partitions. Twelve members came and went, and a third of the time commits were dropped. Of 152,998 records, 11,233 were not saved. Now all are, in order, and nothing is rejected.

No rule with bounded state can be both exact and true to the timestamps, since any millisecond may come again. So three small rules share the work:

| Rule | What it ends |
| --- | --- |
| The commit holds the 250 runs of microseconds that were used last, in place of one | Meetings within a partition. Rejecting this for slow clocks was a wrong guess: the runs are kept by their last use, and not by their time |
| Each partition has a shift: the bits of its number reversed, mixed with its topic's hash | Meetings between partitions, until one has more records in a millisecond than its share: 32 each, for 16 partitions. It does not depend on their count, which was the fault of equal shares. Two topics' shifts can be close or equal |
| A receipt for each reading, in place of each line | Silence. A line's receipt missed `sensor=a value=1` beside `a=1`, and was late if a device's fields came out of step |

These were reasoned through, and not built:

| Option | Against it |
| --- | --- |
| Post receipts first, and try the next microsecond after a conflict | By default the next one is `late` once a later receipt is saved. So a device would need a round trip for each record, and each try would leave a rejected row |
| Start a forgotten millisecond above all that the forgotten ones used | That count never forgets. After a tool has set an offset, a slow producer's readings would all get other times, and be doubled. The runs agree again after 250 milliseconds |
| Read some records again on taking a partition, in place of the metadata | Retention and compaction change what is there |
| One receipt for each device | It is late or a conflict whenever a device's sensors have partitions of their own |
| The range picks the microsecond | It would be exact, but needs a new command and a stored identity for each reading |

`-bench 'Consumer/(untimed|json)' -benchtime 1000000x` on 2 cores of a busy machine, alternately, in thousands of readings a second. The receipts are the cost. Bytes and memory were not measured.

| Readings in a record | Before | After |
| --- | --- | --- |
| 1, with a time | 243, 258, 253 | 259, 243, 280 |
| 10, with a time | 432, 429, 432 | 427, 425, 438 |
| 1, with none | 81, 89, 82 | 86, 80, 90 |
| 10, with none | 280, 301, 329 | 118, 141, 131 |

## Figures

One goroutine decoded a JSON record with one reading in 3.5 µs on busy cores, which allows 290,000 a second. So up to four lanes decode, by key, and their lines make one post.
Spelling each line's key once, with a plain loop in place of `strings.IndexAny`, went after a quarter of that time in the profile.
Both together, in `go test ./internal/tools/kafka -run xxx -bench Consumer -benchtime 2000000x`, with brokers, three nodes and the consumer in one process on 2 cores, in thousands of readings a second:

| Readings in a record | JSON before | JSON after | Lines after |
| --- | --- | --- | --- |
| 1 | 181, 244 | 276 | 327 |
| 10 | 337 | 404 | 657 |
| 100 | 341 | 460 | 527 |

As separate processes on the same 2 cores, with a backlog that kcat wrote with lz4, from 10,000 devices of which a few are far busier, in three runs:

| JSON readings in a record | Thousands a second | The consumer's CPU for a reading |
| --- | --- | --- |
| 1 | 410, 474, 473 | 2.1 to 2.3 µs |
| 10 | 807, 796, 700 | 0.5 µs |

The consumer held under 230 MB. More cores were not tried.

## Brokers

Neither Debian nor conda-forge has a Kafka broker, so none was run. The tests use franz-go's `kfake`, and kcat produced to it with each compression.
franz-go cannot read the reply of librdkafka 2.0.2's mock broker to its first request. `kfake` hangs up at a wrong password, so that test supplies Kafka's own reply.
When `kfake` moved a leader, the client went back to offset 0, which showed that the count of equal timestamps must start again then.
