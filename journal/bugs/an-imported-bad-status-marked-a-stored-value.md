# An imported bad status marked a stored value

**How it showed.** One file saved 7. A second had `-1,Bad` for the same time, and the join of the manual then showed 7 with the status `Bad`. With an empty value, the import exited with 0.

**Cause.** As for [posts](a-bad-line-marked-a-stored-value.md). An import sends statuses by a `COPY` of their own, so the fix there did not reach it.

**Fix.** Statuses are sent after all values. For those of bad readings, the import asks which times have a value and no status, and keeps these as a `conflict`.
The node cannot decide it, since a restore and a correction save such a status on purpose.

**Not changed.** A user who may not read gets a note. A status that is not bad is still saved beside an untagged value, by a post too, even if its own value is a `conflict`.
Ending that takes a read before every write with statuses, or a new command that ties a status to its value.

**Test.** `TestAStatusIsNotSavedBesideAnotherRowsValue`.

**Cost.** One query for each 5,000 bad statuses of a sensor. In one run each on a busy machine, 10 sensors with a million readings took 2.6 s, and 3.1 s with 0.5.0's command. 20,000 sensors that each had a bad status took 4.0 s, and 1.5 s.
