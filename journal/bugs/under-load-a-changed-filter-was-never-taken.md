# Under load, a changed filter was never taken

**How it showed.** At RabbitMQ, with 100 messages a second, a widened filter had brought nothing of its new topics after 40 s, and the log did not say why.

**Found by** a model that tested the second fixes to MQTT.

**Cause.** Live messages filled the small window during each hold of a second, and so looked like a queue.

**Fix.** Later holds last a millisecond for each message of the window, or twice what the broker has been seen to need, and at least 20 ms. The log warns while the subscriber waits.

**Test.** `TestABacklogIsSavedWholeWhileMessagesKeepComing`.

**Cost.** None. Messages that fill three quarters of the window in 20 ms still look like a queue. On crowded cores, one run of that case took about 30 s.
