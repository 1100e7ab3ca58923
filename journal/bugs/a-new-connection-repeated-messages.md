# A new connection to the broker repeated messages

**How it showed.** Five breaks made 20,012 readings of 20,000 messages with no timestamp. Over MQTT 3.1.1, a deleted reading came back from a retained message.

**Found by** a model that tested posts and brokers.

**Cause.** A resent message got a new time, and each subscription of 3.1.1 brings the retained ones.

**Fix.** A resent message with the id and the hash of a recent one is only acknowledged. Retained messages are passed over once the session has had those of their filter, which [lost some, and was replaced](retained-messages-were-dropped-unsaved.md).

**Not chosen.** Not subscribing when the session is present. After a lost reply to a greeting, it can be present and empty.

**Test.** `TestAMessageWhoseAcknowledgementIsLostIsStoredOnce`, `TestAnEqualMessageUnderAReusedIDIsNoRepeat`, `TestARetainedMessageIsTakenOnce`.

**Cost.** A hash of each message. If a broker reuses ids at once, a lost acknowledgement looks just like a lost message with the same bytes, so that case is still doubled and not lost.
