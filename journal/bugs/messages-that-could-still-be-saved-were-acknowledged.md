# Messages that could still be saved were acknowledged

**How it showed.** A node of 256 MiB saved about 650,000 of 1,000,000 new sensors, and the rest never came again. None of a forbidden plant's 5,000 readings did.

**Found by** a model that tested the connectors, and a model that tested posts and brokers.

**Cause.** Any reply with a list of lines counted as done.

**Fix.** The node names the deferred lines. They lead every later post, so that nothing overtakes them, and only their messages stay unacknowledged. A node of 0.4.0 does not name them, so its whole batch waits.

**Not chosen.** Stopping, or acknowledging only up to the first that waits. One stray message would then stall all others until the broker's queue overflowed.

**Test.** `TestAForbiddenPlantsMessagesStayAtTheBrokerWhileOthersPass`, `TestLinesWaitForATableThatIsMissingForAWhile`, `TestNoMessageIsAcknowledgedThatAFullNodeRefused`.

**Cost.** While lines wait, acknowledgements are out of the order that MQTT asks for. Mosquitto, NATS, RabbitMQ and Aedes each sent again just the messages that had waited. The log's counts leave out posts that met full memory.
