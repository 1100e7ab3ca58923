# Variances as accurate as PostgreSQL's

A variance is merged from parts: blocks, the log, sensors, replicas. Each part has a count, a sum and a spread, and a merge needs
the gap between two means. For large, nearly equal values, that gap is in the last digits of the sums.

`TestVarianceIsAsAccurateAsPostgres` compares both systems with exact arithmetic, on 5,600 readings of 8 devices in two ranges.
Each figure is the worst relative error of three routes: summaries, buckets and single readings.

| Values | PostgreSQL | At first | Exact gaps | And compensated sums |
| --- | --- | --- | --- | --- |
| Integers near 10^12 | 1e-15 | 5e-6 | 4e-16 | 4e-16 |
| Integers near 10^15 | 3.9 | 0.5 | 0.5 | 0.03 |
| Three decimals near 10^12 | 4e-4 | 1e-3 | 1e-3 | 1e-4 |
| A counter near 10^9 | 5e-8 | 4e-9 | 2e-9 | 2e-9 |
| Noise near 10^12 | 1e-4 | 5e-5 | 5e-5 | 3e-6 |
| Noise and offsets near 10^9 | 1e-6 | 2e-7 | 2e-7 | 6e-8 |

There were two causes, and we had seen only the first.

1. Dividing a sum by its count rounds away digits that the sum still has. A fused multiply-add now takes `sum - mean * count`
   with one rounding.
2. A replica's sum of many parts drifted. Float sums now carry what rounding took from them. The loop also keeps a group's
   total in registers, and `line` took 127 µs before and 132 after, which is within the noise.

Carrying a second word for each sum through summaries and the wire would remove what is left. It was not built: it changes a
stored format to beat an error that is already below PostgreSQL's.
