# The check of the promises after the first fixes of 0.7.0

A model that wrote none of the code recorded clients under faults, and judged the record with a checker that shares no code with the store. It had six cores of a crowded machine.

| Code | Result |
| --- | --- |
| Before the fixes | 19 runs and about 280 faults, with real power cuts, and no lost write or wrong answer. One run ended young snapshots after reboots, one could not tell, and one failed by the checker's fault |
| With most fixes | Eight runs passed, and one of constraints and indexes could not tell. Nine refusals after more than 2 s were not judged |
| After the last change of code | Six runs passed, with 103,463 writes, 21,969 answers and 102 faults in all seven, and no violation. That of constraints and indexes again could not tell, since one kind of its index builds never counted. Nor could those builds alone |

Only one run of each set judges the 2 s. The checker was adapted to a feed's new positions, the bar on deleted times, and the error of a stale view. Nobody else has read those changes.

Reading and combining features found more than the faults did. A feed skipped the `UPDATE` of a migration, and `to_regclass` missed its table. Both are fixed.
Of 108 views from 0.5.0, 14 of months disagree with their text after finalizing, which names them. That is a known issue.

**Not tried:** odd replies of a bucket to the archive and to `shoal recover`, multipart uploads, and migrations under power cuts.
