package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
	"shoal/internal/tests/tier"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
)

// derivedRows is some columns of each device's rows, as text.
type derivedRows []string

func (derivedRows) Prefetch() {}

// storm changes a few devices' rows all the time, and reads them as joins do.
type storm struct {
	*world
	// versions holds the rows that each number has stood for.
	versions map[string]derivedRows
	// patched and reused count the derived values that were found with and without stale devices.
	patched, reused int
}

// TestCachedRowsFollowAStormOfChanges compares patched tables, derived values and their versions with the model, at any
// stamp, through transactions, added columns, evictions, splits, merges, crashes and snapshots.
func TestCachedRowsFollowAStormOfChanges(t *testing.T) {
	for seed := range uint64(tier.Seeds(4 * *seeds)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := storm{world: startWorld(t, seed, true), versions: map[string]derivedRows{}}
			defer s.close()
			for range 1500 {
				s.step(int(seed / 2 % 4))
			}
			if s.patched == 0 || s.reused == 0 {
				t.Errorf("%d derived values were patched, and %d reused", s.patched, s.reused)
			}
		})
	}
}

// step has fewer upheavals the calmer it is, so that ledgers grow long.
func (s *storm) step(calm int) {
	n := pick(s.random, s.nodes)
	r := pick(s.random, n.ranges)
	switch roll := s.random.IntN(100); {
	case roll < 60:
		s.updateSome(r.span)
	case roll < 65:
		s.commitSome(r.span)
	case roll < 75:
		s.advanceTransaction()
	case roll < 77:
		s.stamp += topology.Stamp(s.random.IntN(3000))
	case roll < 82:
		n.held = append(n.held, s.openSome(r))
	case roll < 88 && len(n.held) > 0:
		s.read(n.held[0])
		n.held = n.held[1:]
	case s.random.IntN(1<<(2*calm)) > 0:
	case roll < 92:
		n.store.rowCache.SetLimit(s.random.Int64N(n.store.rowCache.Bytes() + 1))
		n.store.rowCache.SetLimit(1 << 30)
	default:
		s.world.step()
	}
	// One node's readers rest for long, so that changes outgrow its ledgers.
	if n == s.nodes[0] || calm < 2 || len(s.log)/400%2 == 0 {
		s.read(s.openSome(pick(s.random, n.ranges)))
	}
}

// updateSome changes one column in each of a few rows. Some rows are long, so that their older versions are spilled.
func (s *storm) updateSome(span keys.Span) {
	s.stamp += topology.Stamp(s.random.IntN(2))
	stamp, change := s.stamp+1, command.Change{Kind: command.Commit}
	for _, device := range s.someDevices(span, 3) {
		m := backend.Mutation{Table: ordersTable, Device: device, RowKey: pick(s.random, []string{"", "a", "k", "z"})}
		m.Old = s.model.row(idOf(&m), stamp)
		m.New = append(slices.Clone(m.Old), types.NewInt(0), types.Null())[:max(len(m.Old), 2)]
		switch s.random.IntN(8) {
		case 0:
			m.New = nil
		case 1:
			m.New = append(m.New, types.NewFloat(s.random.Float64()))[:3]
		case 2, 3, 4:
			m.New[1] = types.NewText(strings.Repeat(pick(s.random, []string{"open", "shut"}), pick(s.random, []int{1, 1, 1, 100, 1100})))
		default:
			m.New[0] = types.NewInt(int64(len(s.log)))
		}
		if !s.locked(m) {
			change.Mutations = append(change.Mutations, m)
		}
	}
	if len(change.Mutations) == 0 {
		return
	}
	change.Request = command.Request{Anchor: change.Mutations[0].Device, Deadline: stamp + 20}
	binary.BigEndian.PutUint64(change.Request.ID[:], uint64(len(s.log)))
	if got := s.propose(entry{stamp: stamp, key: span.Start, command: change.Encode(nil)}); got.Status != command.Done {
		s.t.Fatalf("commit answered %+v", got)
	}
	s.model.commit(stamp, change.Mutations)
}

