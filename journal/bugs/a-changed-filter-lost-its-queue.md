# A changed filter lost its queue

**How it showed.** At NATS, 1,024 of 5,000 queued messages were saved after a filter was widened.

**Found by** a model that tested the fixes to MQTT.

**Cause.** The subscriber gave up the old filter at once, and a broker may drop the queue with it.

**Fix.** It first saves the backlog. Now and then it acknowledges nothing for a second: a broker that then sends fewer than before has no more queued.

**Not chosen.** Waiting for silence, which never comes under load. Keeping both filters, which doubles messages.

**Test.** `TestABacklogIsSavedWholeWhileMessagesKeepComing`, and a run against NATS.

**Cost.** After a filter is removed, the new ones start at least a second later. MQTT has no sign for the end of a queue, so a link that stalls, or a window full of deferred messages, could still be taken for it, and [the test was replaced](a-filter-was-given-up-before-its-queue-was-saved.md).
