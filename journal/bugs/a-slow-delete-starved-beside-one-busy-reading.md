# A slow DELETE starved beside one busy reading

**Found by** a model that tested the fix of [restarted deletions](a-restarted-delete-read-every-device.md), and did not write it. No release had it.

**How it showed.** A `DELETE` whose condition took 0.25 s even for one device matched a reading that was corrected ten times a second. It got `40003` after 13 s.
Once resent readings restarted it too, one of 0.7 s failed beside a gateway that repeated a stuck sensor.

**Cause.** Nothing kept a writer from overtaking every round. The turn that a `DELETE` got against resends did not bind plain overwrites, and was half a second however long a round took.

**Fix.** Overwrites wait for the turn too, and it lasts twice as long as the round that was held, from 0.5 to 4 s.

**Test.** `TestADeletesTurnOutlastsItsRoundAndBindsOverwrites`.

**Cost.** Writes that meet those sensors' stored readings wait meanwhile, and get `40003` or 503 if that takes over 2 s. A `DELETE` that needs over 4 s for the contested devices alone can still be refused.
