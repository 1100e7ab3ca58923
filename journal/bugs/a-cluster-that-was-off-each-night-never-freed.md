# A cluster that was off each night never freed readings

**How it showed.** With eight hours of sweeps on each working day, the freed cutoff stood still.

**Found by** a model that tested the operator's tools, by reading.

**Cause.** Each start paused freeing for as long as the outage, and the next outage began before that ended.

**Fix.** From cluster version 6 a retention records when it was paused. A second leap within a week frees by that time, at most a quarter faster than time has passed since, and then pauses as before. `UndoUntil` could not serve, as it does not tell a pause from a first retention that can be undone.

**Tests.** `TestAClusterThatIsOffEachNightStillFrees`.

**Cost.** A field of the catalog.
