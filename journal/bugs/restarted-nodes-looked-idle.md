# A rolling restart of busy machines called for moves

**How it showed.** In the logs of the independent check's `hubs` run, which refused late in its rolling restart. All 18 nodes shared eight saturated cores,
and about one voter a second moved for load, many because their "machine is 99% busy".

**Cause.** A node's average of its machine's CPU starts from 0, and takes 14 s to reach a half. Restarted nodes so looked quiet, and made the others look strained. The copies added to the load.

**Fix.** A node takes a voter for relief only if its machine's latest reading is quiet, and not before it has one.
Nine idle processes on two saturated cores, restarted in turn, made 28 moves before and 2 after, in one run each. Of those, 11 and 1 were for relief. The second run also had the fix of [moves that undid each other](moves-undid-each-other.md).

**Test.** `TestARestartedNodeGivesReliefOnlyIfItsMachineIsQuiet`.

**What is not shown.** That these moves caused that run's two late replies. A cluster that is short of CPU can still refuse late, since a node can reply only when it gets to run.
`TestAStarvedClusterRefusesWithinTwoSeconds` shows that in the simulation, and is expected to fail.

**Cost.** A node gives no relief for up to 20 s after its start.
