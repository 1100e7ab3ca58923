# A bulk load waited for a leader with no majority

**Found by** the simulation, whose check was then made to allow it.

**How it showed.** A paused leader woke and took a bulk load after its range had lost its majority. The load was refused after up to 3 s.

**Cause.** A leader that holds a command may only be slow, so a large write waited for it, whatever else was known.

**Fix.** Evidence that the majority is missing ends that wait. To have it in time, the write probes the range's members meanwhile, and after a second asks the voters whether they hear each other.

**Tests.** `TestABulkLoadIsRefusedWithinTwoSecondsOfMeetingAnOutage` now wakes the leader at each moment, and `TestABulkLoadThroughAHubIsRefusedWithinTwoSeconds`.

**Cost.** A probe may name a key. Release 0.4.0 echoes that with no answer. A range that keeps a large write waiting gets up to five more probes a second for each member, from each such node.
