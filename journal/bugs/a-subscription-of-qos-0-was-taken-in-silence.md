# A subscription of QoS 0 was taken in silence

**How it showed.** None of 20 messages that were published during a restart was saved.

**Found by** a model that tested posts and brokers.

**Cause.** What the broker granted was not read.

**Fix.** It ends the command, unless `--allow-qos-0` is given. On a later connection it is logged as an error, since leaving would lose more.

**Test.** `TestASubscriptionOfQoS0IsRefusedUnlessItIsAllowed`.

**Cost.** None.
