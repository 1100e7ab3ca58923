# A replica that was merged away waited for an old leap

**Found by** seed 709 of the simulation, whose script did not end in time. No release had this.

**How it showed.** A restarted node declined the snapshots of four ranges for 10 s.

**Cause.** A replica that has missed a leap is kept for that long, in case its history is chosen. One that had been merged away compared its own term with that of the range which absorbed it, and which had leapt long before, with this node in it.

**Fix.** The node's own replica of the absorbing range counts too.

**Tests.** That seed, among the 3,000 that CI runs.

**Cost.** None.
