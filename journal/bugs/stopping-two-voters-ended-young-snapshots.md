# Stopping two voters ended young snapshots

**How it showed.** Three runs of the promise check got `72000` on snapshots a few seconds old, after `SIGSTOP` and `SIGCONT` of two voters.

**Cause.** A voter took every standstill of a second for a restore with memory, and so gave up its marks.

**Fix.** A `SIGCONT` that ends the standstill shows that it was no restore, as it already did for a node's life. The voter waits only 50 ms for the signal, since one whose machine stood still waits in vain. If the signal is later, it doubts its marks as before.

**Test.** `TestASnapshotOutlastsVotersThatAreStoppedAndContinuedWithAWriteInFlight`.
