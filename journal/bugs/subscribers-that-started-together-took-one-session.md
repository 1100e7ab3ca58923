# Subscribers that started together took one session

**How it showed.** One subscriber was split into four. Three took its client id, so each threw the others off the broker.

**Found by** a model that tested the fixes to MQTT.

**Cause.** A stopped subscriber's folder was unlocked between choosing it and opening it.

**Fix.** Subscribers of one broker choose in turn, under a lock of the folder above.

**Test.** `TestSubscribersThatStartTogetherShareNoSession`.

**Cost.** None.
