# A leap of all clocks emptied the audit log

**Found by** a model that tested access, from the code.

**How it showed.** One login while the cluster's time was two years ahead dropped every entry.

**Cause.** Entries expired by the date of the newest event. Readings had a pause after a leap, and the log had none.

**Fix.** From version 6, entries expire by the date of the last entry that is a day older than the event, or a quarter of the retention. That needs no further state, so replicas agree. Queries hide expired entries as before.

**Tests.** `TestALeapOfAllClocksExpiresNoEntryForADay`.

**Cost.** In a quiet cluster, an expired entry stays on disk until two later events are a day apart.
