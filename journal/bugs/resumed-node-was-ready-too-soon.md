# A node that resumed from a pause was ready before it had caught up

**How it showed.** `/ready` gave 200 at once after `SIGCONT`, while the node had none of the segments that were sealed meanwhile.

**Found by** a model that fixed the placement of history.

**Cause.** A node asked the others how far its ranges had gone only once in each run.

**Fix.** It asks again after its timer has been a second late. The check also sees a timer that is overdue, since a request may be served before that fires. Its voters must have applied what they missed, and not only logged it.

**Tests.** `TestAResumedNodeIsReadyOnlyOnceItHasWhatItMissed`.

**What failed.** A first test held the node back with slow syncs, and passed without the fix too. It now drops the leader's messages.

**Cost.** One survey after each pause, if something asks for `/ready`. A resumed node of three was ready after about 0.26 s.
