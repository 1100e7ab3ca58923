# A long COPY that had queued rejected good readings

**Found by** a tester, a model that wrote none of the code. The fix for [late refusals of long statements](backlogs-were-refused-late.md) had brought it.

**How it showed.** On a busy node, a `COPY` of 300,000 lines with two devices newest first had 50,016 of them rejected as late. On a quiet node all were sorted and saved.

**Cause.** A statement that queues sets its readings aside in runs of 2,048, and a long one went on with that file. A large device's readings may be parted between any two runs.

**Fix.** The readings that were set aside are read back, and written as one run, as those of a statement that has not queued are.

**Tests.** `sql` `TestALongInsertThatQueuesIsSortedAsFarAsAnyOther`.

**Cost.** The first batch of such a statement goes to the disk twice.
