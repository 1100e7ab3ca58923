# Torture took the end of its flood for a node's silence

**Found by** a review of the last release.

**How it showed.** `TestPromisesHold/overload` once failed with "gave no reply within 66.972845ms", where the limit is 40 s.

**Cause.** The test was wrong. `node.timed` looked at its caller's context, and later at the one with the limit, which also ends with the caller's. The flood ended between the two.

**Fix.** The limit ends its context with a cause of its own, and only that counts as silence. No limit changed.

**Test.** `TestOnlyARequestsOwnLimitCountsAsSilence` ends the caller between the two looks, and also shows that real silence is still a violation.

**Cost.** None.
