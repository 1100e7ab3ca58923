# A time of now put a message in doubt

**How it showed.** Shelly's `minute_ts` and Zigbee2MQTT's `last_seen` set every message aside as `doubtful time`. 0.5.0 saved them.

**Cause.** Any value that looked like a time raised the doubt, even where both readings of the message gave the same time.

**Fix.** A value within 15 s of the arrival raises none, and a whole minute stands for all of that minute. So a reading is at most 75 s from the time that it may have meant. Nesting was not taken as a sign, since headers are nested too.

**Not changed.** Such a message is still set aside if it has queued, or if its sender's clock is off. Then `--key ts=` or `--sensor-keys` settles it.

**Test.** `TestATimeThatAgreesWithTheArrivalPutsNothingInDoubt`.
