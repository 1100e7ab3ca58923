package storage

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/contract/statemachine"
	"shoal/internal/storage/command"
	"shoal/internal/storage/keyspace"
	"shoal/internal/tests/tier"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
)

// logWorld changes rows at random, beside a model of their log.
type logWorld struct {
	*rand.Rand
	t     *testing.T
	disk  *vfs.MemFS
	r     *Range
	stamp topology.Stamp
	// unsaved has the commands that a restart must apply again.
	unsaved []func()

	rows map[keyspace.RowID][]types.Value
	log  map[loggedAt][2]string
	// open has the prepared requests, and decisions those that the anchor's range has decided.
	open      []*command.Change
	decisions map[command.RequestID]command.Decision
	requests  uint64
	// views were opened earlier.
	views []*View
}

type loggedAt struct {
	stamp topology.Stamp
	row   keyspace.RowID
}

func (w *logWorld) apply(change command.Change) {
	stamp, encoded := w.stamp, change.Encode(nil)
	run := func() {
		if result := apply(w.r, stamp, encoded); result.Status != command.Done && result.Status != command.Unfinished {
			w.t.Fatalf("a command of kind %d has the status %d", change.Kind, result.Status)
		}
	}
	run()
	w.unsaved = append(w.unsaved, run)
}

func (w *logWorld) draw(kind command.Kind) *command.Change {
	w.requests++
	change := &command.Change{Kind: kind, Request: command.Request{Anchor: keys.Global, Deadline: noStamp / 2}}
	binary.BigEndian.PutUint64(change.Request.ID[:], w.requests)
	for range 1 + w.IntN(6) {
		m := backend.Mutation{Table: ordersTable, Device: keys.Device("p", fmt.Sprint(w.IntN(2)), fmt.Sprint(w.IntN(1+w.IntN(300)))), RowKey: fmt.Sprint(w.IntN(2)), Logged: true}
		has := func(c *command.Change) bool {
			return slices.ContainsFunc(c.Mutations, func(other backend.Mutation) bool { return idOf(&other) == idOf(&m) })
		}
		if m.Old = w.rows[idOf(&m)]; w.IntN(4) > 0 {
			m.New = []types.Value{types.NewText(strings.Repeat("x", 700*w.IntN(3)))}
		}
		if !has(change) && !slices.ContainsFunc(w.open, has) {
			change.Mutations = append(change.Mutations, m)
		}
	}
	return change
}

func (w *logWorld) noteCommit(change *command.Change) {
	text := func(row []types.Value) string {
		if row == nil {
			return ""
		}
		return string(types.AppendRow(nil, row))
	}
	for _, m := range change.Mutations {
		at := loggedAt{w.stamp, idOf(&m)}
		entry, shared := w.log[at]
		if !shared {
			entry[0] = text(m.Old)
		}
		entry[1], w.rows[at.row] = text(m.New), m.New
		if w.log[at] = entry; entry[0] == entry[1] {
			delete(w.log, at)
		}
	}
}

func (w *logWorld) change() {
	w.stamp += topology.Stamp(w.IntN(2))
	switch step := w.IntN(5); {
	case step < 2:
		change := w.draw(command.Commit)
		w.apply(*change)
		w.noteCommit(change)
	case step == 2 || len(w.open) == 0:
		change := w.draw(command.Prepare)
		w.apply(*change)
		w.open = append(w.open, change)
	default:
		i := w.IntN(len(w.open))
		change := w.open[i]
		if decision, decided := w.decisions[change.Request.ID]; decided {
			resolve := command.Change{Kind: command.Resolve, Request: change.Request, Decision: decision, Span: keyspace.Everything, Limit: 2}
			if w.IntN(2) == 0 {
				resolve.Limit, w.open = 0, slices.Delete(w.open, i, i+1)
			}
			w.apply(resolve)
		} else if w.stamp++; w.IntN(4) == 0 {
			w.decisions[change.Request.ID] = command.Decision{Outcome: command.Aborted, Stamp: w.stamp}
		} else {
			w.decisions[change.Request.ID] = command.Decision{Outcome: command.Committed, Stamp: w.stamp}
			w.noteCommit(change)
		}
	}
}

