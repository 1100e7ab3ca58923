# Added partitions made a backlog late

**Found by** a model that tested 0.6.0 (O806).

**How it showed.** After a topic had grown from 2 to 6 partitions, a fifth to a third of a backlog was rejected as late.

**Cause.** Keys had moved, and all partitions were read at once.

**Fix.** A member releases a record only once every partition of its topic that lags has got as far in time. A partition whose records pile up is paused. Members do not wait for each other.
A partition is also committed now while another has deferred lines.

**Wrong guess.** The first version sorted the released records, which interleaved the partitions and cost about a third for records of one reading. A node sorts each post, so it is enough to cut the posts at a time.

**Cost.** A partition that brings nothing holds its topic up for 1.5 s, once after it is assigned. `-bench Consumer -benchtime 3000000x` on four cores of a machine that others overloaded, alternately, in thousands of readings a second. "Now" has all of this release's changes to the command.

| Record | 0.6.0 | Now |
| --- | --- | --- |
| JSON, 1 reading | 682, 764, 528 | 696, 476, 373 |
| JSON, 10 | 786, 1164, 824 | 1298, 902, 654 |
| Line, 1 | 894, 721, 481 | 732, 612, 557 |
| Line, 10 | 1173, 1074, 909 | 1191, 696, 744 |

**Tests.** `TestARecordWaitsForOlderOnesOfItsTopic` and `TestDeferredLinesHoldBackOnlyTheirOwnPartition`.
