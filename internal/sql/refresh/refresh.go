// Package refresh keeps the stored rows of views equal to their queries.
//
// A refresh reads the query and the stored rows at one snapshot, and commits their difference. That commit also replaces the
// view's state, and fails if another has since that snapshot. So refreshes follow one another whichever nodes try them, and none
// needs a lease or anything in memory. That one node makes them all only saves work.
//
// Any goroutine may call a Refresher.
package refresh

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/bind"
	"shoal/internal/sql/builtin"
	"shoal/internal/sql/commit"
	"shoal/internal/sql/exec"
	"shoal/internal/sql/plan"
	"shoal/internal/system/cpu"
	"shoal/internal/system/memory"
	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
)

const (
	// User is whose share of the cores and of memory refreshes take.
	User = "(refresh)"
	// The state of a view that does not change is saved every heartbeat, for its lag to show.
	heartbeat = time.Second
	// maxBytes bounds a view's rows, of which one commit may replace all. Each counts rowBytes more than its own.
	maxBytes, rowBytes = 128 << 20, 128
	maxFailureBytes    = 500
	// largeCommit counts changes.
	largeCommit = 1000
)

// Refresher refreshes views. CPU and Memory may be nil.
type Refresher struct {
	Reader backend.Reader
	Writer backend.Writer
	Schema backend.Schema
	Node   topology.NodeID
	CPU    *cpu.Scheduler
	Memory *memory.Budget
}

// ErrUnfilled is the error for reading a view that has no rows to show yet.
func ErrUnfilled(view string) error {
	err := sqlstate.Errorf(pgerrcode.ObjectNotInPrerequisiteState, "materialized view %q has not been refreshed yet", view)
	err.Hint = "That follows the commit of its definition. If it fails, shoal.refreshed_views says why."
	return err
}

// ErrDropped says that the view is gone.
var ErrDropped = sqlstate.Errorf(pgerrcode.UndefinedTable, "the materialized view has been dropped, or is not committed yet")

// Now returns once a view shows a snapshot that was taken during the call.
func (r *Refresher) Now(ctx context.Context, view catalog.TableID) error {
	v, began := &viewRefresher{Refresher: r, id: view, mayYield: true}, time.Now()
	err := v.refresh(ctx, true)
	for first := v.snapshot.Stamp; isOvertaken(err) || errors.Is(err, errYielded); {
		cpu.From(ctx).Pause()
		switch {
		case errors.Is(err, errYielded):
			err = v.awaitSchedule(ctx, first)
		// Each attempt may abort a large commit that it meets, so that gets ever longer to finish in.
		case !hasLost(err) && !wait.Sleep(ctx, time.Since(began)):
			return ctx.Err()
		default:
			err = v.begin(backend.Afresh(ctx))
		}
		if err == nil && (v.state.Stamp <= first || !v.view.Refresh.Filled) {
			err = v.refresh(backend.Afresh(ctx), true)
		}
	}
	return err
}

// Two large commits of one view keep aborting each other. So a refresh that was asked for leaves one to the schedule, if that is due.
var errYielded = errors.New("the refresh is left to the schedule")

// isScheduleDue reports whether a scheduled refresh is under way, or would begin during another of this one's length.
func (v *viewRefresher) isScheduleDue() bool {
	return v.state.Failure == "" && v.snapshot.Now-v.state.At+v.took.Microseconds() >= v.view.Refresh.Every.Microseconds()
}

// awaitSchedule returns once the view is past a stamp, or the schedule is not due. If that saves nothing for too long, it is yielded to no more.
func (v *viewRefresher) awaitSchedule(ctx context.Context, stamp topology.Stamp) error {
	const pause, commitsPerQuery = 20 * time.Millisecond, 30
	for last, since := v.state.Stamp, time.Now(); v.state.Stamp <= stamp && v.mayYield && v.isScheduleDue(); {
		if !wait.Sleep(ctx, pause) {
			return ctx.Err()
		}
		if err := v.begin(backend.Afresh(ctx)); err != nil {
			return err
		}
		if cpu.From(ctx).Pause(); v.state.Stamp != last {
			last, since = v.state.Stamp, time.Now()
		}
		v.mayYield = time.Since(since) < 2*Period+commitsPerQuery*v.took
	}
	return nil
}

// isOvertaken reports whether a refresh has given way to another, which has committed or is taking long to.
func isOvertaken(err error) bool { return hasLost(err) || sqlstate.Is(err, sqlstate.Conflict) }

// hasLost reports whether another refresh has committed first.
func hasLost(err error) bool {
	_, conflicts := errors.AsType[*backend.ConflictError](err)
	return conflicts
}

// State returns what a snapshot has of a view's last refresh.
func (r *Refresher) State(ctx context.Context, snapshot backend.Snapshot, view *catalog.View) (catalog.RefreshState, error) {
	v := &viewRefresher{Refresher: r, view: view, snapshot: snapshot}
	err := v.readState(ctx)
	return v.state, err
}

