# With no home folder, a dead sensor stayed good

**How it showed.** A Sparkplug host whose user had no home was killed, and its edge node died. After the restart, the status was still 192.

**Found by** a model that tested the fixes to MQTT.

**Cause.** The roster could not be written, which gave only a warning.

**Fix.** The default is then a temporary folder that the user owns.

**Not chosen.** Refusing to start, which would stop services that ran with 0.4.0.

**Test.** `TestASubscriberWithNoHomeStillHasAFolderForItsState`.

**Cost.** The system may clear that folder at a reboot.
