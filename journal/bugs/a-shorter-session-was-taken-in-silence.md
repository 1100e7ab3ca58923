# A shorter session was taken in silence

**How it showed.** RabbitMQ granted 3 s in place of 30 days. None of 20 messages was saved, and nothing was logged.

**Found by** a model that tested clients with other brokers.

**Cause.** The reply to the greeting was not read.

**Fix.** A shorter life is logged, and none at all ends the command. A session that has gone is recorded as a gap. No client can make a broker keep one for longer.

**Test.** `TestASessionThatTheBrokerDoesNotKeepIsReported`.

**Cost.** None.
