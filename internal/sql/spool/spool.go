// Package spool gathers the readings of a long statement by device, in a temporary file.
//
// A statement cannot know whether a device will come again, and a device's readings must be saved
// together. So each batch is sorted by device and written as a run, and the runs are merged at the
// end. A device's readings keep their order. A Spool belongs to one goroutine.
package spool

import (
	"bufio"
	"cmp"
	"container/heap"
	"encoding/binary"
	"iter"
	"maps"
	"slices"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/wire"
)

// RunBytes is the memory that each added batch takes in the merge.
const RunBytes = 8 << 10

// Spool is one statement's readings.
type Spool struct {
	disk Disk
	file *File
	// ends holds where each run ends.
	ends []int64
	// large holds a segment that does not fit its run's window.
	large []byte
}

// Open makes an empty spool.
func (d Disk) Open() (*Spool, error) {
	file, err := d.Create()
	if err != nil {
		return nil, err
	}
	return &Spool{disk: d, file: file}, nil
}

// Close frees the spool's space.
func (s *Spool) Close() { s.file.Close() }

func explain(cause error) error {
	return sqlstate.Errorf(pgerrcode.IOError, "cannot keep the statement's readings in a temporary file: %v", cause)
}

// Add writes a batch as a run. It calls yield now and then, and stops at its error.
func (s *Spool) Add(batch []backend.Reading, yield func() error) error {
	if !s.disk.HasRoom() {
		err := sqlstate.Errorf(pgerrcode.DiskFull, "this node's disk has no room for the statement's readings, which wait there until its end")
		err.Hint = "Send them in several statements, or to another node."
		return err
	}
	order, devices := byDevice(batch)
	out, end := bufio.NewWriterSize(s.file, 256<<10), s.Size()
	var head, body []byte
	for _, device := range devices {
		body = appendReadings(body[:0], batch, order[device.first:device.end])
		head = wire.AppendUint(wire.AppendUint(wire.AppendBytes(append(head[:0], 0, 0, 0, 0), device.key), device.end-device.first), len(body))
		binary.LittleEndian.PutUint32(head, uint32(len(head)))
		// The first error sticks until Flush.
		_, _ = out.Write(head)
		_, _ = out.Write(body)
		end += int64(len(head) + len(body))
		if device.end/readingsPerYield != device.first/readingsPerYield {
			if err := yield(); err != nil {
				return err
			}
		}
	}
	if err := out.Flush(); err != nil {
		return explain(err)
	}
	s.ends = append(s.ends, end)
	return nil
}

const readingsPerYield = 2048

// Size returns the bytes of the runs.
func (s *Spool) Size() int64 {
	if len(s.ends) == 0 {
		return 0
	}
	return s.ends[len(s.ends)-1]
}

// share is where a device's readings are in an order.
type share struct {
	key        keys.Key
	first, end int
}

// byDevice returns the positions of a batch's readings by device, and its devices in the order of their keys.
func byDevice(batch []backend.Reading) (order []int32, devices []*share) {
	shares, owners := map[keys.Key]*share{}, make([]*share, len(batch))
	var current *share
	for i := range batch {
		if key := batch[i].Device; current == nil || current.key != key {
			if current = shares[key]; current == nil {
				current = &share{key: key}
				shares[key] = current
			}
		}
		owners[i] = current
		current.end++
	}
	devices = slices.SortedFunc(maps.Values(shares), func(a, b *share) int { return cmp.Compare(a.key, b.key) })
	taken := 0
	for _, device := range devices {
		device.first, device.end, taken = taken, taken, taken+device.end
	}
	order = make([]int32, len(batch))
	for i, device := range owners {
		order[device.end] = int32(i)
		device.end++
	}
	return order, devices
}

// Segment is what one batch had of one device.
type Segment struct {
	// Bytes is its size in the file, and at least that of its names and texts in memory.
	Readings, Bytes int

	device keys.Key
	run    *run
	offset int64
}

