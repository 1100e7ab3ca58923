# An alias outlived a birth that was missed

**How it showed.** After a gap that hid a birth, values went to the sensors that their aliases used to name.

**Found by** a model that tested posts and brokers, as a lead from reading.

**Cause.** A gap only asked for a rebirth.

**Fix.** Such values wait for that birth, and are saved only if it agrees. Without one, the sequence numbers decide.

**Test.** `TestAnAliasIsNotTrustedAcrossABirthThatWasMissed`.

**Cost.** A node that ignores the request has its values delayed, or refused.
