# Four faults around the fixes of statuses and imports

**Found by** a model that tested those fixes, with random posts and with plain files beside 0.6.0. Only the first was ever released.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A time had the status `Bad`. A post had a bare value for it and then a `Good` one, which was saved beside `Bad` | The bare value counted as the time's own, and was rejected only afterwards | Only a stored value spares a line the check | `TestAValueIsNotSavedBesideAnotherLinesStatus` |
| With `REPEATABLE READ` as the default, an import of statuses got `25001` | The fence's `SELECT` fixed a snapshot, so its `COPY` was not alone | The fence sets `READ COMMITTED` for its transaction | `TestAFencedStatementIsAloneAtAnyDefaultIsolation` |
| The sensors `TZ1` and `dwell_time_zone_1` refused their file | The heading alone suggested a zone | A column with over 40 different numbers holds no offsets. The refusal also names `--sensor-columns` | `TestASensorThatIsHeadedLikeAZoneIsRead` |
| Importing 5,000 sensors with statuses again took 2.0 s, against 0.56 | One round trip for each sensor | 256 sensors go in one | None: it is only speed |

**Not changed.** A file with one column of whole numbers and one of values that follow them, such as a gear and a speed, cannot be told from a table of tags. It needs `--sensor-columns`.
