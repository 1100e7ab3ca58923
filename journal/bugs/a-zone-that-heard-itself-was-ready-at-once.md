# A zone that had heard only itself was ready at once

**Found by** a run on 90 one-core machines, which asked whether a second zone can go once the first is ready ([the runs](../figures-on-machines-0.7.0.md)). N1004.

**How it showed.** A zone was cut off for 35 s. All its 30 nodes answered `/ready` within 1.5 s of its return, and went back to 503 two seconds later. It had no keeper then, and its ranges' voters had been rebuilt in the other two.
A second cut on the same machines showed the same. With 30 or 66 nodes on one machine it showed in one of four runs.

**Cause.** Its nodes still took the other two zones for down, and with under three zones there is nothing to wait for. A guard covers a node that has just been cut off. But these had heard each other all along, so none knew that it was.

**Fix.** A node also counts as away while most of the clock's keepers are down for it.

| Option | Against it |
| --- | --- |
| Away while half of all nodes are down | With two zones, the survivor that has the keepers would never be ready |
| Not ready while gossip and the recorded states disagree | Every node would be unready for 20 s at each real loss of a zone |
| Count the zones that are recorded as live | The survey of ranges would still ask only the nodes that gossip has as up |

**Afterwards,** on 90 other machines, the zone was ready 53 s after its return, at its first survey after the last voter had moved back.

**Test.** `TestAZoneThatHearsOnlyItselfKnowsThatItWasAway`.
