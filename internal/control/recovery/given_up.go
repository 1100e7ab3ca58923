package recovery

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/contract/backend"
	"shoal/internal/control/meta"
	"shoal/internal/network/transport"
	"shoal/internal/storage"
	"shoal/internal/storage/command"
	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
	"shoal/internal/values/version"
)

// A recovery by release 0.4.0 gave up segments, and left memory showing some of their readings. Nothing marks the clusters
// that have had one, and replicas need not show the same. So on the way to version.V7 every node compares all its copies with their segments.

// The recovery's own kinds are all taken.
const kindSweep = transport.GossipKinds + 14

// GivenUpWriter is a node's router.
type GivenUpWriter interface {
	Snapshot(ctx context.Context) (backend.Snapshot, error)
	KeepGivenUp(ctx context.Context, readings []backend.Reading) error
	DeleteGivenUp(ctx context.Context, snapshot backend.Snapshot, table catalog.TableID, sensors []command.SensorTombstones) error
}

// sweep asks a node to keep as rejected the readings that only its memory has.
type sweep struct {
	// Deletes has it delete them too. A tombstone reaches back over those that only other replicas show, so all nodes must have kept theirs.
	Deletes bool
	// OnlyAnswers has it compare nothing.
	OnlyAnswers bool
}

// ServeSweeps makes a node take its part in Sweep. copies lists its replicas and read replicas.
func ServeSweeps(t *transport.Transport, writer GivenUpWriter, copies func() []*storage.Range) {
	transport.ServeValues(t, kindSweep, func(ctx context.Context, asked sweep) (found bool, err error) {
		if asked.OnlyAnswers {
			return false, nil
		}
		// Ranges may be split or flattened meanwhile.
		const tries, pause = 5, time.Second
		for try := 1; ; try++ {
			some, err := asked.run(ctx, writer, copies())
			if found = found || some; err == nil || try == tries || !isPassing(err) || !wait.Sleep(ctx, pause) {
				return found, err
			}
		}
	})
}

func isPassing(err error) bool {
	return errors.Is(err, storage.ErrRetired) || errors.Is(err, storage.ErrTooOld) || sqlstate.Is(err, sqlstate.Overloaded)
}

func (s sweep) run(ctx context.Context, writer GivenUpWriter, copies []*storage.Range) (found bool, _ error) {
	for _, r := range copies {
		snapshot, err := writer.Snapshot(ctx)
		if err != nil {
			return found, err
		}
		for _, table := range snapshot.Catalog.Tables {
			if table.Kind != catalog.SeriesTable {
				continue
			}
			some, err := s.runOn(ctx, writer, snapshot, r, table)
			if found = found || some; err != nil {
				return found, err
			}
		}
	}
	return found, nil
}

func (s sweep) runOn(ctx context.Context, writer GivenUpWriter, snapshot backend.Snapshot, r *storage.Range, table *catalog.Table) (found bool, _ error) {
	const batchReadings = 10_000
	var readings []backend.Reading
	var sensors []command.SensorTombstones
	flush := func() (err error) {
		if len(readings) == 0 {
			return nil
		}
		if err = writer.KeepGivenUp(ctx, readings); err == nil && s.Deletes {
			err = writer.DeleteGivenUp(ctx, snapshot, table.ID, sensors)
		}
		readings, sensors = nil, nil
		return err
	}
	err := r.EachGivenUp(ctx, table, snapshot.Catalog.Retention(table.ID).Freed, func(sensor storage.GivenUp) error {
		if found, readings, sensors = true, append(readings, sensor.Readings...), append(sensors, sensor.SensorTombstones); len(readings) < batchReadings {
			return nil
		}
		return flush()
	})
	if err != nil {
		return found, err
	}
	return found, flush()
}

// Sweep moves all such readings to their tables' rejected readings, and reports whether there were any. It is safe to repeat.
// From version.V7 on there are none, and every node need only answer.
func Sweep(ctx context.Context, t *transport.Transport, view *meta.View) (found bool, err error) {
	// An earlier program would not know the request.
	if refusal := view.CheckVersion(version.Own().Newest); refusal != nil {
		return false, refusal
	}
	if found, err = (sweep{OnlyAnswers: view.Catalog.ClusterVersion >= version.V7}).everywhere(ctx, t, view); found && err == nil {
		_, err = sweep{Deletes: true}.everywhere(ctx, t, view)
	}
	return found, err
}

func (s sweep) everywhere(ctx context.Context, t *transport.Transport, view *meta.View) (bool, error) {
	var found atomic.Bool
	asking, running := errgroup.WithContext(ctx)
	asking.SetLimit(maxSurveys)
	ask := func(node topology.NodeID) error {
		some, err := transport.WhileAnswering(running, service{transport: t}.answers(node), func(ctx context.Context) (bool, error) {
			return transport.CallValue[bool](ctx, t, node, kindSweep, s)
		})
		if some {
			found.Store(true)
		}
		if err == nil {
			return nil
		}
		refusal := sqlstate.Errorf(sqlstate.Unavailable, "node %d did not take its part, so the upgrade is not finalized: %v", node, err)
		refusal.Hint = "Every node and any bucket must answer. Start the node, or drain it, and finalize again."
		return cmp.Or[error](ctx.Err(), refusal)
	}
	for _, node := range view.Nodes {
		if node.State != meta.Removed {
			asking.Go(func() error { return ask(node.ID) })
		}
	}
	err := asking.Wait()
	return found.Load(), err
}
