# A stale route uses up the budget of repeats (open)

**Found by** a whole run of the tests on crowded cores, in which `TestQuietNodesWorkThroughHubs` got `53000` for a write after 1.5 s.

**How often.** With 14 copies of that test at once, beside other work: 8 of 329 runs on `0700b9fa`, 2 of 197 on `541af1d3` and 2 of 201 on `5909f55f`. 0.6.0 was not tried.

**Cause,** from a trace of each write's picks and replies. A server's directory names a range that has since moved, or the wrong range. It asks those members again every few milliseconds, and each says that it has no replica. Those are retries, and seem to use up the node's budget.
Once it has the right description it picks a member again and again, but no reply follows, which fits `afford` refusing to send. After 400 ms it tells the quiet node that it gets no answer, and that node waits for its own budget before it tries the next server. The trace did not print the budget itself.

**Not fixed yet.** The first command to a range under a description that the request has not used should count as a first attempt. That changes the router's timing, so it needs the simulation's 3,000 seeds.

## Another failure of that run

`TestSlidingWindowsOfALongLineStayExactWhileItsClassesChange` found no fronts under the race detector. The store's own timer drops them after two seconds, which one comparison can take. It now runs on a fake clock, with the same workload and checks.