// AppendTo appends the segment's readings to a batch. They share no memory with the spool.
func (g Segment) AppendTo(batch []backend.Reading) ([]backend.Reading, error) {
	body, err := g.run.read(g.offset, g.Bytes)
	if err == nil {
		batch, err = readReadings(batch, g.device, body)
	}
	if err != nil {
		return batch, explain(err)
	}
	return batch, nil
}

// run reads one batch's segments through a window on the file.
type run struct {
	spool *Spool
	// head is the next segment, and end where the run ends. So earlier runs have lower ends.
	head         Segment
	end          int64
	window       []byte
	windowOffset int64
}

// read returns some of the run's bytes, which are valid until the spool's next read.
func (r *run) read(offset int64, length int) ([]byte, error) {
	if length > RunBytes {
		r.spool.large = slices.Grow(r.spool.large[:0], length)[:length]
		return r.spool.large, r.fill(r.spool.large, offset)
	}
	if offset < r.windowOffset || offset+int64(length) > r.windowOffset+int64(len(r.window)) {
		size := max(length, int(min(RunBytes, r.end-offset)))
		r.window, r.windowOffset = slices.Grow(r.window[:0], size)[:size], offset
		if err := r.fill(r.window, offset); err != nil {
			return nil, err
		}
	}
	return r.window[offset-r.windowOffset:][:length], nil
}

func (r *run) fill(buffer []byte, offset int64) error {
	if n, err := r.spool.file.ReadAt(buffer, offset); n < len(buffer) {
		return err
	}
	return nil
}

// readHead makes the segment at an offset the next one.
func (r *run) readHead(offset int64) error {
	const lengthBytes = 4
	head, err := r.read(offset, lengthBytes)
	if err == nil {
		head, err = r.read(offset, int(binary.LittleEndian.Uint32(head)))
	}
	if err != nil {
		return err
	}
	in := wire.NewReader(head[lengthBytes:])
	r.head = Segment{device: keys.Key(in.Text()), Readings: int(in.Uint()), Bytes: int(in.Uint()), run: r, offset: offset + int64(len(head))}
	return in.Err()
}

// Devices yields each device's segments in the order in which they were added. The list is valid until the next.
func (s *Spool) Devices() iter.Seq2[[]Segment, error] {
	return func(yield func([]Segment, error) bool) {
		var runs merge
		var err error
		for i, start := 0, int64(0); i < len(s.ends) && err == nil; i, start = i+1, s.ends[i] {
			if r := (&run{spool: s, end: s.ends[i]}); start < r.end {
				runs, err = append(runs, r), r.readHead(start)
			}
		}
		heap.Init(&runs)
		var segments []Segment
		for err == nil && len(runs) > 0 {
			segments = segments[:0]
			for device := runs[0].head.device; err == nil && len(runs) > 0 && runs[0].head.device == device; {
				segments = append(segments, runs[0].head)
				err = runs.advance()
			}
			if err == nil && !yield(segments, nil) {
				return
			}
		}
		if err != nil {
			yield(nil, explain(err))
		}
	}
}

// merge is a heap of the runs that have segments left.
type merge []*run

func (m *merge) advance() error {
	r := (*m)[0]
	next := r.head.offset + int64(r.head.Bytes)
	if next == r.end {
		heap.Pop(m)
		return nil
	}
	defer heap.Fix(m, 0)
	return r.readHead(next)
}

func (m *merge) Len() int { return len(*m) }

func (m *merge) Less(i, j int) bool {
	a, b := (*m)[i], (*m)[j]
	return cmp.Or(cmp.Compare(a.head.device, b.head.device), cmp.Compare(a.end, b.end)) < 0
}

func (m *merge) Swap(i, j int) { (*m)[i], (*m)[j] = (*m)[j], (*m)[i] }

func (m *merge) Push(r any) { *m = append(*m, r.(*run)) }

func (m *merge) Pop() any {
	last := (*m)[len(*m)-1]
	*m = (*m)[:len(*m)-1]
	return last
}
