# A thousand large transactions committed almost none

**Found by** a model that tested 0.6.0. It was a known issue, and [an earlier attempt](../lasting-overload.md#work-that-has-begun) had only bounded their reads.

**How it showed.** 1,200 sessions each inserted 5,000 rows in a transaction, on one node. Nearly every statement got `53000` for want of memory.

**Cause.** All took turns on the cores, so all grew together. Memory ran out when each was about half done, and whichever was refused started again.

**Fix.** A transaction with over 64 KiB of changes waits while its user's older ones hold 4% of the node's memory, or 64 MiB. The oldest eight never wait. A message of over 16 KiB is left unread by the same rule, at 10% or 128 MiB.

These are single runs of 12 s on six cores of a shared machine. With 512 MiB the rows themselves fill the node after about 100 commits.

| Commits | 8 sessions | 1,200, before | Waiting as it grows | Also before it begins, if its shape's last run was large | Also before its text is read |
| --- | --- | --- | --- | --- | --- |
| `generate_series`, 512 MiB | 160 | 5 | 6 | 79 | |
| The same, 4 GiB | | 27, and 5,200 refusals | | 341, and none | |
| `VALUES`, 512 MiB | | 36, and 1,058 connections closed | 58 | 6 | 67, and none closed |
| The same, 4 GiB | 210 | | | | 120, and no refusal |

I had expected waiting as it grows to be enough. But a statement that has begun holds its operators' vectors and a step of rows, and 1,200 of those fill 512 MiB. Waiting before it begins then made long texts stay longer, so they needed a line too.
A fixed number of places was not built: sessions that think between statements would hold them, on a node with memory to spare.

**Test.** `internal/sql/growth`, and `TestALargeTransactionWaitsForOlderOnesAndInACrowdHoldsNothingMeanwhile`.

**Cost.** In such a crowd a statement waits up to 20 s, and then gets `53000`. One that has not grown for 5 s holds up nobody, so idle or locked transactions delay others by that at most. Once any statement of the node gets `58000`, all go on for 2 s, to meet the outage themselves.
