# A status stood beside another line's value

**How it showed.** `n=7` was stored. `quality=Uncertain n=9` for the same time was a `conflict`, and yet the join showed 7 as `Uncertain`. An import whose user may not read did that with `Bad` too.

**Cause.** A status is a text reading, and found its own time vacant. The [first](a-bad-line-marked-a-stored-value.md) [two](an-imported-bad-status-marked-a-stored-value.md) fixes looked only at bad ones, and the import's did so with its user's rights.

**Fix.** One rule, in the node, for every status (`router/readings/withhold.go`). An import sends its statuses first, by `COPY ... (STATUSES)`, and itself compares only the rows of its files.

| Option | Verdict |
| --- | --- |
| Read before every write with statuses | A second round trip for each tagged post. Only imports, very large posts, those that wait in a window and those with two lines for one time pay it |
| A command that ties a status to its value | A new format, in the hottest code |
| **Send it as `Unchecked`, and read only for the devices that come back** | Chosen. A value that is its sensor's newest meets no other, and ranges already hold a device that has any other |

**Not changed.** A value that comes after a status is saved beside it, and two writes that overlap can end so. Plain SQL writes what it is told. A node of 0.5.0 lacks the option.

**Tests.** `TestAStatusIsNotSavedBesideAnEarlierValue`, `TestAStatusIsNotSavedBesideAnotherRowsValue`.

**Cost.** A device of a tagged post that has a late or repeated reading takes one more read and one more command.
On three nodes that share two cores, the median of 150 posts of 1,000 readings, in three alternate runs: tagged ones took 3.7 to 3.8 ms before and after, and the same posts sent again took 7.6 ms before and 15.6 to 15.7 ms after.
