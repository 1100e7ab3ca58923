# A window for overlapping writes

Node-RED's stock nodes overlap their requests, so most of a burst was late. Showing a reading and then an older one breaks the third promise,
and an acknowledged write must be visible. So the only remedy is to wait before saving.

## Where to wait

The receiving node sees only its own requests. Holding in the log would need new state in every replica, snapshot and split.
A write is held in its leader's memory, **before** it is proposed, so losing it is like losing a message: the router sends it again.

Proposing held commands in a sorted order is not enough, as two requests can interleave. Those that leave together are merged into one command, with the oldest `Since`
and the highest floor, and the result is split back. A write that is due takes with it every other that has an older reading of one of its sensors.
Comparing whole commands' times would be cheaper, but one gateway with a fast clock would then cut every other's window to nothing.

## Measured

Three nodes with four cores each, a window of 500 ms, one run each.

| Posts | Late with no window | With it | p50 with it |
| --- | --- | --- | --- |
| A burst of 600, of one sensor | 586 | 0 | 508 ms |
| 1,500 at 500 a second, each delayed up to 100 ms | 1,239 | 0 | 471 ms |
| 6,000 of 300 readings, 1,000 a second, delayed up to 200 ms | 783 | 1 | 248 ms |

The last ran into the bound of about 50,000 readings in one range, so writes left early. In order, that load took 15.3 s of CPU with the window and 15.8 without.

## What the simulation found

Each of these passed on the first seeds, and failed on some of a hundred.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With no majority, a write got `53000` and not `58000` | Only a second of silence is evidence, and the router began to probe after the hold | It probes the range's quiet members during the hold. Giving it the rest of its deadline was tried first, and was not enough |
| The same, from a node with an old directory | It probed the wrong members | A leader hands back a write that names an old generation |
| After a leader's crash, one node's 140 writes were all late | The budget for retries lets about 120 through, and the rest came after those had left | A held write is sent again without budget until 300 ms after its hold. Exempting only sends to a known leader failed: the search for it had used the budget up |

A write that is sent again is held for at least 300 ms, which outlasts the router's longest pause. Nodes that use hubs still pay for their retries to a hub, so a hub's crash can make some readings late.
