# Kafka's readings with no time can still merge, swap or double

**Found by** a model that tested [the receipts](../kafka.md#saving-the-second-reading), with the real program and franz-go's broker.

**How it showed.** Nothing was rejected in any of the first three.

| Input | Result | Cause |
| --- | --- | --- |
| One record with the line `readings a=1` three times, or with `[{"a":1},{"a":1}]` | One reading | A record has one time and one receipt |
| Another device's record, `on=1`, records of 250 other milliseconds, and `on=0` in the first millisecond again | `on=0` comes first. With 249 the order is right | The forgotten millisecond starts again, at a microsecond that another sensor had, so no receipts meet |
| Three devices' records of one millisecond, read again from the second, into a table that stores late readings | Five readings. From the first record there are three. By default the two are `late` | A record's microsecond counts those before it. An offset that a tool has set has no metadata. A new group after the broker deleted the first record, and compaction before a commit, double readings too |
| A topic is deleted and made again under a running member | It warns of `UNKNOWN_TOPIC_ID`, and read nothing for the 45 s that it was watched. A restart read all | The client keeps the topic's old id |

Deleting a reading that is too far ahead leaves its receipt, so later receipts are `late` while their readings are saved.

**Open,** with no test yet. The manual now states the four. Ending the second and third needs the range to pick the microsecond, by a stored identity of each reading.

**What held.** Six producers sent three readings in each record, for 60 devices in 6 partitions, to three members and four nodes. Members were killed, stopped and paused past their session. Commits were dropped, or refused as too large. Nodes were killed and paused, ranges were split and moved, and the token's limit to plants was narrowed for a while.
All 304,247 records were saved once and in order, each with its own receipts, and a roll-up agreed. So they were in a cluster that was restored from a backup and read the whole topic again. The largest metadata had 818 bytes.

A second run, into a table that stores late readings and with merges too, left one partition unread and uncommitted for two minutes. The broker was at fault. It never expires a member whose connection was found closed at the reply to its `JoinGroup`.
Killing a member while it joined left such a ghost in 6 of 12 groups, and in none once the broker's `group.reply` always started the session's timer. With that broker and the same seed, all 320,710 records were right.
