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
six-node run at 500,000 readings/s, decoding was 4.7% of the store's CPU. A hand-written parser might save 3%, which
is under the bar for replacing a library.

## Wrong units

Seconds sent with no `precision` are valid nanoseconds: 1.8 s after the start of 1970. They would be saved, and no
dashboard would ever show them. Refusing all of 1970 would also refuse the small numbers that people use in trials.
A line is refused only if its number is not within the last 15 years or the next one, and would be in another unit.
The message can then name the unit.
