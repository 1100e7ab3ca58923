# Readers of one large commit killed their node

**Found by** a model that tested 0.6.0 at its limits (L803).

**How it showed.** Forty sessions read a commit of 48 MB from a feed, and a node of 1 GiB passed 1.5 within seconds.

**Cause.** A call gathers a whole commit, and paid for it only once it had it all. The expirer read the same way, and paid nothing.

**Fix.** Each round is paid for before it is read, by the session, or by the node for a read that waiting readers share. The expirer frees a round at a time, also within a commit. A round now seeks to the device and key at which the last one ended.

**Measured,** on three shared cores. The node peaks at 945 MiB, answers 8 readers and gives 32 `53000`. A commit of 400,000 rows is read in 3.8 to 4.8 s, against 5.6 to 6.0. One of 100,000 takes 0.45 s with either. So a large commit still costs more than in proportion, and the rest of that was not traced.

**Tests.** `TestAReaderPaysForALargeCommitBeforeItHasIt`, `TestALargeCommitExpiresInPieces`.
