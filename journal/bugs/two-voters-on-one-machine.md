# Two voters on one machine were never parted, and nothing showed them

**Found by** a review of the last release.

**How it showed.** A disk was moved to another machine, or a merge met a move. A range then kept two voters on one machine, and the loss of that machine stopped it.

**Cause.** Machines were checked only for the next step. Lining up for a merge counted learners as voters, and moves carried no generation, so they were judged against members that had changed.

**Fix.** Repair parts voters that share a machine, and drops an extra voter by machine and zone before weight. A move is refused if the range has changed since it was planned, and a merge waits until both sides are at rest.
`shoal.ranges.problem` names the machine. The simulator checks every step's machines and zones.

**Tests.** `policy`: `TestVotersThatShareAMachineAreParted`. `backend`: `TestARangeIsWeakIfOneLossWouldStopIt`.

**Cost.** None.
