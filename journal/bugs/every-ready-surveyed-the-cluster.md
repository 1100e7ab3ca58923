# Every call of /ready surveyed the cluster

**Found by** reading, in a review of the fixes. It was not measured on a large cluster.

**Cause.** Until its first success, each call asked every holder of data. With 1,000 nodes that start together, the probes' rate multiplied that.
A probe that timed out also cancelled its survey, so a node whose surveys took longer than its probe's timeout would never be ready.

**Fix.** A node makes one survey at a time, and finishes it. A failure stands for 10 ms times the number of nodes, so a cluster makes about a hundred failing surveys a second at most.

**Test.** `TestCallsOfReadyShareASurvey`.

**Cost.** Among 1,000 nodes, one may say that it is ready 10 s late.