// read checks a view's batches, and closes it. A reader that knows no decisions must be right too, or fail.
func (s *storm) read(view *View) {
	defer view.Close()
	view.Narrow(scan.TableScope{Table: ordersTable})
	if s.random.IntN(4) == 0 {
		view.known = nil
	}
	columns, all := pick(s.random, []scan.Columns{0, 1, 2, 2, 4, 6}), map[keys.Key][]deviceRow{}
	for _, row := range s.model.table(ordersTable, view.span, view.stamp) {
		all[row.device] = append(all[row.device], row)
	}
	err := view.Batches(func(b scan.Batch) error {
		want := make(derivedRows, len(b.Devices()))
		for device := range want {
			for _, row := range all[deviceOf(b, int32(device))] {
				want[device] += describe(columns, len(row.row), func(i int) types.Value { return row.row[i] })
			}
		}
		if s.random.IntN(2) == 0 {
			return s.readSide(b.(*batch), columns, want)
		}
		return s.readDevices(b, columns, want)
	})
	var undecided *command.IntentError
	if errors.As(err, &undecided) && view.known == nil || errors.Is(err, ErrRetired) && view.revoked.Load() {
		return
	}
	check(s.t, err)
}

func describe(columns scan.Columns, width int, value func(int) types.Value) (text string) {
	for i := range width {
		if text += ","; columns.Has(i) {
			text += string(types.AppendValue(nil, value(i)))
		}
	}
	return text + ";"
}

// collector returns a visitor that sets the rows of a read's devices.
func collector(read scan.RowRead, into derivedRows) func(scan.Rows) bool {
	for _, device := range read.Devices {
		into[device] = ""
	}
	return func(rows scan.Rows) bool {
		for row, device := range rows.Device {
			width := len(rows.Columns)
			if rows.Width != nil {
				width = int(rows.Width[row])
			}
			if slices.Contains(read.Devices, device) {
				into[device] += describe(read.Columns, width, func(i int) types.Value { return rows.Columns[i].Get(row) })
			}
		}
		return true
	}
}

func (s *storm) readDevices(b scan.Batch, columns scan.Columns, want derivedRows) (err error) {
	chosen := map[int32]bool{}
	for range 1 + s.random.IntN(2)*s.random.IntN(len(want)) {
		chosen[s.random.Int32N(int32(len(want)))] = true
	}
	read, got := scan.RowRead{Table: ordersTable, Columns: columns, Devices: slices.Sorted(maps.Keys(chosen))}, slices.Clone(want)
	if s.random.IntN(2) == 0 {
		err = b.ScanRows(read, collector(read, got))
	} else {
		err = b.ScanKeys(read, []scan.KeyRange{{End: "\xff\xff"}}, false, collector(read, got))
	}
	if err == nil && !slices.Equal(got, want) {
		s.t.Fatalf("columns %b of devices %v are %q, want %q", columns, read.Devices, got, want)
	}
	return err
}

// readSide keeps a derived value up to date, by reading only the devices that are stale.
func (s *storm) readSide(b *batch, columns scan.Columns, want derivedRows) error {
	read, key := scan.RowRead{Table: ordersTable, Columns: columns}, scan.DerivedKey{Plan: s.t, Args: fmt.Sprint(columns), Hash: uint32(columns) + 1}
	found, got := b.Derived(read, key), make(derivedRows, len(want))
	if found.Value != nil {
		if copy(got, found.Value.(derivedRows)); found.Stale.IsEmpty() {
			s.reused++
		} else {
			s.patched++
		}
	}
	for device := range want {
		if found.Value == nil || found.Stale.Has(device) {
			read.Devices = append(read.Devices, int32(device))
		}
	}
	if len(read.Devices) > 0 {
		if err := b.ScanRows(read, collector(read, got)); err != nil {
			return err
		}
		b.KeepDerived(read, key, got, 100)
	}
	if !slices.Equal(got, want) {
		s.t.Fatalf("at %d, with devices %v read again, columns %b are %q, want %q", b.view.stamp, read.Devices, columns, got, want)
	}
	if l := b.wholeLedger(ordersTable); l != nil && l.Version(b.view.stamp, columns) != 0 {
		version := fmt.Sprint(l.Version(b.view.stamp, columns), columns)
		if earlier, seen := s.versions[version]; seen && !slices.Equal(earlier, want) {
			s.t.Fatalf("version %s stood for %q, and at %d for %q", version, earlier, b.view.stamp, want)
		}
		s.versions[version] = want
	}
	return nil
}