// reshape saves the range, and may take it through a restart, a split and a merge, or a snapshot.
func (w *logWorld) reshape() {
	step, whole := w.IntN(6), statemachine.Part{ID: w.r.id + 3, Span: keyspace.Everything}
	if step < 2 {
		for len(w.views) > 0 {
			w.compareOldest()
		}
	}
	switch step {
	case 0:
		old := w.r.store
		w.disk = w.disk.CrashClone(vfs.CrashCloneCfg{})
		check(w.t, old.Close())
		w.r = must(must(openOn(w.disk, "data")).Recover())[0].Data.(*Range)
		for _, run := range w.unsaved {
			run()
		}
	case 1:
		old := w.r.store
		w.disk = vfs.NewCrashableMem()
		fresh := must(openOn(w.disk, "data"))
		w.r = stage(w.t, w.r.Export(), fresh, whole.ID, whole.Span).Install(nil, nil, ignore).(*Range)
		check(w.t, old.Close())
	case 2:
		cut := keys.Device("p", "0", fmt.Sprint(w.IntN(300)))
		parts := w.r.Split([]statemachine.Part{{ID: whole.ID - 2, Span: keys.Span{Start: keys.Min, End: cut}}, {ID: whole.ID - 1, Span: keys.Span{Start: cut, End: keys.Max}}}, ignore)
		w.r = parts[0].Merge(parts[1], whole, ignore).(*Range)
	}
	check(w.t, save(w.r))
	w.unsaved = nil
}

// open closes the present stamp, and keeps a view of it.
func (w *logWorld) openView() {
	w.views = append(w.views, openAt(w.r, w.stamp))
	w.stamp++
}

func (w *logWorld) compareOldest() {
	view := w.views[0]
	w.views = w.views[1:]
	defer view.Close()
	after, got := view.stamp-min(view.stamp, topology.Stamp(w.IntN(1<<w.IntN(9)))), map[loggedAt][2]string{}
	for view.known = map[command.RequestID]command.Decision{}; ; {
		err := view.Batches(func(b scan.Batch) error {
			return b.(scan.ChangeBatch).Changes(ordersTable, after, func(c scan.Change) bool {
				got[loggedAt{c.Stamp, keyspace.RowID{Table: ordersTable, Device: c.Device, Key: c.Key}}] = [2]string{string(c.Old), string(c.New)}
				return true
			})
		})
		intents, met := errors.AsType[*command.IntentError](err)
		if !met {
			check(w.t, err)
			break
		}
		for _, request := range intents.Requests {
			view.known[request.ID] = w.decisions[request.ID]
		}
	}
	want := maps.Clone(w.log)
	maps.DeleteFunc(want, func(at loggedAt, _ [2]string) bool { return at.stamp <= after || at.stamp > view.stamp })
	if !maps.Equal(got, want) {
		order := func(a, b loggedAt) int {
			return cmp.Or(cmp.Compare(a.stamp, b.stamp), cmp.Compare(a.row.Device, b.row.Device))
		}
		w.t.Fatalf("after %d and up to %d the log has\n%v\nand should have\n%v", after, view.stamp, slices.SortedFunc(maps.Keys(got), order), slices.SortedFunc(maps.Keys(want), order))
	}
}

func TestTheLogHasEachCommittedChangeWhateverHappensToItsRange(t *testing.T) {
	t.Parallel()
	for seed := range uint64(tier.Seeds(20)) {
		w := &logWorld{
			Rand: rand.New(rand.NewPCG(seed, 0)), t: t, disk: vfs.NewCrashableMem(), stamp: 1,
			rows: map[keyspace.RowID][]types.Value{}, log: map[loggedAt][2]string{}, decisions: map[command.RequestID]command.Decision{},
		}
		w.r = must(openOn(w.disk, "data")).Create(statemachine.Part{ID: 1, Span: keyspace.Everything}, ignore).(*Range)
		check(t, save(w.r))
		for range 2000 {
			switch step := w.IntN(100); {
			case step < 2:
				w.reshape()
			case step < 12:
				w.openView()
			case step < 24 && len(w.views) > 0:
				w.compareOldest()
			default:
				w.change()
			}
		}
		for w.openView(); len(w.views) > 0; {
			w.compareOldest()
		}
		w.apply(command.Change{Kind: command.DropTable, Table: ordersTable})
		if logged := w.r.LoggedTables(); len(w.log) < 1000 || len(logged) > 0 {
			t.Fatalf("the model has %d changes, and after the drop the range has the logs %v", len(w.log), logged)
		}
		check(t, w.r.store.Close())
	}
}
