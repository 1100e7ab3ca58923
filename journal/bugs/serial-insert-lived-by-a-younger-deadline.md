# An INSERT with a serial was refused late

**Found by** the [independent check](../independent-check.md), whose runs `hubs` and `later` failed.

**How it showed.** On a node that had just restarted, with 640 ms of network delay, three such statements were refused after 2.2 to 2.4 s.

**Cause.** A node's sessions change a sequence's counter one at a time, and those that wait share the next change. Both waits were charged to the request afterwards, but neither ended at its deadline.
So a request that reached the counter after a younger one lived by that one's.

**Fix.** Both waits, and that of `setval`, end at the request's own deadline. The values of one that leaves are skipped.

**Test.** `TestARequestDoesNotWaitForASequenceByAYoungerOnesDeadline`. On five processes, with restarts of that kind, 37 of 433 such statements were refused late before, and none of 1,077 after.

**What failed.** The first attempt to repeat it showed nothing. It showed once the catalog kept changing too, and the statements came only in the node's first seconds.

**Cost.** A timer for each wait. If the request that leads a shared change runs out of time, the younger ones that share it were refused with it, until [a later fix](short-waits-for-a-sequence-added-up.md).
