# A postponement was taken for an abort

**Found by** a model that tested the fix for [interrupted commits](an-interrupted-commit-waited-for-the-meta-range.md), by reading it. That fix caused it, so no release has it.

**How it showed.** On nine real nodes, a coordinator lost its links to both ranges of an `UPDATE` in the last step. One range had got its confirmation, and the other's row was being read.
The client got `40001`, and yet one of the two rows changed.

**Cause.** A coordinator that has heard from none of its ranges may no longer propose its commit, and only asks for the verdict. A proposal is answered with a final verdict or none,
but a question can also be answered with a reader's postponement. The coordinator took that for an abort, and aborted the intents that it could reach, while a reader of the confirmed record had the commit judged as committed.

**Fix.** Any answer that is not final leaves the commit in doubt. The other places that only ask already test for a final one.

**Test.** `TestACoordinatorDoesNotTakeAPostponementForAnAbort`, in the simulation. The 600 seeds that were run for the first fix had not met this order.

**Cost.** The client gets `40003`.

**Later** the mechanism was [removed](a-sweep-aborted-half-of-a-commit.md), and this fix with it. The coordinator proposes its commit again, so the test now expects success.
