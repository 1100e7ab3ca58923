# A write outlived its sender

**How it showed.** A node that was paused after a `COPY`'s last check of its deadline committed the rows after a `DELETE`. A post of Telegraf, which sets no deadline, did the same from the paused node's socket.

**Cause.** The deadline was compared before the commit, and a pause fits between any two instructions. With no deadline nothing was compared.

**Fix.** The sender's deadline now bounds the commit's own, which each range compares with the stamp that it gives.
With no deadline, a node asks the kernel after it has taken its snapshot. If the connection is still open, the sender gave up only after that snapshot, and the rule for writes under way protects any later deletion of readings.
A post that has waited 4 s in its socket is refused even so, since a proxy may keep the connection.

**Options.** A default deadline for every post would refuse slow uploads and backlogs, which may queue for 30 s.

**What no node can tell.** With no deadline, a request that a network or proxy held back has the same bytes and times as a new one. And a sender that leaves just after the check may still get its rows committed, within the commit's 30 s, since nothing says when it stopped waiting.
Rows that follow their transaction's readings ignore the deadline, because failing them would leave half of it.

**Tests.** `TestRowsOfACommitThatStallsPastItsSendersDeadlineAreNotSaved`, `TestAPostWhoseSenderHasLeftSavesNothing`, `TestAPostThatWaitedUnreadForLongSavesNothing`, `TestAStatementWhoseSenderHasLeftSavesNothing`.

**Cost.** Two system calls for a post, and two for an `INSERT`.
