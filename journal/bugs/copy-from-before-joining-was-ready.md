# A folder copied before its node joined was ready with no replica

**How it showed.** Machines were put back, one at a time, to images made while they waited for `shoal found`. Each joined under its old id, and `/ready` answered 200 after 0.2 s while
every range lacked its replica. The next machine's turn cost all ranges their majority. A tester (a model that wrote none of the code) found it.

**Cause.** A node that had just joined took itself for one that had never run. So it did not ask which ranges count on it, and its keeper took a missing record for no loss.

**Fix.** The meta range notes that a folder has registered before, and the admission says so. Such a node starts as one that has forgotten everything.
Drawing a new name at each start would not cover a machine that is put back with its memory.

**Test.** `node`: `TestACopyFromBeforeJoiningIsReadyOnlyOnceItsReplicasAreBack`.

**Cost.** A node's record and the admission gain a flag. A new node whose first answer was lost surveys the ranges once before it is ready.
