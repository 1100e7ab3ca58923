# Retained messages were acknowledged and not saved

**How it showed.** Over MQTT 3.1.1, 80 of 100 retained messages that waited behind Mosquitto's window were lost at a restart. With Aedes, which leaves the mark on queued messages, all 50 of a device that publishes with `retain` were.

**Found by** a model that tested the fixes to MQTT.

**Cause.** The fix for repeated retained messages took any message with that mark for one that the session had had.

**Fix.** One is passed over only if it equals the last saved message of its topic. The hashes are kept in the state folder.

**Not chosen.** Not subscribing again, since a broker may have gone back to older filters. Going by the reply to the subscription, which can come before or after the queue.

**Test.** `TestARetainedMessageThatWasNeverSavedIsNotPassedOver`.

**Cost.** Two hashes for each of up to 1,048,576 topics, and a file that is written less often the larger it is. A retained message that others have followed on its topic is posted again, as in 0.4.0, which brings it back if it was deleted.
