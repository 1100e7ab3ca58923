# Backup, restore and import waited for ever on a paused node

**How it showed.** With one node of three stopped by SIGSTOP during a statement, each tool was still waiting after 130 s, though the others served.

**Found by** a review of the last release.

**Cause.** Only connecting had a timeout, and a paused process's kernel answers keep-alives. Retries also counted their minute from the start of the work.

**Fix.** While work runs, a second connection pings its node. After four silent pings the first is cut, and work that can be repeated goes to the next node.
A node that does not answer a new connection in 0.3 s has the next tried beside it.

**Test.** `TestWorkOnANodeThatFallsSilentEnds`, while reading and while writing, and `TestLongWorkOnANodeThatAnswersGoesOn`.

**On the way.** A paused node may carry out its statement when it goes on. Rows for a table with no primary key would then be there twice, after they were counted,
so such a restore stops instead.

**Cost.** One more connection for work that takes over a second. A node that answers nothing for 16 s is given up.
