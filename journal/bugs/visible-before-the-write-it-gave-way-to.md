# A statement could become visible before the write that it gave way to

**Found by** a review of the last release.

**How it showed.** Only by reading. A lone statement over two ranges conflicts with a write whose stamp is still ahead of the clock, and leaves that row out. Its other rows could then get a lower stamp.

**Cause.** The conflict's stamp was used only for the final wait, and each attempt started from the clock.

**Fix.** When an attempt leaves out a row that conflicted, it is stamped above the conflict. A row that it writes again orders the two by itself.

**Tests.** `TestStatementIsStampedAboveTheWriteThatItGaveWayTo`, `TestACommitFollowsItsPrelude`.

**What was set aside.** Waiting for the other write to be visible would cost a queue's workers a lead for each conflict.

**Cost.** None: the statement waited for that stamp before its reply already.
