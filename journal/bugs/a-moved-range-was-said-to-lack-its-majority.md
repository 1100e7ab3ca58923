# A healthy range that had just moved was said to lack its majority

**Found by** a tester, a model that wrote none of the code, in torture's `hubs` scenario.

**How it showed.** An `UPDATE` near its deadline got `58000` for a range whose voters had moved twice in the last half second. None had a fault.

**Cause.** A node's word that it held no replica counted at once as a missing voter. Old voters say that after a move, and new ones before their replica arrives.
The word was also kept for 1.5 s, across newer descriptions of the range and the node's own later answers. The logs do not show which of these it was, so all are mended.

**Fix.** A refusal tells "no replica" from "stranded". Either counts only for the description by which the node was asked. "No replica" counts only after a second, as silence does, and is forgotten when the node serves the range.

**Tests.** `sim` `TestARangeThatHasMovedIsNotSaidToLackItsMajority`, `ask` `TestAbsenceIsEvidenceOnlyWhileItIsCurrent`.

**Cost.** A flag of peer protocol 4 has a third value. In the first second after most voters are found empty, a request that runs out of time gets `53000` and not `58000`.
