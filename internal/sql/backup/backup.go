// Package backup has what a SQL session keeps and shows for shoal backup and shoal restore. The views and functions
// that those call are in package system.
//
// A Source belongs to one statement, and a Restore to one session.
package backup

import (
	"context"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/sequence"
	"shoal/internal/system/memory"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

// Source is what a backup reads beside tables.
type Source struct {
	// Cluster is the cluster's id.
	Cluster string
	// Exporter may be nil.
	Exporter backend.Exporter
	// Writer reaches the counters of sequences, and the claims. It starts logs too, with Schema, and Reader reads those.
	Writer backend.Writer
	Schema backend.Schema
	Reader backend.Reader
	// Payer may be nil.
	Payer *memory.Owner
	// Kept is the snapshot that the transaction keeps. It has no Stamp if there is none.
	Kept backend.Snapshot
}

// Snapshot returns the one that all reads of a backup share.
func (s Source) Snapshot() (backend.Snapshot, error) {
	if s.Kept.Stamp == 0 {
		return backend.Snapshot{}, sqlstate.Errorf(pgerrcode.NoActiveSQLTransaction, "an export needs a REPEATABLE READ transaction, which keeps its snapshot")
	}
	return s.Kept, nil
}

// Sequences returns where some stand now, which is never behind the snapshot's rows.
func (s Source) Sequences(ctx context.Context, of []*catalog.Sequence) ([]sequence.State, error) {
	return sequence.States(ctx, s.Writer, of)
}
