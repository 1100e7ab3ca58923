# A session's former holder brought deleted readings back

**Found by** a model that reviewed the fixes of deadlines.

**How it showed.** A `shoal mqtt` could not save a message, and another took its session and saved it. The reading was deleted. The first then got through, and the reading was back. A deferred line with a known and a new sensor did the same at each try.

**Cause.** A deadline says that a *try* is new. Nothing said how old its *lines* were.

**Fix.** A post can say since which stamp its lines may have been saved, and the range then skips those that a `DELETE` has taken since, as it does for ten minutes for a post with no deadline. The guard's ten minutes became the stamp `After`.
A connector sends the stamp of its first try with each further one. `shoal mqtt` also asks its broker for an answer before a first try, at most eight times a second, and waits for that only after a lull.
Without a recent answer it sends the stamp of the last one. A message that the broker marks as sent before is guarded against every deletion.

| Option | Verdict |
| --- | --- |
| Drop what a lost connection brought, as a Kafka member does | A broker that comes back with an old file of sessions would have lost it |
| Keep it as `repeat` | Every broken connection would set sound readings aside |
| Always send the stamp | It is up to a second old, so a reading that is deleted and published again at once would be refused |
| **Send it unless the broker has just answered** | Chosen |

**Cost.** While a connector has deferred lines, or in a post that is tried again, a reading that is published again after its deletion is rejected as `late`.
`BenchmarkSubscriber/json/1` on three crowded cores took 10,100 to 19,100 messages a second before, and 10,600 to 20,800 after, in three alternate runs.

**Left.** `TRUNCATE` leaves no trace in a range, so it is not guarded. Nor is a first try whose session is taken, saved and deleted before a node begins it, which the broker's answer and the deadline bound to about 5 s.

**Tests.** `TestASessionsFormerHolderBringsNoReadingBack`, `TestLinesThatAreSentAgainSaySinceWhenTheyAreHeld`, `TestAReaderIsAloneOnlyWhileItsBrokerAnswers`, `TestAnUndatedWriteSkipsWhatMayHaveBeenDeletedJustBefore`.
