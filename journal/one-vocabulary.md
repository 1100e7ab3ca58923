# One reading of names, times and statuses

## The problem

`shoal import` refused a file in doubt, while `shoal mqtt` took every key that it did not know for a sensor. So OPC UA's nodes became one sensor, an old message got the time of its arrival, and a bad value counted (P601 to P604).
The two had separate lists of words. A stream also cannot do what a file does: it has no sample to read first, and refusing it would stop every other device.

## Where a doubtful reading goes

| Option | Why, or why not |
| --- | --- |
| `shoal.refused_lines`, as before | It holds 10,000 lines and is in no backup. That was the loss in P602 |
| Leave it at the broker | One such device fills the window, and stops all others |
| Put every identifying key into the sensor's name, as line protocol does with tags | It needs no memory and merges nothing. But it renames every sensor whose message has a constant `serial`, and a counter makes a sensor of each message |
| **`rejected_readings`, with a reason for each doubt** | Chosen. The cause and its flag go to the log and the refused lines, five times a minute for each key |

A node of 0.5.0 ignores a `reject` that it does not know, and would save the readings as good. So the command sends `reject=repeat` first, and a new node takes the last.
A doubtful line is marked by leading spaces. A list of spans beside the lines was the first plan, but four functions move lines, and each would have had to move the list.

## What a stream can know

- **Names.** The import's rule is that a column which is left out keeps one text for each sensor. A stream can hold to that with a memory of hashes, kept in its state folder. The first value keeps the plain name.
  Without the folder, a restart can give the name to another device. Any text beside a value is held to the rule. In a flat object only keys with a word for an identifier are, since `"mode": "auto"` is a documented text reading. **An unknown text key in a flat object can therefore still merge devices.**
  The first list had `tank`, `room` and `zone` for numbers too. Those are levels and temperatures as often, so they now count only over text, and a key that has had a fraction is no label.
- **Times.** A message with no known time is read a second time, as doubtful, if another of its values looks like one. A number must be a Unix time of the last year, unless its key hints at a time, so that few counters are caught.
- **Statuses.** A key that may be a status stays a reading, as it was, and makes the others bad only if its value surely is, or it has sent 192 before.
- **OPC UA.** A node is named by its `NodeId`, since display names repeat. PubSub's fields get their writer's name, and the publisher is a label.
- **SenML.** The RFC's own example has one name with the units `%RH`, `lon` and `lat`, so units join a name that has several in a pack.

## OPC DA's 0

| Option | Why, or why not |
| --- | --- |
| Only within one post | Passes the case, and no real sender |
| A cache at each node | Another node may have taken the 192 |
| Search the history for a 192 | Unbounded for a sender of OPC UA. Limited to a day, a longer outage turns good |
| The newest status, and whether its reading is missing | A deleted reading would make a sensor of OPC UA bad for ever |
| **Keep the 0 as `0 (Bad)`, and read back to the newest status that shows a system** | Chosen. Codes such as 24 show nothing, as other systems have them too |

It costs a read for each post with such a code, unless the table has `quality_codes`. On one shared node, posts of 1,000 readings took a median of 15.4 and 7.9 ms with 0, and 4.0 and 7.3 ms with 192.

## Devices under any heading

A longer list of headings cannot end this, so the rows are asked too: whole numbers that take turns while another column is five times steadier within them, or blocks that each cover the same times.
The first version compared every column with every other, and took 21 s where 0.5.0 took 2 s on 1,000 periodic columns. It now parses 32 sensors once. Devices with alike values that take turns under an unknown heading still pass.

## The largest packet

MQTT 5's Maximum Packet Size makes the broker discard a larger message "and behave as if it had completed sending" it, which is a silent loss, and 3.1.1 has none. So the socket reads the lengths itself, skips a message of over 96 MiB, and records it.

## Speed

Alternate runs on a shared machine. Decoding is `BenchmarkJSON`, in µs for a message. Imports are whole commands against one node, in s.

| Input | 0.5.0 | Now |
| --- | --- | --- |
| One field | 1.6, 1.7, 1.5 | 1.4, 1.8, 1.6 |
| 20 fields | 11.4, 13.8, 13.7 | 7.2, 8.0, 8.1 |
| The same with a label | 11.1, 13.3, 13.5 | 8.2, 8.9, 10.3 |
| A value with a status and a unit | 2.2, 2.6, 2.7 | 2.4, 2.6, 2.8 |
| An array of 20 | 38, 49, 42 | 33, 43, 36 |
| 20 of OPC UA | 47, 59, 58 | 38, 43, 39 |
| A wide file of 4 million readings | 3.7, 3.4, 3.1, 3.3 | 3.2, 2.9, 3.2, 2.8 |
| A long one of 1.5 million, with statuses | 2.2, 2.1, 2.1, 2.2 | 2.3, 2.0, 2.0, 2.3 |
| 1,000 columns | 1.7, 2.0, 2.0 | 1.5, 1.4, 1.4 |

An earlier series of the wide file had 2.7, 2.5 and 2.4 s against 2.7, 2.7 and 2.5, so the imports differ by no more than the noise.
Decoding gains because each key's meaning is looked up once and remembered. That holds for 200,000 keys. More were not timed.