// viewRefresher belongs to one goroutine.
type viewRefresher struct {
	*Refresher
	id catalog.TableID

	snapshot backend.Snapshot
	view     *catalog.View
	state    catalog.RefreshState
	hasState bool
	// mayYield is set outside the schedule. took is how long the last query did.
	mayYield bool
	took     time.Duration

	// These are compiled when they are first needed under a version of the catalog.
	version                       uint64
	query, storedRows, stateQuery *exec.Query
	// zone is the query's, and sources names the refreshed views that it reads.
	zone      *types.Zone
	sources   []string
	freshness Freshness
	// room is nil outside the schedule.
	room *claim
}

func viewByID(c *catalog.Catalog, id catalog.TableID) *catalog.View {
	for _, view := range c.Views {
		if view.ID == id && view.IsRefreshed() {
			return view
		}
	}
	return nil
}

// begin takes a snapshot, and reads the view's state.
func (v *viewRefresher) begin(ctx context.Context) (err error) {
	if v.snapshot, err = v.wholeSnapshot(ctx); err != nil {
		return err
	}
	if c := v.snapshot.Catalog; v.view == nil || c.Version != v.version {
		v.view, v.version, v.query, v.storedRows, v.stateQuery = viewByID(c, v.id), c.Version, nil, nil, nil
	}
	if v.view == nil {
		return ErrDropped
	}
	return v.readState(ctx)
}

// wholeSnapshot returns one that has all or nothing of each commit which redefines what the view reads.
func (v *viewRefresher) wholeSnapshot(ctx context.Context) (backend.Snapshot, error) {
	snapshot, err := v.Reader.Snapshot(ctx)
	if err != nil {
		return snapshot, err
	}
	return (&commit.Committer{Reader: v.Reader, Schema: v.Schema}).Whole(ctx, snapshot, 0, func(name string) bool {
		view := viewByID(snapshot.Catalog, v.id)
		return view != nil && slices.Contains(snapshot.Catalog.RelationsUnder(view), name)
	})
}

func (v *viewRefresher) readState(ctx context.Context) error {
	v.state, v.hasState = catalog.RefreshState{}, false
	return v.run(ctx, &v.stateQuery, func() (plan.Node, error) { return bind.Rows(&v.view.Refresh.State), nil }, func(row []types.Value) error {
		v.state, v.hasState = catalog.RefreshStateOf(row), true
		return nil
	})
}

// run visits the rows of a query at the snapshot.
func (v *viewRefresher) run(ctx context.Context, compiled **exec.Query, logical func() (plan.Node, error), visit func([]types.Value) error) error {
	if *compiled == nil {
		node, err := logical()
		if err != nil {
			return err
		}
		if *compiled, err = exec.Compile(nil, v.snapshot.Catalog.ClusterVersion, node); err != nil {
			return err
		}
	}
	env := exec.Env{
		Functions: &builtin.Env{Now: v.snapshot.Now, StatementStart: v.snapshot.Now, Zone: v.zone},
		Reader:    v.Reader, Snapshot: v.snapshot, Memory: &memory.Owner{Budget: v.Memory, User: User},
	}
	return (*compiled).Run(ctx, &env, func(rows [][]types.Value) error {
		for _, row := range rows {
			if err := visit(row); err != nil {
				return err
			}
		}
		return nil
	})
}

// bind returns the view's query, unless that would read something which is only partly there.
func (v *viewRefresher) bind() (plan.Node, error) {
	c := v.snapshot.Catalog
	bound, err := bind.Refresh(c, v.view)
	if err != nil {
		return nil, err
	}
	if bound.Unfilled != "" {
		return nil, ErrUnfilled(bound.Unfilled)
	}
	if v.sources = bound.Refreshed; v.view.Refresh.Zone != "" {
		if v.zone, err = types.LoadZone(v.view.Refresh.Zone); err != nil {
			return nil, err
		}
	}
	plan.Visitor{Node: func(n plan.Node) {
		if scan, ok := n.(*plan.Scan); ok && (slices.Contains(c.Restoring, scan.Table.ID) || slices.Contains(c.Restoring, scan.Table.Rejected)) {
			err = sqlstate.Errorf(sqlstate.Unavailable, "table %q is being restored", scan.Table.Name)
		}
	}}.WalkNode(bound.Query)
	return bound.Query, err
}

