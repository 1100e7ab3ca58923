# OEE that lasts

## The problem

Availability and output come from `state_agg`, `counter_agg` and `time_weight`, which roll-ups refused, so they expired with the readings. Shifts by plant and line were a small table,
which an operator with a limit to plants could read only through a grant that showed every plant. And an as-of join to 54,900 shifts took 2 s for 6,100 readings.

## Summaries in roll-ups

A part's state may now be a summary, and the view joins its parts with `rollup`. Only the frozen form was new, since the frozen table holds floats.

| Option | Verdict |
| --- | --- |
| The summary's bytes, in a text companion of the frozen table | A text has a size limit, and a busy machine's states have none. Every companion would also need mending and restoring |
| Its bytes as floats at consecutive microseconds | A part that is cut just after its start has no room, and such floats do not compress |
| Split it into ordinary aggregates in the plan, as `avg` is | It needs ten hidden aggregates and two constructors, and does nothing for states |
| Only the total time in each state | Shifts that move, and `state_timeline`, could not be answered afterwards |
| **A series for each field, and a reading at each change of state** | Chosen. Times and counts compress as they do elsewhere, and the halves of wide integers already existed |
| A text state in the series' name | One series for each order number. Words of 6 bytes bound the series by the longest text instead |

Changes of state are the first frozen readings that do not lie at their part's time. A mending took every such time within a bucket for the end of a step, so it now leaves them out.
A summary has its number of periods, so one of which a `DELETE` has taken a piece fails its queries, and gives no wrong durations.

The aggregates kept 16 bytes for each reading, as rows may come in any order. A step of freezing can have 2,048 days of one sensor, and would have failed for ever at the memory limit.
The optimizer now marks a call whose rows come straight from one sensor's scan, and that keeps only its summary. Plain queries gain that too.

A group with two sensors has parts that overlap, and could never be read once its readings were gone. So such a definition is refused.
A join can repeat a part. I first made `rollup` drop equal summaries, but that would also merge two idle machines in a user's own query. The view's call is `DISTINCT` instead.

100 machines with two sensors and a reading every 5 minutes for 90 days, on three nodes that share 2 cores, by the query in `docs/use/rollups.md`. The answers were equal before and after. In ms:

| | Live and unsealed | Frozen |
| --- | --- | --- |
| The line, 27,100 shifts | 465, 608, 500 | 390, 338, 240 |
| One machine | 13, 7 | 5, 6 |

The 5.2 million readings became 657,000 frozen ones.

## Tables that start with the plant

| Option | Verdict |
| --- | --- |
| Store them with their plants' ranges | Each join would need another round, and stored tables would have to move |
| A filter above the scan | A condition of the user's can run first, and its error can show another plant's row |
| **Narrow the scan's key ranges** | Chosen. The plants are a parameter, so one plan serves all users |

I took key ranges for exact. They were a hint: below 128 rows a range, the scan passed on a whole piece and left the rest to the filter. The first test showed other plants' rows.
A grant does not widen such a table, just as it does not for devices.

At first the key alone decided. A tester then upgraded a cluster of 0.5.0 with `wages (plant, person)`, which a limited user had been refused. After finalizing, that user read and updated it.

| Who gets such a table | Verdict |
| --- | --- |
| Everyone, by its key | An upgrade, a restore or a renamed column opens it, and nothing closes it |
| Those with a grant | `GRANT SELECT` would allow writes, and would show all plants once the column is renamed |
| Everyone, if the table is newer than the upgrade | A restored table is new too |
| **Everyone, once an admin sets `by_plant`** | Chosen. The refusal's hint names it |

## The as-of join

All the shifts went to the replicas, and each reading tested them all. Now conditions that hold for every outer row are applied before the rows are sent. The rows are grouped by the columns that are equated,
and searched by any bounded column that turns out to be in order. A sort above the filter is done once, below it. The lookup only narrows, and the whole condition is still tested. The three were not timed apart.

54,900 shifts, three nodes on 2 busy cores, through psql, in ms:

| | Before | After | As a range join |
| --- | --- | --- | --- |
| 6,100 readings of a line, shifts keyed by plant, line and start | 1,772 to 2,052 | 10 to 12 | 10 to 27 |
| The same, keyed by a serial | 4,414 to 5,549 | 97, then 13 to 15 | |
| 305,000 readings of all lines | Over 8,000 | 284 to 292 | 666 to 905 |

## What is left

- A frozen `counter_agg` is 12 series, of which four serve only `idelta` and `irate`.
- A range join still tests every shift of the line for each reading.
- A table with a device key is not searched for each outer row, but read from one end until a row fits.
