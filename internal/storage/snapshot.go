package storage

import (
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"shoal/internal/contract/statemachine"
	"shoal/internal/storage/checkpoint"
	"shoal/internal/storage/chunks"
	"shoal/internal/storage/group"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/legacy"
	"shoal/internal/storage/rows"
	"shoal/internal/storage/rowtxn"
	"shoal/internal/storage/writer"
	"shoal/internal/system/cpu"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// exportChunkBytes is the size of a snapshot's chunks. A node with one core answers no query while it makes or takes in one.
const exportChunkBytes = 256 << 10

// outgoing sends a range's header, its groups and then its rows.
type outgoing struct {
	store   *Store
	task    *cpu.Task
	pin     *pin
	image   *image
	encoder checkpoint.Encoder
	overlay rows.Overlay
	disk    *pebble.Iterator
	// runs are the runs of rows that remain.
	runs    []keyRun
	started bool
	// unsent is the rest of a chunk that is too large for one message.
	unsent []byte
	// err is what Next returns from now on.
	err error
}

type keyRun struct{ from, end []byte }

// Export implements statemachine.Range.
func (r *Range) Export() statemachine.Export {
	s := r.store
	e := &outgoing{store: s, task: s.transfer(s.options.Volatile), pin: diskPin(r.span), image: r.image(nil), overlay: r.rows.Layers().Overlay()}
	e.encoder = e.image.recent.Encoder()
	for _, shelf := range r.shelves {
		for _, table := range r.tables {
			from, end := keyspace.Bounds(keyspace.RowPrefix(shelf, table), r.span)
			e.runs = append(e.runs, keyRun{from, end})
		}
	}
	e.err = s.Err()
	if e.err == nil {
		e.err = s.pins.add(e.pin, r)
	}
	if e.err == nil {
		e.disk, e.err = s.db.NewIter(nil)
		if e.err != nil {
			s.pins.remove(e.pin)
		}
	}
	return e
}

// Hurry implements statemachine.Urgent. The export then takes no turns: it would queue behind the very reads
// that it is to relieve.
func (e *outgoing) Hurry() { e.task = nil }

func (e *outgoing) Next() ([]byte, error) {
	if len(e.unsent) == 0 {
		chunk, err := e.nextChunk()
		if len(chunk) <= 2*chunks.Bytes {
			return chunk, err
		}
		e.unsent = chunk
	}
	// No record is bounded by what a message can hold.
	part := e.unsent[:min(len(e.unsent), chunks.Bytes)]
	e.unsent = e.unsent[len(part):]
	return chunks.Finish(wire.AppendBytes(wire.AppendBool(append(chunks.Start(nil), checkpoint.RecordPart), len(e.unsent) == 0), part)), nil
}

func (e *outgoing) nextChunk() ([]byte, error) {
	if e.err != nil {
		return nil, e.err
	}
	enter(e.task)
	defer e.task.Pause()
	chunk := chunks.Start(make([]byte, 0, exportChunkBytes+exportChunkBytes/4))
	if m := e.image; !e.started {
		chunk, e.started = m.appendHeader(keys.AppendSpan(append(chunk, checkpoint.RecordHeader), m.span)), true
	}
	chunk, more := e.encoder.AppendRecords(chunk, exportChunkBytes)
	for !more && len(e.runs) > 0 {
		run := &e.runs[0]
		err := e.overlay.Scan(e.disk, run.from, run.end, func(key, chain []byte) bool {
			more = len(chunk) >= exportChunkBytes
			if more {
				run.from = slices.Clone(key)
			} else {
				chunk = wire.AppendBytes(wire.AppendBytes(append(chunk, checkpoint.RecordRow), key[keyspace.ShelfPrefixLength:]), chain)
			}
			return !more
		})
		if err != nil {
			e.err = e.store.db.ReadFailed(err)
			return nil, e.err
		}
		if !more {
			e.runs = e.runs[1:]
		}
	}
	if !more {
		chunk, e.err = append(chunk, checkpoint.RecordEnd), io.EOF
	}
	return chunks.Finish(chunk), nil
}

func (e *outgoing) Close() {
	if e.disk != nil {
		// Next has reported any error already.
		_ = e.disk.Close()
		e.store.pins.remove(e.pin)
	}
	*e = outgoing{err: ErrRetired}
}

// snapshotImport builds a range's groups in memory, and puts its rows on a new shelf.
type snapshotImport struct {
	store *Store
	id    topology.RangeID
	span  keys.Span
	shelf keyspace.Shelf

	mu      sync.Mutex
	header  header
	decoder checkpoint.Decoder
	intents rowtxn.Intents
	records rowtxn.Records
	// parts holds the start of a chunk that comes in several.
	parts []byte
	// whole says that the last record has come, and ended that no more may.
	whole, ended bool
}

// Import implements statemachine.Store.
func (s *Store) Import(id topology.RangeID, span keys.Span) statemachine.Import {
	return &snapshotImport{store: s, id: id, span: span, shelf: s.newShelf()}
}

func (m *snapshotImport) Add(chunk []byte) error {
	task := m.store.transfer(m.store.options.Volatile)
	enter(task)
	wait, err := m.stage(chunk)
	task.Pause()
	if err != nil {
		return err
	}
	return wait()
}

func (m *snapshotImport) stage(chunk []byte) (wait func() error, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.ended {
		return nil, ErrRetired
	}
	j := writer.NewJob(nil)
	j.Durable = false
	in, err := chunks.Open(chunk)
	for err == nil && in.Len() > 0 {
		switch kind := in.Byte(); kind {
		case checkpoint.RecordHeader:
			if span := keys.ReadSpan(&in); span != m.span {
				in.Fail()
			}
			m.header = readHeader(&in)
		case checkpoint.RecordRow:
			err = m.stageRow(j.Batch, append(keyspace.ShelfPrefix(keyspace.KindRow, m.shelf), in.Bytes()...), in.Bytes())
		case checkpoint.RecordPart:
			last := in.Bool()
			if m.parts = append(m.parts, in.Bytes()...); last && in.Err() == nil {
				in, err = chunks.Open(m.parts)
				m.parts = nil
			}
		case checkpoint.RecordEnd:
			m.whole = true
		case checkpoint.RecordIncrement:
			in.Fail()
		default:
			m.decoder.ReadRecord(kind, &in)
		}
	}
	if err = errors.Join(err, in.Err()); err != nil {
		m.whole, m.ended = false, true
		return nil, err
	}
	if j.Batch.Empty() {
		return func() error { return nil }, nil
	}
	return m.store.writer.Submit(j), nil
}

func (m *snapshotImport) stageRow(batch *pebble.Batch, key, encoded []byte) error {
	chain, err := storeChain(batch, key, encoded, m.header.oldest, nil)
	if err == nil && chain.Locked {
		m.intents.Add(chain.Request.ID, keyspace.ParseRowKey(key))
	}
	if err == nil && keyspace.TableOfRow(key) == keyspace.RequestTable {
		m.records.Note(keyspace.ParseRowKey(key), chain)
	}
	return err
}

func (m *snapshotImport) Install(state []byte, replaces []statemachine.Range, done func(error)) statemachine.Range {
	m.mu.Lock()
	defer m.mu.Unlock()
	s, j := m.store, writer.NewJob(done)
	m.ended = true
	if !m.whole {
		_ = s.db.Fail(errors.New("an unfinished snapshot was installed"))
	}
	groups := m.decoder.Finish()
	var held group.Index
	var missing []legacy.Gap
	for _, replaced := range replaces {
		old := replaced.(*Range)
		held, missing = append(held, old.groups...), append(missing, old.discard(j)...)
	}
	missing = legacy.GapsAfterSnapshot(m.span, legacy.Contents{Groups: groups, Sealed: m.header.sealed, Appends: m.header.appends}, held, missing)
	for _, e := range groups {
		e.Shelf = m.shelf
	}
	m.header.shelves = []keyspace.Shelf{m.shelf}
	r := s.newRange(m.id, m.span, m.header, groups)
	r.intents, r.records, r.unswept = m.intents, m.records, len(r.dropped) > 0 || r.sealed != nil
	r.publish()
	r.history.Begin(j, missing, missing == nil && len(replaces) == 0 || r.sealed.Covers(m.span))
	r.capture(j, state)
	s.writer.Add(j)
	return r
}

func (m *snapshotImport) Abort() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.ended, m.decoder, m.parts = true, checkpoint.Decoder{}, nil
	j := writer.NewJob(func(error) {})
	j.Durable = false
	j.Sweep(func() error { return m.store.deleteRows(m.shelf, m.span) })
	m.store.writer.Add(j)
}
