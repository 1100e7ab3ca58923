# Text readings

**Problem.** A line with `state="FAULT",rpm=0` got 204 and lost its string. OPC UA also sends a 41-byte quality string with every
number, so keeping strings naively would have multiplied the store by ten.

**Options.** None but the last was built. The figures for the others are arithmetic on the block format.

| Design | Against it |
| --- | --- |
| A row for each text reading | About 80 bytes a reading, as rejected readings then took, and no order, window or expiry |
| A second column type, with strings in the log and the blocks | Doubles the hottest code: folds, marks, history, checkpoints, indexes |
| A 50-bit hash as the value, and one row for each text | Blocks have one width, so one change of state costs 6 bytes for each of 128 readings. Nothing says when a text may go |
| A row at each change of text, found by time | A flapping state costs a row a reading, and `last(value)` needs the time to find its text |
| **A small code as the value, into the sensor's dictionaries** | Chosen |

With codes, a text table *is* a series table. Stamps, replicas, followers, splits, retention, deletes and backfills needed no second version.
Measured at steady times: 0.43 bytes a reading for one repeated text, and 0.68 for four states.

Codes are given in apply, because only the range knows the dictionary. That is deterministic, since dictionaries are rows and every
replica has all of those. A dictionary closes at 64 texts and is never used again, which gives it a last time and so lets it expire. The price is that a
sensor with more than 64 recurring texts stores them again and again. Dictionaries for a whole device would share the quality string, but one
chatty sensor would then keep moving its neighbours' codes, and widen their blocks.

**Bad quality answers 204.** It is rejected, so 400 looked right. But the released Telegraf configuration stops its flush at a 400, and a broken sensor
is bad in every batch: the fix would have made old installations lose good data. The sender knows what it marked, and the reading can be queried.

**Inexact integers go to the rejected text table,** as digits. In `rejected_readings` they would have been rounded, which was the fault.

**Not solved.** Two readings in one microsecond with one value are noticed only within a request. Across requests they look like a retry, and telling
them apart means storing nanoseconds.

## The rules in detail, as of 0.6.0

### Text

After a deletion, or a restore that brings one, the leader reads the sensor's codes until it has met every text. Those that it never meets are emptied, in two commands. The first closes the newest dictionary if it has one of them,
so that no write can use the code again. The leader then reads once more, and the second empties what is still unused. If the sensor was corrected meanwhile, it tries again later.
