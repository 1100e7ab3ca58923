# A slow scan hid a step of the clocks from a guessed `now()`

**Found by** a model that tested 0.6.0 (S803).

**How it showed.** After the keepers' wall clocks stepped forward by 300 ms, a query of a second on a quiet node had a `now()` from before the step. `ts <= now()` missed an acknowledged reading.

**Cause.** The asker lets its guess lie behind the server's time by as long as it has waited. The server gave the time of its read of the clock, so the whole scan counted as slack.

**Fix.** The server gives the time of its reply. That needs no new message, so it also mends askers of 0.6.0.

**What is left.** A step of less than 5 ms and the reply's trip still goes unseen, until the node next samples the clock. Nodes' own ideas of cluster time, which stamp readings without a time, differ by as much.

**Options that lost.** A number that rises at each step would be exact, but cluster time is a median of the keepers that were lately heard. Where their clocks differ by more than the slack, it would rise all the time, and every query would run twice. Rejecting guesses whose replies were long under way would double the work of an overloaded cluster.

**Test.** `TestASlowScanHidesNoStepOfTheWallClocksFromAGuess`, in the simulation.
