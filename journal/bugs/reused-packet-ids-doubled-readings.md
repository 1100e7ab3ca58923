# Reused and changed packet ids doubled readings

**How it showed.** Three broken connections made 663 readings of 600 messages with no timestamp at NATS. With that fixed, Aedes still made 663, and RabbitMQ 630.

**Found by** a model that tested the fixes to MQTT, and one that tested the second fixes.

**Cause.** A message counted as acknowledged even if its connection had ended first. NATS reuses ids at once, so its repeat then passed for a new message. RabbitMQ and Aedes resend under other ids, and Aedes does not mark that.

**Fix.** The subscriber tells three cases apart. If no acknowledgement was sent, an equal message that is marked as resent is a repeat. If a round trip has followed the acknowledgement, it is new.
Otherwise a lost acknowledgement and a lost, equal message give the same bytes, so no client can tell, and the readings are kept in `rejected_readings` as `repeat`.
Where a connection's first id does not follow from the earlier ones, messages are matched by hash, each earlier one at most once.

**Not chosen.** Guessing from whether a topic has repeated itself before, which can drop a reading.

**Test.** `TestAMessageWithNoTimeIsStoredOnceIfItsIDIsReusedAndItsAcknowledgementLost`, `TestAMessageThatIsResentUnderAnotherIDIsStoredOnce`, and runs against the four brokers.

**Cost.** Up to four round trips a second while messages have no timestamp. Each is an `UNSUBSCRIBE` of an unused filter. A new reading that equals one of the last quarter second before a break can be among the repeats.
A node of 0.4.0 ignores `reject=repeat`, and saves the reading as before.
