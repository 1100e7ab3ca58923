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

## After the speed work, and after the last fixes

Two further models repeated the check, on five or six cores of a crowded machine. Neither saw a lost write, or a wrong answer that was not a known issue.
Runs marked * are mixes of `shoal torture`, and the others are the independent checker's. Only `deadlines` and the four marked runs on `541af1d3` judged the 2 s.

| Commit | Seeds | Runs | Result |
| --- | --- | --- | --- |
| `541af1d3` | 100101 | deadlines, rows, readings, servers, machines | Passed |
| | | feeds, rules | `feeds` did not recover under its load at a load average of 340, and passed later with that seed. `rules` could not tell |
| | 100201 to 100207 | flood, giants, zones, mixed, window, builds | Passed |
| | | texts, wide, mixed-disks | Passed after failures by a full scratch disk, two wrong judges of feeds, and `LIMIT` through nodes of 0.6.0 |
| | | migrations | Failed by two `0A000`, now a known issue. None of 215 was torn or lost |
| | 100301 to 100303 | server-zones*, machines*, hubs*, cold* | The first passed. The others failed by seven `72000` after reboots, eight refusals after up to 3.5 s, and four slow refusals for a silent bucket, which were then fixed |
| `4e7af98e` | 110101 | deadlines, rows, readings, feeds, rules, servers, machines | Passed |
| | 110201, 110202 | mixed, mixed-disks, mixed-servers, wide, migrations, giants, zones | Passed |
| | 110301, 110302 | The loads forupdate, advisory, checks, summaries, byplant and kafka* | Passed under `--faults all`. Under power cuts they failed by twelve `72000` |
| `88e9a179` | 110203, 110204 | builds, flood, window, texts, and feeds through an upgrade with power cuts | Passed |
| | 110304, 110305 | An upgrade from 0.6.0*, and tables, rules and feeds under `--faults all`* | Passed |
| | 110303, 110306 | Deletions and a follower under power cuts*, and a follower beside transfers* | The first could not tell, as its four restored moments all fell in gaps. The second restored four rightly, and failed by one `72000` |
| `887d2291` | 110102 | rows, readings, feeds | Passed |

The 28 runs from `4e7af98e` on had 1,084,778 writes, 96,026 answers and 427 faults, of which 44 were power cuts. Each of their thirteen `72000` came within 5 s of a power cut of two or more machines.
The promises allow that and the harness's judge does not, and it was left so.

Eighteen late refusals or silences were not judged, and most were not traced. Those of index builds led to a bug that repeats: with two of three nodes paused, 9 of 66 builds and drops were refused 3.1 to 4.7 s later, all of them `CREATE INDEX`.
Their `40003` or `40001` does not say that an outage is behind it, so `dropBuilding` waits for a cleanup that meets the outage again. In a trial build that waits only briefly after those codes, none of 56 was late.

The second model read the first one's two changes to the judges of feeds. Both were right in their cause, and looser than the promises, so it tightened them before it ran them, each with a test in which the judge fails.
A short answer that ends before its snapshot now needs a large commit after it. In a mixed cluster, only a node of 0.6.0 may give a commit's rows one position, and `LIMIT` is again read through the others. Nobody else has read these changes.
