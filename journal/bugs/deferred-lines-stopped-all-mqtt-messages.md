# Deferred lines stopped all of MQTT's messages

**Found by** a model that tested 0.6.0 (K845).

**How it showed.** One device named a plant that the token may not write. Its messages filled the broker's window, or 4 MiB, and no other was saved again. A broker with a short queue drops what follows.

**Cause.** A deferred line could only wait, and its message could not be acknowledged meanwhile.

**Fix.** Once ten messages or 4 MiB have waited a minute for a right or for memory, the lines are kept whole in `rejected_text_readings`, and acknowledged. Further ones are kept at once, for as long as any wait.
The newest 256 KiB are still tried, so a small mistake mends itself. A missing table holds up all lines alike, and so does a token with which nothing has been saved, so those stay with the broker.

| Option | Verdict |
| --- | --- |
| A file in `--state-dir` | It would save all by itself later. But that folder is often lost with its container, and the messages would have been acknowledged |
| Keep them only when the window is full | No broker says how large its window is |
| Go on trying all of them | They must lead each post, or newer readings make them late, so every post would grow |

**Cost.** What is past those 256 KiB, or waits when the command ends, must be posted again by hand. Kafka's members still wait, since their broker keeps everything.

**Tests.** `TestAMessageIsSavedBehindAnyAmountOfDeferredLines`, `TestLinesThatFillAWindowAreKeptOnceAndStillSavedWhenTheyCanBe`.
