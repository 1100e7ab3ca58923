# A body that was cut off was called broken

**How it showed.** A gateway would drop that batch. Whether this was its cause is not known, but it gives the same reply.

**Found by** a model that tested posts and brokers, which saw one 400 among 498 such bodies.

**Cause.** gzip hands over the text before a failure first, and each such read cleared the mark that the network had failed.

**Fix.** The mark stays set.

**Test.** `TestABodyThatIsCutOffAnywhereIsWorthSendingAgain`.

**Cost.** None.
