# An import passed over zones and statuses, and a long post acted on its first parts

**Found by** a model that tried the faults of JSON (P802, P803) on the import, and from two leads that a model had read in 0.6.0.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `US/Central`, `JST`, a column `utc_offset_min` or a title `Time zone: ...` was left out, and the times moved by hours | Only listed zones and headings counted | A left-over column that the zone database knows, or whose heading speaks of a zone, refuses the file unless it is `--time-zone`. A title counts as a heading does |
| A row for each day, with `H00` to `H23`, made 24 sensors at midnight | Headings were only names | Refused, until `--sensor-columns` says otherwise. Times as headings were refused already, and the message now names that cause |
| A column of 192 and 0, or of only `Bad`, under an unknown heading left its values good | Statuses were found by heading alone | Such a column is watched as one with a doubtful heading is |
| A gzipped post of over 64 MiB saved its first part, though its checksum was wrong | Parts were saved as they came | All parts of a gzip stream wait in the temporary file until its end. That costs a write and a read of the text, and a full disk gives 503 |
| A sensor that was deferred for memory in one piece of a post was saved in the next, so the deferred readings were late when they came again | Each piece was screened by itself | A post remembers up to 131,072 refused sensors, and defers their later readings too |

A column of 1 and 0 under an unknown heading in a wide file is still a sensor, and so is one of fractions of a second beside a Unix time.

**Tests.** `TestAZoneUnderAnyHeadingIsUsedOrRefused`, `TestABadStatusUnderAnUnknownHeadingRefusesTheFile`, `TestALongGzipStreamThatIsBrokenAtItsEndSavesNothing`, and a further post in `TestANodeWithNoRoomLeavesNewSensorsWithTheirSender`.
