# Small silent differences from PostgreSQL

| How it showed | Cause | Fix |
| --- | --- | --- |
| `time_bucket(w, origin => ts, ts => constant)` in `WHERE` chose the wrong readings | The second argument as written was taken for the time | A call whose names move its first two arguments follows no trend |
| A half in `timestamp(n)` rounded the other way from 1970 to 1999 | It rounded away from 1970 | It rounds away from 2000 |
| `"char"` stored nothing for `é` | Half a character is no valid text | Refused |
| `nullif(date, timestamptz)` had the second type | The comparison's cast was kept | The first argument keeps its type |
| Groups under `*?` captured otherwise | Go divides a match among repetitions in another way | See [groups-captured-as-in-perl.md](groups-captured-as-in-perl.md) |
| `DISCARD ALL` kept `lastval()` | It did not clear the session's values | It does, and so does `DISCARD SEQUENCES` |
| `PREPARE` with an invalid type modifier gave `XX000` | The deparser | That is no longer used |
| A syntax error in a long `INSERT` did not stop its message's earlier statements | Its rows were parsed only as they ran | One row of each shape is parsed first |
| `FuzzParseText` failed on `int2vector` | Its binary form starts at 0, which input refused | Input accepts the type's own start |

**Found by** a review of the last release.

**Tests.** `testdata/postgres/modifiers.txt` and `session_order.txt`, `testdata/shoal/differences.txt`, the fuzzer's saved input, and `TestAMalformedLongInsertStopsItsWholeMessage`.
