# A second break during a resend doubled readings

**How it showed.** A connection broke with ten messages in flight that had no timestamp, and again when the broker had resent three. At RabbitMQ and at Aedes, the other seven were stored twice.

**Found by** a model that tested the third fixes to MQTT.

**Cause.** Messages that are [resent under other ids](reused-packet-ids-doubled-readings.md) were compared only with those of the last connection.

**Fix.** One that was never acknowledged is awaited until it has come again, or the session is lost. One whose acknowledgement may have been lost is awaited until the end of a connection that brings a new message. A match with either is kept as a `repeat`.

**Not chosen.** Awaiting the second kind for ever. Most never come, and each would make a later, equal message a `repeat`.

**Test.** `TestASecondBreakDuringAResendDoublesNoMessage`.

**Cost.** None. Aedes lets live messages pass queued ones, so there the wait for the second kind may end too soon. That was not shown.

**What stays.** In two of seven runs at Aedes, one of about 1,470 messages was still doubled. In the run that was traced, the broker had sent it twice on one connection.
No client can tell that from two equal messages. `TestAMessageWithNoTimeIsStoredOnceIfItsBrokerSendsTwoUnmarkedCopies` shows it.

**Why no fix is possible.** By its source, Aedes 0.51 restores a session's filters before it reads its queue, both while it handles `CONNECT`, so a client cannot keep a message from falling between them.
That message is sent live and again from the queue, each time under a new id and unmarked. Two equal messages that were published just before and after give the same bytes, and must make two readings. Any rule is wrong for one of the two.

**What failed.** Keeping an equal message as a `repeat` while a connection's first queue lasts. The test passed, but of 100 queued messages `{"parts": 1}` at Aedes, 99 were rejected. That is plain use, so it was not kept.
