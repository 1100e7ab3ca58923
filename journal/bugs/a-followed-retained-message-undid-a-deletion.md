# A retained message that others had followed undid a deletion

**How it showed.** Over MQTT 3.1.1, a retained message and a later one of its topic were saved and deleted. After a restart the first was back.

**Found by** a model that tested the fixes to MQTT.

**Cause.** Only a topic's last message was remembered, and a live message does not say whether it is retained.

**Fix.** Each topic's newest time is remembered too. A session that has had a topic's messages has had its retained one, so one that a subscription brings, and that is no newer, is passed over.
It is known to come from the subscription only if the broker's queue was seen to be empty first. Otherwise it is kept as a rejected `repeat`, which befalls at most one message of a topic on each connection.

**What failed.** Taking the queue to end before the first round trip. Aedes leaves the mark on queued messages and sends them slowly, so that lost 2,982 of 3,000 late readings. It was not merged.

**Not chosen.** A hash of every message, which has no bound. A second session that lists the retained messages, which needs another client id.

**Test.** `TestARetainedMessageThatOthersHaveFollowedBringsNoDeletedReadingBack`, `TestAnOlderRetainedMessageIsKeptIfTheSessionMayNotHaveHadIt`, and runs against Mosquitto, NATS, RabbitMQ and Aedes with `late_readings = 'store'`.

**Cost.** Over 3.1.1 a session that goes on subscribes up to a second later. Under load, or after the broker has lost the session, such a message leaves its readings in `rejected_readings`, once.
