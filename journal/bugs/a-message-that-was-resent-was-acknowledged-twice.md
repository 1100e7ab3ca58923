# A message that was resent was saved and acknowledged twice

**How it showed.** NATS sends again after 30 s, on the same connection. During an outage 20 messages became 40 readings, and a second acknowledgement cost the next message with that id.

**Found by** a model that tested clients with other brokers.

**Cause.** Each copy was a new message.

**Fix.** A copy is passed over while its acknowledgement is owed, and for a minute after that, in case the two crossed.

**Test.** `TestAMessageThatIsResentOnOneConnectionIsSavedAndAcknowledgedOnce`.

**Cost.** None.
