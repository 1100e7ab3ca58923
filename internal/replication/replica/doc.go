// Package replica hosts a node's replicas: one Raft group for each range, over
// one shared log. It stamps writes, closes stamps for readers, and carries out
// splits, merges and changes of members. Commands and data are opaque to it; see
// package statemachine. docs/internals/replication.md describes the protocols.
//
// A Host runs the steps, and its parts each own some state of the node:
//
//	disk            the shared log
//	diskIdentity    whether the disk has forgotten anything
//	heldMarks       the marks that outlast the process
//	beat            the one periodic timer
//	liveness        which peers are up, and slow
//	framer          the messages for each peer
//	localIndex      what readers see
//	checkpointer    saving ranges
//	trimmer         freeing old stamps and entries
//	snapshotSender, snapshotReceiver and historyTransfer
//	                members that are catching up
//
// A replica is one range's Raft group and data. Its elector campaigns, its proposer makes
// entries of writes, and its closer gets stamps closed for readers. Its leader does that with marks
// (marks.go), postpones the writes that those pass (release.go), and first takes over its predecessors' (opening.go).
// journal/closing.md has the rules.
//
// # Invariants
//
//   - A write is stamped max(floor+1, last, closed+1), from the committed log alone. A replica that
//     has closed T, by its log or by a mark, holds every write to its span that any replica will show at T.
//   - No replica applies a write at or below a stamp that it has closed.
//   - No vote or acknowledgement leaves a node before the log has synced it.
//   - A voter that cannot prove its disk current is suspect until it applies a committed entry that names its node's life.
//     No election, commit or mark counts without a quorum (quorum.go, suspects.go).
//   - A replica that lacks history helps to commit nothing. So the newest committed
//     entry is always on a majority that holds everything, and whoever else needs a
//     snapshot can give up what it has.
//   - A replica comes into being only with data, by a split or a snapshot. It never
//     comes back under an id that the node has given up, or holds under an older Epoch.
//   - A range keeps its start key for life, and the generation of whichever range
//     covers a key only rises.
//   - The spans of a node's replicas never overlap.
//
// # Concurrency
//
// All protocol state belongs to the steps of a Scheduler, which run one at a
// time. Exported methods may be called from any goroutine, and only post steps.
// Callbacks must not block. Readers take no step: they go through Local.
//
// Writes are applied apart from the steps, in jobs. A replica has one at a time, and those of
// different replicas run side by side.
//
// Only leaders are ticked. Elections start from the liveness of node pairs,
// so the Raft library's own random timeouts play no part, and a seeded Scheduler
// repeats a run exactly.
package replica
