# Writes that keep everything: times, statuses, odd bytes and refused lines

A review of 0.3.0 sent inputs as plants do, and found seven ways in which a write lost something or said something untrue.
Each fix below removes a mechanism or reuses one. Outside tests they add 1,323 lines and remove 1,434.

## One rule for fine times

Line protocol cut a time to the microsecond, and SQL rounded it. A repair looked a microsecond to either side for the same value, so that a
reading which came both ways was stored once. It took two equal values 1 µs apart for one, and needed a scan of every statement's text.

Line protocol now rounds, with PostgreSQL's floating-point arithmetic, as integer rounding differs from that on some exact ties.
`TestAFineTimeIsTheSameOnEveryWayIn` sends 6,000 times three ways, a third of them ties. Cutting everywhere was no option: `ts = '...1234567'` in a query rounds.
The price is that equal values in one microsecond are one reading, where the second used to be kept as `inexact`.

## Where a status lives

| Option | Against it |
| --- | --- |
| A column of `readings` | Every block, summary and backup changes, and `SELECT *` with them |
| A part of the sensor's name | It splits every existing sensor at its first change of status |
| A companion table `quality_T` | The nicest join, but it needs an upgrade of the catalog, three more names for each table, and its own backup |
| **A text sensor `NAME.quality` in `text_T`** | One more sensor in memory for each that has the tag |

The last needs no new storage, and backups, retention and access already know it. Two statuses for one reading become a `conflict` with no
further code, which is what stops grades `A` and `B` from merging in silence. Keeping only statuses that are not good would have been cheaper, but would not catch those.

At 300,000 readings a second on three nodes, a tag `quality=Good` on every line took the nodes from 15.8 to 21.2 s of CPU in 6 s (one run; 0.3.0 took 14.4 either way).
A string field `Quality`, which always was a text sensor, took 24.8 against 23.5.

At first a line with no tag agreed with any, so it merged in silence with its tagged twin. Now a repeat is also checked for having a status, which costs untagged repeats a second read.
A good value that follows a bad one of the same time is saved, and its status is a `conflict`, with a 400. Holding the value back too needs a pass over every tagged command on every replica,
and would reject the older values in a Sparkplug birth, so it was not built.

With no codes stated, a number is bad only if it is so in one system and means nothing in the others: OPC DA's 4 to 35, and Sparkplug's 500.
The cookbook's time in state reads the `bad` rows of `rejected_readings`. That works alike for tags, fields and CSV, and needs no rule in SQL.

Two things remain. A good reading that has the time of an earlier bad one is saved beside the bad status, and the reply reports the conflict.
And a `DELETE` of readings leaves their statuses.

## One scanner

The library refuses a line for one byte that is not UTF-8, or for a control character in a tag. There were already three readers of a line: the library,
a fast path for bodies with no quote or backslash, and a second pass that undid the library's escapes in strings. Cleaning a body first would have been a fourth.
One scanner replaces them, and is fuzzed against the library. It never quotes or copies a huge token, so the estimate of an error's memory went too.
Plain lines take what they did: 168 to 209 ns against 176 to 187, in three alternating runs.

An odd byte in a name is spelled `\xB0`. Reading it as Latin-1 would be a guess, and one replacement character for all would merge sensors.

## A batch over 64 MiB

Telegraf's first output drops its batch at a 413 in JSON. In plain text it keeps the batch, but then sends it for ever, and its buffer overflows:
that loses more. So `/write` saves such a body in parts. `/api/v2/write` keeps its 413, at which its clients halve a batch.

## Refused lines

`rejected_text_readings` was the first idea, as it is backed up. But it has no bound, a malformed line has no device, and a range without a majority
would have turned a 400 into a 503. They go to a log of their own in the meta range, beside the events and unable to push those out. It is not in backups.

## A resend

Nothing can tell a line with no timestamp from its resend, so the 503 now says so.

## Tests that went

| Test | Why |
| --- | --- |
| `importer/fine_test.go`, `TestFineTimesAreToldApartAfterTheyAreStored` | The repair is gone. `httpapi/times_test.go` has both cases |
| `FuzzPlainLines` | There is no second path. `FuzzScanner` and `FuzzLinesStandAlone` replace it |
| The gzip bomb's 413 at `/write` | It is now checked at `/api/v2/write`, and for one line of over 64 MiB |
| A huge token's 413 | It is a malformed line, and the test checks that the reply stays short |
