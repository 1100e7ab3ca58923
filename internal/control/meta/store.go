package meta

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/contract/statemachine"
	"shoal/internal/system/durable"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/version"
	"shoal/internal/values/wire"
)

// formatVersion covers the saved range, the saved View, and commands in the log.
// Commands from oldestFormat to lastGobFormat are gob.
const formatVersion, lastGobFormat, oldestFormat = version.MetaFormat, 3, 2

const exportChunkBytes = 1 << 20

// Store is a statemachine.Store that holds the meta range itself, in one file, and leaves
// every other range to the Store that it wraps.
type Store struct {
	statemachine.Store
	file durable.File
	// changed gets each View that the local replica comes to.
	changed func(*View)
	// current is nil unless the node has a replica of the meta range.
	current atomic.Pointer[state]

	// written is closed once the newest write to the file has ended.
	written chan struct{}
	writes  sync.WaitGroup
}

// savedRange is the contents of the file.
type savedRange struct {
	ReplicaState []byte
	Image        image
}

// NewStore wraps ranges. The meta range is kept at path, and feeds client's View.
func NewStore(ranges statemachine.Store, fs vfs.FS, path string, client *Client) *Store {
	return newStore(ranges, versionedFile(fs, path), client.offer)
}

func newStore(ranges statemachine.Store, file durable.File, changed func(*View)) *Store {
	s := &Store{Store: ranges, file: file, changed: changed, written: make(chan struct{})}
	close(s.written)
	return s
}

// Close waits for writes to the meta range's file. It leaves the wrapped Store open.
func (s *Store) Close() { s.writes.Wait() }

// Recover implements statemachine.Store. A damaged meta range is left out, so that it is
// rebuilt from its other replicas.
func (s *Store) Recover() ([]statemachine.Recovered, error) {
	recovered, err := s.Store.Recover()
	if err != nil {
		return nil, err
	}
	encoded, err := s.file.Read()
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, durable.ErrDamaged) {
		return recovered, nil
	} else if err != nil {
		return nil, err
	}
	saved, err := wire.Decode[savedRange](encoded)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", s.file.Path, err)
	}
	restored, err := restore(saved.Image)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", s.file.Path, err)
	}
	return append(recovered, statemachine.Recovered{Part: statemachine.Part{ID: topology.MetaRange, State: saved.ReplicaState}, Data: s.use(restored)}), nil
}

// Create implements statemachine.Store.
func (s *Store) Create(part statemachine.Part, done func(error)) statemachine.Range {
	if part.ID != topology.MetaRange {
		return s.Store.Create(part, done)
	}
	created := s.use(newState())
	created.Save(part.State, done)
	return created
}

// Import implements statemachine.Store.
func (s *Store) Import(id topology.RangeID, span keys.Span) statemachine.Import {
	if id != topology.MetaRange {
		return s.Store.Import(id, span)
	}
	return &metaImport{store: s}
}

func (s *Store) use(next *state) *metaRange {
	s.current.Store(next)
	s.changed(next.currentView())
	return &metaRange{s, next}
}

// write changes the file in the background, after every earlier write.
func (s *Store) write(change func() error, done func(error)) {
	before, written := s.written, make(chan struct{})
	s.written = written
	s.writes.Go(func() {
		defer close(written)
		<-before
		done(change())
	})
}

// metaRange is a replica of the meta range.
type metaRange struct {
	store *Store
	state *state
}

func (r *metaRange) Apply(_ topology.Stamp, entry []byte) []byte {
	c, err := decodeCommand(entry)
	if err != nil {
		panic(fmt.Sprintf("FATAL: cannot apply an entry of the meta range: %v", err))
	}
	result := r.state.apply(c)
	r.store.changed(r.state.currentView())
	return wire.Encode(result)
}

func (r *metaRange) Save(replicaState []byte, done func(error)) {
	saved := savedRange{replicaState, r.state.capture()}
	r.store.write(func() error { return r.store.file.Write(wire.Encode(saved)) }, done)
}

func (r *metaRange) Drop(done func(error)) {
	r.store.current.CompareAndSwap(r.state, nil)
	r.store.write(r.store.file.Remove, done)
}

func (r *metaRange) Export() statemachine.Export {
	captured := r.state.capture()
	return &metaExport{encoded: sync.OnceValue(func() []byte { return wire.Encode(captured) })}
}

// The meta range keeps no stamps, no history and no keys.

func (*metaRange) Forget(topology.Stamp) {}

func (*metaRange) History() statemachine.History { return noHistory{} }

func (*metaRange) Split([]statemachine.Part, func(error)) []statemachine.Range {
	panic("BUG: the meta range cannot split")
}

func (*metaRange) Merge(statemachine.Range, statemachine.Part, func(error)) statemachine.Range {
	panic("BUG: the meta range cannot merge")
}

type noHistory struct{}

var errNoHistory = errors.New("the meta range has no history")

func (noHistory) Complete() bool               { return true }
func (noHistory) Want() []byte                 { return nil }
func (noHistory) Serve([]byte) ([]byte, error) { return nil, errNoHistory }
func (noHistory) Fill([]byte) error            { return errNoHistory }

// metaExport yields an encoded image in chunks. A chunk's first byte says whether
// it is the last, so that the receiver decodes where it can still report an error.
type metaExport struct {
	encoded func() []byte
	offset  int
}

func (e *metaExport) Next() ([]byte, error) {
	rest := e.encoded()[e.offset:]
	if len(rest) == 0 {
		return nil, io.EOF
	}
	size := min(len(rest), exportChunkBytes)
	e.offset += size
	return append(wire.AppendBool(nil, size == len(rest)), rest[:size]...), nil
}

func (*metaExport) Close() {}

type metaImport struct {
	store    *Store
	encoded  []byte
	restored *state
}

func (i *metaImport) Add(chunk []byte) error {
	in := wire.NewReader(chunk)
	last := in.Bool()
	i.encoded = append(i.encoded, in.Take(in.Len())...)
	if !last {
		return in.Err()
	}
	received, err := wire.Decode[image](i.encoded)
	if err == nil {
		i.restored, err = restore(received)
	}
	return err
}

func (i *metaImport) Install(replicaState []byte, _ []statemachine.Range, done func(error)) statemachine.Range {
	installed := i.store.use(i.restored)
	installed.Save(replicaState, done)
	return installed
}

func (*metaImport) Abort() {}
