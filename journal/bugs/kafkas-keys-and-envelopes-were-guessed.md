# Kafka's keys and envelopes were guessed at

**Found by** a model that tested 0.6.0 (P801, O807, O808).

**How it showed.** Two presses that only their keys told apart became one sensor. A key in quotes named the plant `"p`. Kafka Connect's schema was saved as readings.

**Cause.** A key was dropped unless a pattern read it, and was split as raw bytes. `payload` was unwrapped, and `schema` was not known.

**Fix.** A key that nothing explains is a label, in line protocol too, and `--record-key '*'` says that keys mean nothing. A key is unwrapped if it is a JSON string, and fits no pattern if it is another structure or binary. An object of just `schema` and `payload` is its payload.

**Tests.** `TestKeysThatNoPatternReadsMayTellDevicesApart`, `TestASerializedKeyGivesItsOwnNamesOrIsRefused` and `TestKafkaConnectsSchemaIsNoReading`.
