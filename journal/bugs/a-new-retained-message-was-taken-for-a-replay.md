# A new retained message was taken for a replay

**How it showed.** Over MQTT 3.1.1, four retained messages that were published while the subscriber was away were in no table afterwards. At Aedes, broken connections sent 16 of 1,469 ordinary messages with timestamps to `rejected_readings` as `repeat`. No release had this.

**Found by** a model that tested the third fixes to MQTT.

**Cause.** [A retained message that was no newer than its topic](a-followed-retained-message-undid-a-deletion.md) counted as one that the session had had. But another sensor's message can have the same second, one time in 2099 made all later ones old,
and a message's time was its last line's, even if its samples were newest first. Nor has a session had what came with QoS 0 while it was away, or while it had given up the filter.

**Fix.** A message's time is the newest that its sender gave and the cluster would save. The hashes of the messages that share a topic's newest time are remembered, up to 1,024, so any other of that time is new.
An older one that the session may have missed is kept as a `repeat`, and is no longer passed over.

**Not chosen.** Taking all that comes before the subscription for new. It may be left from an earlier connection's subscription, and would undo a deletion.

**Test.** `TestARetainedMessageThatTheSessionNeverHadIsKept`, `TestOnlyAMessageThatWasSavedIsDoubtedAtItsTopicsNewestTime`.

**Cost.** Each message's lines are scanned once more, which was not timed. At Aedes, a topic's first queued message is still a `repeat` if it is retained and older than the topic's newest.
