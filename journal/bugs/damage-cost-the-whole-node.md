# One bad bit made a node give up all its ranges

**How it showed.** Three nodes each had one flipped bit, in three different ranges' checkpoints. After a restart every range was gone, though each had
two sound copies. A bit in a Pebble table, or in the `identity` file, did the same.

**Found by** a review of the last release.

**Cause.** Any damage moved the whole store to `damaged/`, in place of what was there before. Checkpoints were read only at a start, so all nodes found their damage at once.

**Fix.** A range whose checkpoint is bad comes back as damaged: its replica is broken, keeps its rows and files, and is replaced by a snapshot. After damage in
Pebble, the node copies all that can be read to a new database (`storage/rescue.go`). Only ranges that lost rows are damaged, and lost blocks are holes, which
replicas mend from each other. The scrub also reads checkpoints, and has a damaged one written again from memory. A clean stop moves Pebble's log into a table, where damage is
local. The identity has a spare copy. Nothing in `damaged/` is ever deleted.

**Tests.** `TestDamageToAnotherRangeOnEachNodeLosesNothing`, `TestWhatWasSetAsideIsNeverDeleted`, and those in `storage/damage_test.go`.

**On the way.** Cutting the bad block out of Pebble in place needs to know every range that had keys in it, and a compaction that meets it never ends. A hole that
no voter can fill is given up by itself elsewhere, but here that would drop acknowledged readings from answers, so a rescued store never does.

**Cost.** After damage in Pebble the node is down while it copies its store, and needs as much free space. Damage to Pebble's log or manifest costs the replicas
that were saved since its last table, and [some damage](two-blocks-cost-every-range.md) still costs all. If all voters of one range are damaged, it stays down.
