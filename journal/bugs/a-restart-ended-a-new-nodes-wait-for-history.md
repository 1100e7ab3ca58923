# A restart ended a new node's wait for history

**How it showed.** Three machines with release 0.4.0 were replaced in turn, and each new node was restarted while it was not ready. All were then ready with two, one and no copies of some segments.

**Found by** a model that tested the fixes to the operator's tools, from their author's lead.

**Cause.** A node's folder stopped calling it a newcomer once its replicas were there, which is before it counts the copies of history.

**Fix.** The folder says so until both checks have passed.

**Test.** `TestANewNodeWaitsForTheRepairOfHistoryAfterARestartToo`, which shows that it takes no older release.

**A wrong guess.** Full disks lower the number of copies that a newcomer waits for. That could not be shown, as the cluster then repaired at once.

**Cost.** A newcomer asks for a census even if nobody asks whether it is ready.
