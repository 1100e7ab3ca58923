# A widened filter could double readings

**How it showed.** While a filter was widened under load, Mosquitto sent 8 of 7,944 messages twice, and NATS 38 of 10,284. Those were counted with the fix in place. The one run without it that came to the switch had none.

**Found by** a model that tested the second fixes to MQTT, from the code.

**Cause.** Both filters are in force between the subscription to one and the end of the other, and each copy of a message with no timestamp got its own time.

**Fix.** Meanwhile, the second of two equal messages is kept as a rejected `repeat`.

**Not chosen.** Ending the old filter first, which loses what is published in between. Dropping the second copy, since other brokers send only one.

**Test.** `TestAMessageThatComesByAnOldAndANewFilterIsStoredOnce`.

**Cost.** For a quarter of a second, a reading that equals an earlier one is among the repeats too.
