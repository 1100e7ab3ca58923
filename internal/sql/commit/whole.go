package commit

import (
	"context"
	"errors"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/bind"
	"shoal/internal/sql/builtin"
	"shoal/internal/sql/exec"
	"shoal/internal/system/cpu"
	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

// A commit's rows are stored a step before its definitions, so a snapshot can have the one without the other. A reader that those
// definitions concern looks for the commit's receipt among the rows. If it is there, the reader sees the last step taken, and starts again.

// receipts has a row for each commit with a verdict, unless release 0.6.0 made it. The verdict lies among rows that no query can read.
var receipts = &catalog.Table{ID: catalog.ReceiptTable, Kind: catalog.GlobalTable, PrimaryKey: []int{0}, Columns: []catalog.Column{{Type: types.Int8}}}

func receiptRow(key uint64) []types.Value { return []types.Value{types.NewInt(int64(key))} }

// lastStepWait is how long a reader leaves the last step to the commit itself.
const lastStepWait = 200 * time.Millisecond

// Concern reports whether a reader depends on the table or view of some name.
type Concern func(relation string) bool

// Everything is the Concern of a reader that cannot tell.
func Everything(string) bool { return true }

// Redefining lists the pending commits, other than own, that will change what a reader depends on, and that may have receipts.
func Redefining(c *catalog.Catalog, own uint64, concerns Concern) (keys []uint64) {
	for key, p := range c.Pending {
		for name := range p.Changes.Relations {
			if key != own && concerns(name) {
				keys = append(keys, key)
				break
			}
		}
	}
	return keys
}

// Whole returns a snapshot, or else a later one, that has all or nothing of each commit that concerns a reader.
// Nobody has seen anything of the snapshot yet, so one that is lost is replaced too.
func (e *Committer) Whole(ctx context.Context, snapshot backend.Snapshot, own uint64, concerns Concern) (backend.Snapshot, error) {
	whole, err := e.pastCommits(ctx, snapshot, own, concerns)
	if !backend.IsSnapshotLost(err) {
		return whole, err
	}
	err = await(ctx, 0, func(bool) (err error) {
		if whole, err = e.Reader.Snapshot(ctx); err == nil {
			whole, err = e.pastCommits(ctx, whole, own, concerns)
		}
		if backend.IsSnapshotLost(err) {
			return WaitError{Cause: err}
		}
		return err
	})
	return whole, err
}

func (e *Committer) pastCommits(ctx context.Context, snapshot backend.Snapshot, own uint64, concerns Concern) (backend.Snapshot, error) {
	for _, key := range Redefining(snapshot.Catalog, own, concerns) {
		committed, err := e.hasReceipt(ctx, snapshot, key)
		if err == nil && !committed {
			continue
		}
		if err == nil {
			err = e.awaitLastStep(ctx, key)
		}
		if err == nil {
			snapshot, err = e.Reader.Snapshot(ctx)
		}
		if err != nil {
			return backend.Snapshot{}, err
		}
		return e.pastCommits(ctx, snapshot, own, concerns)
	}
	return snapshot, nil
}

func (e *Committer) hasReceipt(ctx context.Context, snapshot backend.Snapshot, key uint64) (found bool, _ error) {
	row := receiptRow(key)
	query, err := exec.Compile(nil, snapshot.Catalog.ClusterVersion, bind.Among(receipts, receipts.PrimaryKey, len(row)))
	if err != nil {
		return false, err
	}
	env := exec.Env{Functions: &builtin.Env{}, Reader: e.Reader, Snapshot: snapshot, Params: row}
	err = query.Run(ctx, &env, func(rows [][]types.Value) error {
		found = found || len(rows) > 0
		return nil
	})
	return found, err
}

var errEnded = errors.New("the commit has ended")

// awaitLastStep returns once the node's catalog has the definitions of a commit whose rows are stored.
func (e *Committer) awaitLastStep(ctx context.Context, key uint64) error {
	const poll = 2 * time.Millisecond
	cpu.From(ctx).Pause()
	for began := time.Now(); time.Since(began) < lastStepWait; {
		if e.Schema.Catalog().Pending[key] == nil {
			return nil
		} else if !wait.Sleep(ctx, poll) {
			return ctx.Err()
		}
	}
	err := e.Schema.ChangeCatalog(ctx, func(c *catalog.Catalog) error {
		if !c.EndPending(key, true, e.Schema.Now()) {
			// Of many readers, only the first writes.
			return errEnded
		}
		return nil
	})
	if errors.Is(err, errEnded) {
		return nil
	}
	return unseen(ctx, err)
}
