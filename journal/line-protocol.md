# Line protocol: extra tags, line numbers and wrong units

## Extra tags

Telegraf adds `host` to everything, and its OPC UA input adds an `id` tag and a string field. The table has no column
for them. They must neither block the numbers nor merge two sensors. These options were weighed, not built:

| Option | Fault |
| --- | --- |
| Refuse the line | Telegraf drops the batch on 400, so a default set-up saves nothing |
| Ignore every extra tag | `axis=x` and `axis=y` become one sensor, half of whose readings are late |
| Put every extra tag in the sensor's name | `sensor = 'vibration'` finds nothing from a default Telegraf, and a replaced gateway starts new sensors |
| Ignore `host` and `quality`, and put the rest in the name | Two hosts that use one plant, line, device and field for different sensors are merged |

I chose the last. Those two hosts have said, in every column that the table has, that they mean the same sensor.

## Line numbers

The library reports the line of a syntax error, but not of a good line, and a late reading must be named by its line
too. Decoding each line with a new decoder would allocate for each, and break strings that hold a newline. So the
decoder reads from a feed that hands over one line at a time and counts them. That also allows starting again after a
line whose unclosed quote swallowed its neighbours.

It costs: 574 ns a line with keys and readings built, against 330 to 345 ns reported for the bare library. In a
six-node run at 500,000 readings/s, decoding was 4.7% of the store's CPU, so I left it.

## A second tokenizer

That was wrong for heavy ingest. At 3 million readings/s decoding was half of the profile, on a machine short of cores,
and queries timed out behind it. A body with no backslash and no quote is now cut up by a small tokenizer. What a line
means is still decided in one place, and any line that the tokenizer does not accept goes to the library, which words
the error. A fuzz test holds the two to the same readings. `BenchmarkDecode`, three runs each on a busy machine: 661 to
746 ns a line before, and 365 to 415 after.

On a quiet machine that was 225 ns, most of it spent on what the line before had said already. The tokenizer now resumes
after the last tag that two lines share, and reads short decimals and timestamps itself: 140 ns (`4fabf35`).

## Wrong units

Seconds sent with no `precision` are valid nanoseconds: 1.8 s after the start of 1970. They would be saved, and no
dashboard would ever show them. Refusing all of 1970 would also refuse the small numbers that people use in trials.
A line is refused only if its number is not within the last 15 years or the next one, and would be in another unit.
The message can then name the unit.
