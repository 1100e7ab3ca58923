# One older commit used up all of a younger one's attempts

**Found by** running `acceptance` `TestAcrossCuts` four times at once on two crowded cores. A review of the last release had seen it fail there.

**How it showed.** 4 of 32 runs failed in `transfers`. Four transfers got `40001`, "other transactions kept changing the same rows", although they are of the kind that is worked out again on the newest rows.
Two more got `40001` with "answering too slowly".

**Cause.** A commit gave up after 8 aborts. An older commit needs two round trips from aborting a younger one to taking its row. A younger one on a quicker node takes the row back in between,
and is aborted again, as often as it happens to be quicker.

**Fix.** An aborted commit starts again for 10 s, which is as long as it would wait for an intent. It keeps its age, so it becomes the oldest in the end.

**Tests.** `sim` `TestACommitOutlastsOlderOnesThatKeepAbortingIt`. The test of `acceptance` is unchanged.

**What remains.** "Answering too slowly" is the [deadline](../../docs/internals/routing.md#errors) at work: in those runs a transfer took over a second on average. Letting such a request go on would
let an outage that it meets later be reported after more than 2 s.

**Cost.** Under heavy contention a commit can take up to 10 s where it was refused sooner. A small one [now gives up at 4 s](contended-write-had-two-deadlines.md).
