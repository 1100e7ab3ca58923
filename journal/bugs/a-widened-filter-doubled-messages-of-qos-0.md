# A widened filter doubled messages of QoS 0

**Found by** a model that tested [the measuring of NATS's wait](nats-withheld-a-queue-for-longer-than-a-filter-was-kept.md).

**How it showed.** At NATS, after a filter was widened, 100 messages of QoS 0 with no timestamp made 200 readings, also 70 s later. Release 0.4.0 does the same.

**Cause.** NATS sends a message once for each filter, and only those of QoS 1 were paired. Both filters stay until a marker has come back, and one of QoS 0 cannot be the marker.

**Fix.** Those of QoS 0 are paired too. The same run makes 100 readings, also if all messages are equal.

**Not chosen.** Giving up the former filter if no message of QoS 1 comes. NATS may be withholding some.

**Test.** `TestAMessageOfQoS0ThatComesByAnOldAndANewFilterIsStoredOnce`.

**Cost.** Each second copy with no timestamp is kept as a rejected `repeat`, until a message of QoS 1 has come or the subscriber gets a new `--client-id`.
