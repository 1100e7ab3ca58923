# Trying what a newcomer meets

## Found and fixed

| Tried | Found |
| --- | --- |
| 120 random tables with awkward names and values, out through `COPY` and back through `shoal import`, as CSV and Parquet, some rewritten by DuckDB | **An empty `bytea` came back from Parquet as NULL**, and most others refused the file. Bytes were read as text. The table's column now says which they are |
| Extreme values, the same way | An infinite date or time was malformed |
| Postgres.js, beside PostgreSQL 15 | Its first `SELECT *` after `ADD COLUMN` failed. It prepares anew only if the error comes before `BindComplete`. Shoal finds out at `Execute`, so it now takes that reply back if it is still unsent |
| 25 files as Excel, Grafana, InfluxDB, pandas and loggers save them | None was saved wrongly. But a workbook was told to name its encoding, and JSON, `21.5 °C` and `1.71E+12` to name a column |
| 2,000 files of one row | They took 14 s, with a login for each, and now take 2.8 |
| 24 messages as devices send them, through Mosquitto | JSON with a byte-order mark or a final NUL was refused |
| `shoal mqtt --table` with a table that does not hold readings | **Every message was acknowledged and refused**, and so lost but for the log of refused lines. The command now stops, as it did for a missing table |
| The console in Chromium | A token that was pasted with a space was wrong. A failed login on a link to data threw an error |
| The demo on four busy cores, with a node killed | It printed `pause of range :` for a node's event |

## Held

- The commands of the README's example and of the guide, unchanged but for ports.
- Kysely, Drizzle, InfluxDB's two JavaScript clients, and 3,000 pipelined queries with errors among them.
- Three million readings went out in 1.0 s as CSV and 1.6 as Parquet, and back in 1.3 and 2.1. A file of 16,000 columns took 1.6 s.
- Four nodes took MQTT messages, overlapping posts under a changing `reorder_window`, and imports, for 500 s. Meanwhile nodes and the subscriber were killed, stopped and paused, and ranges were split and merged.
  Against an exact model, none of 238,000 messages, 22,000 posts and 276 imports was lost, doubled, torn or seen out of order. Another 13 imports found no node to connect to, and said so.

## Left as it is

- An array of numbers in a message, such as an accelerometer's three axes, is refused by name.
- A signal to all of `shoal torture`'s processes, as from Ctrl-C, can print that a node "ended by itself".
- psql's `\db` fails. Grafana itself was again not run.
