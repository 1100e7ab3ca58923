// Package readreplica keeps copies of hot ranges on the nodes that keep asking for them, and standing copies of any. Such a
// read replica takes a snapshot and then the range's committed entries, from a voter or from another
// read replica, so the copies of a range form a tree. It is no member of the range: it never votes,
// syncs nothing, and is gone after a restart. docs/internals/replication.md describes the protocol.
//
// # Invariants
//
//   - A copy is one snapshot and every entry after it, in order. Readers see it only once the
//     snapshot is whole, and see a stamp closed only once the entry that closed it is applied. So a
//     copy that is late or has lost its feeder is still right for the stamps that it answers.
//   - A read replica takes entries from a new feeder only if that has the read replica's last entry,
//     by index and term, and some after it. So the tree gains no cycle.
//   - The spans of a node's copies never overlap, and a replica hides any copy that it overlaps.
//
// # Concurrency
//
// All protocol state belongs to the steps of a Scheduler, which is not that of the replicas.
// Exported methods may be called from any goroutine, and do not block.
package readreplica
