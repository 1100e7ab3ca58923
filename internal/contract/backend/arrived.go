package backend

import "context"

type snapshotKey struct{}

// WithSnapshot offers WriteReadings a snapshot that was taken after its request arrived, and only a
// moment ago. That spares it a read of the clock.
func WithSnapshot(ctx context.Context, snapshot *Snapshot) context.Context {
	return context.WithValue(ctx, snapshotKey{}, snapshot)
}

// SnapshotOf returns what WithSnapshot offered, or nil.
func SnapshotOf(ctx context.Context) *Snapshot {
	snapshot, _ := ctx.Value(snapshotKey{}).(*Snapshot)
	return snapshot
}
