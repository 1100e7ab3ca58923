# A plant engineer's queries, and fleets of other shapes

## The problem

The benchmarks had one shape of fleet, and few questions about shifts, downtime, alarms or states.
`internal/sql/exec/testdata/operations.sql` has such queries, which `TestDashboardsMatchPostgres` checks. `BenchmarkFleetShapes` divides 48,000 sensors in seven ways.
`scripts/workloads/andon.toml` and `day-review.toml` run two new mixes on a cluster.

## Queries

`BenchmarkDashboards`, in µs of CPU. Single runs on busy cores, which vary by up to a factor of two.

| Query | Change | Before | After |
| --- | --- | --- | --- |
| `shift/named` | A test of the time of day is constant within a step, so it reads summaries | 147,000 | 73 |
| `shift/working_hours` | A scan may have several roundings, in different zones | 541,000 | 45 |
| `shift/production_day` | A rounding may follow a shift of the time | 278,000 | 103 |
| `oee/line` | A `CASE` of numeric constants is made of counts | 23,000 | 8,000 |
| `latest/plant_totals` | The last readings of a batch are found together | 1,742 | 429 |
| `alarm/plant_active` | The same | 9,090 | 3,367 |
| `variable/device_regex` | A condition on names is part of a line's classes | 497 | 23 |
| `state/availability` | Texts are looked up and compared a run at a time | 3,134 | 1,652 |

## Fleets

The whole fleet's last ten minutes, in ms of CPU, measured the same way.

| Fleet | Query | Eight lines of 1,500 | Before | After |
| --- | --- | --- | --- | --- |
| 1,500 lines of 8 devices | By model | 0.6 | 14 | 5 |
| | By sensor name | 2.4 | 31 | 9 |
| Each sensor has a name of its own | By sensor name | 2.4 | 149 | 65 |
| | A count | 0.2 | 151 | 53 |

Short lines were read as whole lines, whose timelines cost more cache misses than their few readings. They are now read as batches.
A sensor name was read for all 128 devices of a batch, and indexed for them, though one had it. A batch of over 32 names now first asks which devices have each.
Numbering each name's devices apart would save more, but changes how readings are stored.

## Wrong guesses

- The first step for `ts::time < '06:00'` forgot that the answer also changes at midnight. Its new test found that.
- Storage itself first declined short lines. The random tests, whose lines are short, then passed without reading any as a whole. The limit is now the executor's, and tests lower it.
- I meant to turn `sum(value * rated)` into `sum(value) * rated`. That changes answers with infinities, so it still reads single readings.

## What is left

Episodes by two `row_number()`s take 20 ms, a `LATERAL` join below a `LIMIT` runs for every row, and `NOT EXISTS` over periods of downtime tests each reading.

## Changed tests

`TestLargeResultsStreamInPages` has 900 samples in place of 400, since short decimals now travel packed and 400 no longer filled its pages. `dashboards.sql` moved from `BenchmarkForms` to `BenchmarkDashboards`.
