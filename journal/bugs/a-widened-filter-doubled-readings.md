# A widened filter doubled readings

**How it showed.** While a filter was widened under load at Mosquitto, 5,319 messages with no timestamp made 5,355 readings. Three runs of four had such doubles.

**Found by** a model that tested the second fixes to MQTT, from the code.

**Cause.** Both filters are in force between the subscription to one and the end of the other, and each copy of a message with no timestamp got its own time.

**Fix.** Meanwhile, the second of two equal messages is kept as a rejected `repeat`.

**Not chosen.** Ending the old filter first, which loses what is published in between. Dropping the second copy, since other brokers send only one.

**Test.** `TestAMessageThatComesByAnOldAndANewFilterIsStoredOnce`.

**Cost.** For a quarter of a second, a reading that equals an earlier one is among the repeats too.
