# Each newcomer waited for a paced census

**Found by** the model that worked on [a zone's return](../a-zones-return.md). No release had it.

**How it showed.** Starting 54 one-core nodes, each once the last was ready, took 19 s where an earlier build took 13.

**Cause.** Timing the steps of `/ready` put the difference in the census of segments that a newcomer asks for. That had been given a gap of 5 ms between calls, to spread its handshakes, also where the links were open.

**Fix.** Only a call that needs a new link waits.

| Build, in turn on five shared cores | Seconds |
| --- | --- |
| Before the gap | 9.3, 8.2 |
| With it | 12.8, 12.1 |
| With the fix | 9.4, 9.0 |

**Test.** `TestNodesThatNeedNoNewLinkAreCalledAtOnce`.

**Cost.** None.
