# A value stood beside another line's status

**Found by** a model that tested 0.6.0 (K810).

**How it showed.** A `Bad` line was followed by a value for its time, with no status or with `Good`. The value was saved, and the manual's join showed it as `Bad`. A status that a `DELETE` had left did the same.

**Cause.** The [earlier fix](a-status-stood-beside-another-lines-value.md) guarded one order of the two.

**Fix.** A value whose time has no value, and a status that is not its line's, is a `conflict`.
For a tagged line, the read that already guards its status now decides that too. A line with no tag had no such read, so from cluster version 8 a post is a Heeding Write (kind 114):
a range holds a device whose new value is not newer than its statuses, and the writer then reads. A backlog and a device of several chunks are read for beforehand, by the two ends of each sensor.
An import compares its files with the stored statuses, where those overlap. It lets a bare value stand beside a sound status, since `COPY` exports the two apart.

A device of over 8 MiB of names had also skipped the judgement of the status 0, and now shares that step.

| Option | Verdict |
| --- | --- |
| Read before every post | A second round trip for the main job |
| Have `DELETE` take the statuses along | It leaves the `Bad` line, and makes one statement change two tables |
| One reading that carries both | It would end the pairing, but changes every format of readings |
| **The range holds the device** | Chosen. A range with no text pays one look at its list of tables, and a group with no statuses one at its names |

**Not changed.** Two writes that overlap, SQL, and an import by a user who may not read. Before finalizing, only tagged lines and backlogs are guarded.
The command stores nothing new, and the simulation has no tables of text, so its test is one of storage that cuts the power.

**Cost.** None showed above the noise of a shared machine. These are the medians of 100 posts to one node, in ms, in three alternate runs:

| Post | 20 readings before | after | 2,000 before | after |
| --- | --- | --- | --- | --- |
| No statuses | 4.6 to 7.2 | 4.3 to 7.5 | 5.9 to 7.4 | 4.8 to 5.2 |
| Bare, beside a sensor with statuses | 4.7 to 6.1 | 4.3 to 5.8 | 4.7 to 8.1 | 5.0 to 6.0 |
| Tagged `Good` | 4.4 to 9.5 | 4.2 to 6.0 | 6.5 to 8.7 | 6.3 to 8.2 |
| Tagged `0`, with no `quality_codes` | 16 to 24 | 15 to 16 | 23 to 45 | 23 to 36 |
| A backlog that stores late readings | 23 to 31 | 14 to 18 | 22 to 31 | 18 to 27 |

**Tests.** `TestAValueIsNotSavedBesideAnotherLinesStatus`, `TestAStatusThatOutlivesItsValueMarksNoOther`, `TestALongPostSavesNoValueBesideAnotherLinesStatus`, `TestAValueIsNotSavedBesideAnotherRowsStatus`, `TestAValueThatIsNotNewerThanItsStatusesIsHeldWhereverThoseAre`.
