// Package storagetest gives tests a real store on an in-memory disk, with no Raft above
// it. A Store belongs to one goroutine, but its views may be handed to others.
package storagetest

import (
	"cmp"
	"encoding/binary"
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/contract/statemachine"
	"shoal/internal/storage"
	"shoal/internal/storage/command"
	"shoal/internal/system/memory"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// Store is one range that holds every key. Each write gets the next stamp.
type Store struct {
	// Indexes holds the indexes by time.
	Indexes memory.Cache

	t     testing.TB
	data  *storage.Range
	stamp topology.Stamp
	// uncertain has the first and last of the stamps that Doubt was given.
	uncertain [][2]topology.Stamp
}

// Doubt makes the stamps above one, up to another, uncertain, as a restart of most of a range's voters may.
func (s *Store) Doubt(after, through topology.Stamp) {
	s.uncertain = append(s.uncertain, [2]topology.Stamp{after, through})
}

// EachUncertain implements scan.Uncertain.
func (s *Store) EachUncertain(visit func(after, through topology.Stamp)) {
	for _, run := range s.uncertain {
		visit(run[0], run[1])
	}
}

// New returns an empty store, which is closed when the test ends.
func New(t testing.TB) *Store {
	store, err := storage.Open(storage.Options{FS: vfs.NewMem(), Dir: "data", Logger: slog.New(slog.DiscardHandler), Unmigrated: true})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := store.Close(); err != nil {
			t.Error(err)
		}
	})
	whole := statemachine.Part{ID: topology.FirstDeviceRange, Span: keys.Span{Start: keys.Min, End: keys.Max}}
	return &Store{Indexes: store.Indexes(), t: t, data: store.Create(whole, func(error) {}).(*storage.Range)}
}

// Stamp returns that of the last write.
func (s *Store) Stamp() topology.Stamp { return s.stamp }

// Append sorts readings and adds them. It returns those that were not newer than their
// sensor's newest.
func (s *Store) Append(readings []backend.Reading) (skipped []backend.Reading) {
	if len(readings) == 0 {
		return nil
	}
	slices.SortStableFunc(readings, func(a, b backend.Reading) int {
		return cmp.Or(cmp.Compare(a.Device, b.Device), cmp.Compare(a.Table, b.Table), cmp.Compare(a.Sensor, b.Sensor), cmp.Compare(a.Time, b.Time))
	})
	for _, position := range s.apply(command.EncodeWrite(nil, command.Terms{Since: s.stamp}, readings)).Skipped {
		skipped = append(skipped, readings[position])
	}
	return skipped
}

// Commit is backend.Writer.Commit.
func (s *Store) Commit(mutations []backend.Mutation) error {
	if len(mutations) == 0 {
		return nil
	}
	request := command.Request{Anchor: mutations[0].Device, Deadline: s.stamp + 1}
	binary.BigEndian.PutUint64(request.ID[:], uint64(s.stamp))
	change := command.Change{Kind: command.Commit, Request: request, Mutations: mutations}
	if result := s.apply(change.Encode(nil)); result.Status == command.Conflicted {
		return &backend.ConflictError{Conflicts: result.Conflicts, Stamp: s.stamp}
	}
	return nil
}

// SetLogging is that of backend.Writer.
func (s *Store) SetLogging(table *catalog.Table, version uint64) {
	change := command.Logging(table, version)
	change.Span = keys.Prefix()
	s.apply(change.Encode(nil))
}

func (s *Store) apply(encoded []byte) command.Result {
	s.stamp++
	result, err := command.DecodeResult(s.data.Apply(s.stamp, encoded))
	if err != nil || result.Status != command.Done && result.Status != command.Conflicted {
		s.t.Fatalf("apply: status %d, error %v", result.Status, err)
	}
	return result
}

// Read runs use with a view of each span at a stamp.
func (s *Store) Read(stamp topology.Stamp, spans []keys.Span, use func([]scan.View) error) error {
	views := make([]scan.View, len(spans))
	for i, span := range spans {
		view, err := s.data.Open(storage.Read{Span: span, Stamp: stamp, Uncertain: s})
		if err != nil {
			return err
		}
		defer view.Close()
		views[i] = view
	}
	return use(views)
}
