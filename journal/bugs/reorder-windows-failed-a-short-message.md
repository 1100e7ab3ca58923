# Reorder windows failed a short message

**Found by** a model that checked records of requests.

**How it showed.** With a window of 1 s, a message of two transactions got `40003` on an idle cluster.

**Cause.** The waits in the window counted against the message's 2 s.

**Fix.** A window makes its request older, but is no wait for the cluster, as the commit wait is none. It becomes one, for all its length, once most of the range's voters are silent or a leader refuses.
So a healthy message runs on, and one that meets an outage in its second window is still refused within 2 s of its arrival.

**What failed.** The first fix took the windows off the message's age too. That put its refusal off by as much, which was a new exception to the promise.

**Tests.** `TestAShortMessageHasTimeForEachOfItsReorderWindows`, and `TestARequestOutlastsItsReorderWindowsAndIsStillRefusedInTime` in the simulation.

**Cost.** Once its windows have made a message 1.85 s old, 400 ms of other waits end it.