// refresh makes one attempt. If its query fails it saves the reason, and leaves the rows as they were.
func (v *viewRefresher) refresh(ctx context.Context, alwaysSaves bool) error {
	began := time.Now()
	if err := v.begin(ctx); err != nil {
		return err
	}
	held := v.Memory.Reserve(memory.Results, User)
	defer held.Release()
	changes, count, failure := v.difference(ctx, &held)
	if errors.Is(failure, errCrowded) || memory.IsShortage(failure) && v.room != nil && !v.room.hasAll() {
		return errCrowded
	}
	if failure == nil {
		failure = v.freshness.Check(ctx, v.Refresher, v.snapshot, v.sources)
	}
	if failure != nil {
		return v.saveFailure(ctx, failure)
	}
	if v.took = time.Since(began); v.mayYield && len(changes) >= largeCommit && v.isScheduleDue() {
		return errYielded
	}
	next := catalog.RefreshState{Stamp: v.snapshot.Stamp, At: v.snapshot.Now, Took: v.took, Rows: count, Node: v.Node}
	isRecent := v.state.Failure == "" && v.state.At <= next.At && next.At-v.state.At < heartbeat.Microseconds()
	if len(changes) > 0 || !isRecent || alwaysSaves {
		if err := v.save(ctx, changes, next); isOvertaken(err) {
			return err
		} else if err != nil {
			return v.saveFailure(ctx, err)
		}
	}
	if v.view.Refresh.Filled {
		return nil
	}
	return v.Schema.ChangeCatalog(ctx, func(c *catalog.Catalog) error {
		if view := viewByID(c, v.id); view != nil {
			view.Refresh.Filled = true
		}
		return nil
	})
}

func (v *viewRefresher) save(ctx context.Context, changes []backend.Mutation, state catalog.RefreshState) error {
	m := backend.Mutation{Table: v.view.Refresh.State.ID, New: state.Row()}
	if m.Device, m.RowKey = v.view.Refresh.State.Key(m.New); v.hasState {
		m.Old, m.Seen = []types.Value{}, v.snapshot.Stamp
	}
	cpu.From(ctx).Pause()
	stamp, err := v.Writer.Save(ctx, append(changes, m), backend.Author{})
	if conflict, lost := errors.AsType[*backend.ConflictError](err); lost {
		if stamp = conflict.Stamp; conflict.GiveUp != nil {
			conflict.GiveUp()
		}
	} else if err != nil {
		return err
	}
	// The next snapshot must show what was saved, or met.
	if late := v.Writer.AwaitVisible(ctx, stamp); late != nil {
		return late
	}
	return err
}

// saveFailure returns failure, once it has tried to put that in the view's state.
func (v *viewRefresher) saveFailure(ctx context.Context, failure error) error {
	coded, next := sqlstate.From(failure), v.state
	text := coded.Message + " (" + coded.Code + ")"
	next.Node, next.Failure = v.Node, strings.ToValidUTF8(text[:min(len(text), maxFailureBytes)], "")
	if next != v.state && ctx.Err() == nil {
		// The state keeps its time, so the lag shows even if this fails too.
		_ = v.save(backend.Afresh(ctx), nil, next)
	}
	return failure
}

// grow reserves some bytes, which take a weight of the room.
func (v *viewRefresher) grow(held *memory.Reservation, bytes, weight int) error {
	if v.room != nil && !v.room.cover(int64(weight)) {
		return errCrowded
	}
	return held.Grow(int64(bytes))
}

type rowID struct {
	device keys.Key
	key    string
}

// difference returns the changes that make the stored rows those of the query, and how many those are. A row's key is
// a digest of its values and the count of equal rows before it, so a row is never updated.
func (v *viewRefresher) difference(ctx context.Context, held *memory.Reservation) (changes []backend.Mutation, count int64, _ error) {
	table := &v.view.Refresh.Rows
	stored := map[rowID]bool{}
	err := v.run(ctx, &v.storedRows, func() (plan.Node, error) { return bind.Keys(table), nil }, func(key []types.Value) error {
		row := make([]types.Value, len(table.Columns))
		for i, position := range table.PrimaryKey {
			row[position] = key[i]
		}
		var id rowID
		id.device, id.key = table.Key(row)
		stored[id] = true
		return v.grow(held, rowBytes, rowBytes)
	})
	if err != nil {
		return nil, 0, err
	}
	type digest [sha256.Size / 2]byte
	repeats, bytes := map[digest]uint64{}, 0
	var encoded []byte
	err = v.run(ctx, &v.query, v.bind, func(values []types.Value) error {
		encoded = types.AppendRow(encoded[:0], values)
		if count, bytes = count+1, bytes+rowBytes+len(encoded); bytes > maxBytes {
			return sqlstate.Errorf(sqlstate.PastLimit, "a refreshed view can have %d MiB of rows, at %d bytes more than its own for each", maxBytes>>20, rowBytes)
		}
		sum := sha256.Sum256(encoded)
		short := digest(sum[:])
		repeats[short]++
		row := append(append(make([]types.Value, 0, len(values)+1), values...), types.NewText(string(binary.AppendUvarint(short[:], repeats[short]))))
		if err := table.CheckRow(row, nil); err != nil {
			return err
		}
		var id rowID
		if id.device, id.key = table.Key(row); stored[id] {
			delete(stored, id)
			return nil
		}
		changes = append(changes, backend.Mutation{Table: table.ID, Device: id.device, RowKey: id.key, New: row, Blind: true})
		size := rowBytes + types.RowFootprint(row)
		return v.grow(held, size, commitWeight*size)
	})
	for id := range stored {
		changes = append(changes, backend.Mutation{Table: table.ID, Device: id.device, RowKey: id.key, Old: []types.Value{}, Seen: v.snapshot.Stamp, Blind: true})
	}
	return changes, count, err
}
