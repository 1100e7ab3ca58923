# The subscriber kept an old authority

**How it showed.** After the manual's steps for a new authority it stayed up, and saved nothing. A missing `--broker-cert` was also tried for ever.

**Found by** a model that tested clients with other brokers.

**Cause.** Its certificates were read once, and a broker's alert counted as an outage.

**Fix.** They are read for each connection. An alert ends a command that has never subscribed.

**Test.** `TestEachConnectionTrustsTheNewestAuthority`, `TestASettingThatCannotWorkEndsTheCommand`.

**Cost.** None.
