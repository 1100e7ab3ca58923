# A filter was given up before its queue was saved

**How it showed.** At NATS, with a widened filter, at most 3 of 3,000 queued messages were saved after a kill, and at most 7,207 of 100,000 if a second filter had a queue too. A window full of deferred messages did the same.

**Found by** a model that tested the second fixes to MQTT, and the model that made them.

**Cause.** "Fewer messages than before" was taken for the end of the queue. But a broker also sends fewer if the link stalls or the window is taken.
And NATS withholds for 30 s both what an earlier connection left in flight, and what met a window full of another filter's messages.

**Fix.** Each hold lies between two round trips, deferred messages count as in flight, and three holds in a row must leave a quarter of the window open.
Over 3.1.1 the subscriber also waits 35 s after a connection that left messages in flight, which the state folder notes, and after two filters have shared a full window. New filters that overlap no old one do not wait.

**What failed.** Counting each filter's messages, on the guess that NATS has a window for each. It has one, and in two runs of three sent none of the second filter's 100,000 before the filter was given up.

**Not chosen.** A marker message, which needs the right to publish, and is not ordered with another filter's queue. Never giving up a filter, which doubles or goes on saving what the user has removed.

**Test.** `TestABacklogIsSavedWholeWhileMessagesKeepComing`, `TestAFilterIsKeptUntilItsQueueBehindADeferredMessageIsSaved`, and runs against NATS 2.9.

**Cost.** A filter that overlaps an old one can start a minute or two later over 3.1.1, and waits for as long as deferred messages may fill the window.
MQTT lets a broker drop the queue, and has no sign for its end, so no client can be sure. A broker that withheld messages for over 35 s still lost them, until [that time was measured](nats-withheld-a-queue-for-longer-than-a-filter-was-kept.md).
