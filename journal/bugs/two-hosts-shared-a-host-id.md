# Two hosts shared a host id

**How it showed.** Two Sparkplug subscribers of different groups had the default `--host-id`. After one was killed, its edge nodes last heard that their host was online, and so would store nothing.

**Found by** a model that tested the second fixes to MQTT.

**Cause.** The other host contradicted the will, as Sparkplug requires of the id's owner.

**Fix.** At its start, a host that finds its id retained as online calls it offline, with a timestamp that edge nodes must ignore. If a host contradicts that, the new one ends with an error, and has its will discarded.

**Not chosen.** Trusting the retained message, which outlives a host if the broker crashes too.

**Test.** `TestAHostIDThatALiveHostHasIsRefused`.

**Cost.** A host starts a quarter of a second later, or over 3 s after such a crash. Two that start at the same moment both run, and log an error.
