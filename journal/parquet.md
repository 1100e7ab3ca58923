# Parquet, in as CSV and out through COPY

## The problem

A historian's or a data frame's Parquet file got "the file is not UTF-8", a tag such as `BER.L3.PRESS01.TEMP.PV` could not be split, and a result could leave only as text.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Reading | A typed path beside the CSV one; or turn the file into CSV | CSV. Headings, statuses, zones and refusals then exist once. It costs a goroutine that formats text, and a string column of digits becomes numbers |
| Writing | A command `shoal export`; or a format of `COPY` | `COPY`, as DuckDB has it. Every driver can use it. The node holds one row group, which is charged to the statement |
| `numeric` | A double, text, or a decimal | `decimal(38, 18)`. A result does not carry its digits. A double would change sums of money in silence, and text surprises whoever exports an `avg`. What does not fit is an error |
| Compression | zstd, or Snappy | Snappy. zstd made 52 MB of 8 million random readings where Snappy makes 88, but took 2.1 s of the node's CPU where Snappy takes 0.5 |
| Splitting tags | A regular expression from the user; or placeholders | Placeholders, the same as in an MQTT topic |

## Figures

Three nodes on 16 cores that were heavily shared, so only the proportions count. Two runs each, in seconds.

| Import | As CSV | As Parquet |
| --- | --- | --- |
| 8 million readings, wide | 6.0, 9.7 | 6.3, 11.4 |
| 4 million, long, 10,000 tags split by a pattern | 5.0, 5.6 (5.0, 4.7 with no pattern) | 5.6, 6.4 |
| 100 readings | | 0.11, 0.11 |

| Export | CSV | Parquet |
| --- | --- | --- |
| 8 million readings, from one node on 2 cores | 5.2, 4.6 (314 MB) | 4.9, 4.5 (88 MB) |
| 100 readings | 0.07, 0.07 | 0.09, 0.06 |

pyarrow read the exports back with the right sum and types.

At first each block of the file split its tags for itself. A file in time order has every tag in every block, so that took the importer from about 7 s of CPU to 12.
One map for all blocks brought it to 8 to 10.

A wrong guess: a third of the export's CPU is the copying of the library's values, and it looked like stalls on stores that had just been made. Setting their levels in a pass of
its own moved that time and saved none, so it was taken out again. The figures above for 8 million are with that pass; without it one run took 4.6 s.

An independent check found what reading as CSV had cost: a double 1.234 beside a string `1,5` was saved as 1234, since the strings decided the file's decimal mark.
A Parquet file's mark is now a point or the user's, and its typed numbers are written with that one. INT96 times, which name no zone, now need `--time-zone`.
