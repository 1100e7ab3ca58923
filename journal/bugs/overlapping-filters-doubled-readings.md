# Overlapping filters doubled readings

**How it showed.** 20 messages of one part each summed to 40.

**Found by** a model that tested the connectors.

**Cause.** Mosquitto sends a copy for each filter, and each got its own time.

**Fix.** Filters that overlap are widened into one, and what fits none of them is passed over. The session's other subscriptions are ended.

**Not chosen.** Subscription identifiers, which MQTT 3.1.1 lacks.

**Test.** `TestATopicThatFitsSeveralFiltersIsSavedOnce`.

**Cost.** The broker must allow the wider filter.
