// Package erase takes the values of dropped columns out of the rows that stay.
//
// DROP COLUMN only hides a column, so that it takes no time. An Eraser then stores each row that has such a value again, as an
// UPDATE would, and storage takes a value that is set to NULL off the disk. Nothing records the progress: rows that are done no longer match.
package erase

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/bind"
	"shoal/internal/sql/builtin"
	"shoal/internal/sql/commit"
	"shoal/internal/sql/exec"
	"shoal/internal/system/cpu"
	"shoal/internal/system/memory"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
)

const (
	// user is whose share of memory it takes.
	user = "(erase)"
	// Delay passes between a drop and its erasing. The rest of a migration, and whatever was planned before it, has then ended.
	Delay = time.Minute
	// A commit is small, since others who write its rows wait for it.
	batchRows, batchBytes = 256, 256 << 10
	// Old versions, feeds and compactions take room, which new data must not lack. So each disk needs roomFactor times
	// what has been stored again of a table, or as much as all its data, or plentyBytes.
	roomFactor, plentyBytes = 16, 32 << 30
)

// Eraser belongs to one goroutine. It is safe to run several at once.
type Eraser struct {
	Committer *commit.Committer
	// CPU and Memory may be nil.
	CPU    *cpu.Scheduler
	Memory *memory.Budget
	// Nodes, unless it is nil, returns the loads of those that are up.
	Nodes func() map[topology.NodeID]backend.NodeLoad

	known map[drop]progress
}

// drop stands for a table's dropped columns, which only ever get more.
type drop struct {
	table   catalog.TableID
	columns int
}

type progress struct {
	seen time.Time
	// isDone is set once a whole search has found no value.
	isDone bool
	// stored counts the bytes of the rows that it has stored again, and refused those of the batch that last lacked room.
	stored, refused int64
}

// Run makes one pass over each table that is due.
func (e *Eraser) Run(ctx context.Context) (err error) {
	c, known := e.Committer.Schema.Catalog(), map[drop]progress{}
	for _, table := range c.Tables {
		id := drop{table.ID, len(table.DroppedColumns())}
		if id.columns == 0 || slices.Contains(c.Restoring, table.ID) {
			continue
		}
		p, isKnown := e.known[id]
		if !isKnown {
			p.seen = time.Now()
		}
		if !p.isDone && time.Since(p.seen) >= Delay && c.LockHolder(table.ID) == 0 {
			found, failure := e.pass(backend.Afresh(ctx), table.ID, &p)
			// A pass that has outlasted its snapshot has left less for the next.
			if p.isDone = !found && failure == nil; failure != nil && (!found || !sqlstate.Is(failure, sqlstate.SnapshotTooOld)) {
				err = errors.Join(err, fmt.Errorf("table %q: %w", table.Name, failure))
			}
		}
		known[id] = p
	}
	e.known = known
	return err
}

// pass erases what one snapshot shows, and reports whether another pass is needed.
func (e *Eraser) pass(ctx context.Context, id catalog.TableID, p *progress) (found bool, _ error) {
	if err := e.checkRoom(p, p.refused); err != nil {
		return true, err
	}
	snapshot, err := e.Committer.Reader.Snapshot(ctx)
	if err != nil {
		return false, err
	}
	table := snapshot.Catalog.TableByID(id)
	if table == nil {
		return false, nil
	}
	if snapshot.Catalog.ColumnsInDoubt {
		// A recovery has yet to find the columns that only the rows have, and storing those again would cut them off.
		return true, nil
	}
	query, err := exec.Compile(nil, snapshot.Catalog.ClusterVersion, bind.RowsWithValues(table, table.DroppedColumns()))
	if err != nil {
		return false, err
	}
	task := e.CPU.Background(ctx)
	defer task.Pause()
	var batch [][]types.Value
	var bytes int
	flush := func() error {
		task.Pause()
		if err := e.checkRoom(p, int64(bytes)); err != nil {
			return err
		}
		if err := e.save(backend.Afresh(ctx), snapshot, table, batch); err != nil {
			return err
		}
		p.stored += int64(bytes)
		batch, bytes = batch[:0], 0
		return nil
	}
	env := exec.Env{Functions: new(builtin.Env), Reader: e.Committer.Reader, Snapshot: snapshot, Memory: &memory.Owner{Budget: e.Memory, User: user}}
	err = query.Run(task, &env, func(rows [][]types.Value) (err error) {
		for i := 0; i < len(rows) && err == nil; i++ {
			found, batch, bytes = true, append(batch, slices.Clone(rows[i])), bytes+types.RowFootprint(rows[i])
			if len(batch) == batchRows || bytes >= batchBytes {
				err = flush()
			}
		}
		return err
	})
	if err != nil {
		return found, err
	}
	return found, flush()
}

// checkRoom fails if a further batch of some bytes would crowd a disk.
func (e *Eraser) checkRoom(p *progress, bytes int64) error {
	if p.refused = 0; bytes == 0 || e.Nodes == nil {
		return nil
	}
	for id, load := range e.Nodes() {
		needed := min(roomFactor*(p.stored+bytes), load.DiskBytes, plentyBytes)
		if load.Replicas > 0 && (load.DiskFull || load.Room.Measured && load.Room.Bytes < needed) {
			p.refused = bytes
			return fmt.Errorf("the disk of node %d has too little room to store its rows again", id)
		}
	}
	return nil
}

// save stores the newest versions of some rows again, without the dropped values. No index or constraint has those.
func (e *Eraser) save(ctx context.Context, snapshot backend.Snapshot, table *catalog.Table, rows [][]types.Value) error {
	dropped := table.DroppedColumns()
	return e.Committer.SaveRows(ctx, backend.Author{Named: snapshot.Catalog}, func(newest commit.StoredRows, _ bool) (mutations []backend.Mutation, _ error) {
		for _, row := range rows {
			id := commit.Identify(table, row)
			if later, hasChanged := newest[id]; hasChanged && later == nil {
				continue
			} else if hasChanged {
				row = table.Widen(later)
			}
			erased := slices.Clone(row)
			for _, position := range dropped {
				erased[position] = types.Null()
			}
			mutations = append(mutations, backend.Mutation{Table: table.ID, Device: id.Device, RowKey: id.Key, Old: row, Seen: snapshot.Stamp, New: erased})
		}
		return mutations, nil
	})
}
