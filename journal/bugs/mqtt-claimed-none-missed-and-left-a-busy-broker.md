# `shoal mqtt` said "0 missed", left a busy broker, and read a packet of any size

**Found by** reviews.

**How it showed.** Mosquitto dropped 500 queued messages, and the count was 0. MQTT 5's "server busy" ended the command at its start.

**Cause.** Only Sparkplug's sequence shows a gap, and every reason code counted as a wrong setting.

**Fix.** The count is printed only if it is above 0, as a least. Passing refusals are tried again. A message of over 96 MiB is skipped in the socket, and recorded.

**Test.** `TestNothingIsSaidOfMissedMessagesUnlessSomeAreKnown`, `TestABrokerThatIsBusyAtTheStartIsTriedAgain`, `TestAMessageThatIsTooLargeToReadIsRecordedAndCostsOnlyItself`.
