# A repeat of an archived reading needs the bucket

**Found by** a model that tested the last fixes.

**How it showed.** While the bucket was down, a post to a table that stores late readings got 503 if it repeated an idle sensor's last reading. Release 0.4.0 answers 204. It was run once.

**Cause.** Repeats of sealed readings are now checked against their segments, since memory can have [readings that 0.4.0 gave up](history-that-an-earlier-release-gave-up-stays-in-memory.md).

**Open,** with no test yet. The check stays, since the bug that it ends loses data.
