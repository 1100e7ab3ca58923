// Package writer makes all of a store's changes to its disk, on one goroutine, in the order in which it was asked to.
package writer

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"shoal/internal/storage/checkpoint"
	"shoal/internal/storage/disk"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/sealed"
	"shoal/internal/system/cpu"
	"shoal/internal/system/durable"
	"shoal/internal/values/topology"
)

// The batches that wait for the writer may take backlogPercent of the node's memory, up to
// maxBacklogBytes. Past that, adding another waits.
const backlogPercent, maxBacklogBytes = 5, 256 << 20

// Job is one atomic change to the disk.
type Job struct {
	Batch *pebble.Batch
	// Fills add at most about fillBytes to the batch, on the writer's goroutine.
	Fills     []func(*pebble.Batch) error
	FillBytes int
	// Removed lists the ranges whose records go, and saved those whose records are then
	// written.
	Removed []topology.RangeID
	Saved   []Saved
	// After runs once the change is on disk. What it does must be safe to lose in a crash.
	After []func() error
	// Barrier keeps later jobs from starting until after has run.
	Barrier bool
	// Durable asks for a sync.
	Durable bool
	// OnWritten runs as soon as readers of the disk see the change.
	OnWritten []func()
	done      func(error)
}

// Saved is what is saved of a range.
type Saved struct {
	*checkpoint.Image
	// Record returns the range's, given the file of its checkpoint.
	Record  func(file uint64) []byte
	Entries []sealed.Entry
}

// NewJob returns one that calls done once it is synced.
func NewJob(done func(error)) *Job {
	return &Job{Batch: new(pebble.Batch), Durable: true, done: done}
}

// UnsyncedJob returns a job that a crash may lose.
func UnsyncedJob() *Job { return &Job{Batch: new(pebble.Batch)} }

// Sweep has the job delete data that its change leaves unreachable.
func (j *Job) Sweep(deletion func() error) { j.After, j.Barrier = append(j.After, deletion), true }

// Writer runs jobs in order. Jobs that have queued up are committed together, so that
// of several saves of a range only the last writes a checkpoint.
type Writer struct {
	options     disk.Options
	db          *disk.DB
	checkpoints *checkpoint.Folder
	commits     atomic.Uint64
	diskBytes   atomic.Int64
	running     sync.WaitGroup
	maxBacklog  int

	mu           sync.Mutex
	changed      sync.Cond
	queue        []*Job
	backlogBytes int
	// FillBytes is what the fills of the queued and running jobs will add.
	fillBytes int64
	stopped   bool

	// Entries holds those in each range's records. It belongs to the writer's goroutine.
	entries map[topology.RangeID][]sealed.Entry
}

// Start returns one that runs until it is stopped.
func Start(options disk.Options, db *disk.DB, checkpoints *checkpoint.Folder) *Writer {
	w := &Writer{options: options, db: db, checkpoints: checkpoints, entries: map[topology.RangeID][]sealed.Entry{}}
	w.changed.L, w.maxBacklog = &w.mu, int(options.Memory.Share(backlogPercent, maxBacklogBytes))
	w.running.Go(w.run)
	return w
}

// Resume notes the entries that a range has on disk. It comes before any job saves a range.
func (w *Writer) Resume(id topology.RangeID, entries []sealed.Entry) { w.entries[id] = entries }

// Commits counts them. It rises before their jobs' OnWritten run.
func (w *Writer) Commits() uint64 { return w.commits.Load() }

// DiskBytes returns the size of the store's files, as last measured.
func (w *Writer) DiskBytes() int64 { return w.diskBytes.Load() }

// QueuedBytes is about what the jobs that have not ended will write.
func (w *Writer) QueuedBytes() int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return int64(w.backlogBytes) + w.fillBytes
}

// pace yields, unless so much waits for the writer that the applier soon would. A long save does not rest while others wait.
func (w *Writer) pace(task *cpu.Task) {
	const longSave = 100 * time.Millisecond
	w.mu.Lock()
	pressed, awaited := w.backlogBytes > w.maxBacklog/4, len(w.queue) > 0 || w.stopped
	w.mu.Unlock()
	if awaited && task.Worked() >= longSave {
		task.Hurry()
	}
	if pressed {
		task.Pause()
	} else {
		_ = task.Yield() // Nothing cancels it.
	}
}

// Stop waits for the jobs so far. Later ones fail.
func (w *Writer) Stop() {
	w.mu.Lock()
	w.stopped = true
	w.mu.Unlock()
	w.changed.Broadcast()
	w.running.Wait()
}

// Add queues a job. Only archived blocks come fast enough to need holding back.
func (w *Writer) Add(j *Job) {
	w.mu.Lock()
	for j.done == nil && w.backlogBytes > w.maxBacklog {
		w.changed.Wait()
	}
	stopped := w.stopped
	if !stopped {
		w.queue, w.backlogBytes = append(w.queue, j), w.backlogBytes+j.Batch.Len()
		w.fillBytes += int64(j.FillBytes)
	}
	w.mu.Unlock()
	w.changed.Broadcast()
	if stopped && j.done != nil {
		j.done(disk.ErrRetired)
	}
}

// Submit queues a job, and returns a function that waits for it.
func (w *Writer) Submit(j *Job) (wait func() error) {
	result := make(chan error, 1)
	j.done = func(err error) { result <- err }
	w.Add(j)
	return func() error { return <-result }
}

func (w *Writer) run() {
	for jobs, bytes := w.next(0); len(jobs) > 0; jobs, bytes = w.next(bytes) {
		err := w.db.Err()
		if err == nil {
			if err = w.write(jobs); err != nil {
				err = w.db.Fail(err)
			}
		}
		w.mu.Lock()
		for _, j := range jobs {
			w.fillBytes -= int64(j.FillBytes)
		}
		w.mu.Unlock()
		for _, j := range jobs {
			if j.done != nil {
				j.done(err)
			}
		}
	}
}

// next notes that some bytes were written, and waits for the jobs to run next. It returns
// none once the writer has stopped.
func (w *Writer) next(writtenBytes int) (jobs []*Job, bytes int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.backlogBytes -= writtenBytes
	w.changed.Broadcast()
	for len(w.queue) == 0 && !w.stopped {
		w.changed.Wait()
	}
	count := len(w.queue)
	if i := slices.IndexFunc(w.queue, func(j *Job) bool { return j.Barrier }); i >= 0 {
		count = i + 1
	}
	jobs, w.queue = w.queue[:count], slices.Clone(w.queue[count:])
	for _, j := range jobs {
		bytes += j.Batch.Len()
	}
	return jobs, bytes
}

// write commits jobs as one batch.
func (w *Writer) write(jobs []*Job) error {
	// Growing a large batch would be one long copy, which nothing can interrupt.
	size := 0
	for _, j := range jobs {
		size += j.Batch.Len() + j.FillBytes
	}
	batch, durability := w.db.NewBatchWithSize(size+size/16), pebble.NoSync
	// final holds each range's last image, or none if its record goes.
	final := map[topology.RangeID]Saved{}
	for _, j := range jobs {
		err := batch.Apply(j.Batch, nil)
		for _, fill := range j.Fills {
			err = errors.Join(err, fill(batch))
		}
		if err != nil {
			return err
		}
		for _, id := range j.Removed {
			final[id] = Saved{}
		}
		for _, saved := range j.Saved {
			final[saved.ID] = saved
		}
		if j.Durable {
			durability = pebble.Sync
		}
	}
	if w.options.Volatile {
		clear(final)
	}
	obsolete, err := w.writeRecords(batch, final)
	if err == nil {
		err = w.db.Commit(batch, durability)
	}
	if err != nil {
		return err
	}
	w.commits.Add(1)
	for _, j := range jobs {
		for _, notify := range j.OnWritten {
			notify()
		}
	}
	for _, file := range obsolete {
		err = errors.Join(err, durable.Discard(w.options.FS, w.checkpoints.Path(file)))
	}
	if len(final) > 0 {
		w.Measure()
	}
	for _, j := range jobs {
		for _, after := range j.After {
			if err == nil {
				err = after()
			}
		}
	}
	return err
}

// Measure brings DiskBytes up to date. Others may call it only before any job saves a range.
func (w *Writer) Measure() {
	w.diskBytes.Store(int64(w.db.Metrics().DiskSpaceUsage()) + w.checkpoints.Bytes())
}

// writeRecords writes the images' checkpoints, and adds their records to the batch. It
// returns the files that the batch makes obsolete.
func (w *Writer) writeRecords(batch *pebble.Batch, final map[topology.RangeID]Saved) (obsolete []uint64, err error) {
	if len(final) == 0 {
		return nil, nil
	}
	images, task := map[topology.RangeID]*checkpoint.Image{}, w.options.CPU.Background(context.Background())
	for id, saved := range final {
		images[id] = saved.Image
	}
	obsolete, err = w.checkpoints.Save(images, func() { w.pace(task) }, task.Pause)
	task.Pause()
	for _, id := range slices.Sorted(maps.Keys(final)) {
		saved, key := final[id], keyspace.RangeKey(keyspace.KindRange, id)
		if SaveEntries(batch, id, w.entries[id], saved.Entries); saved.Record == nil {
			disk.Remove(batch, key)
			delete(w.entries, id)
		} else {
			disk.Set(batch, key, saved.Record(w.checkpoints.Newest(id)))
			w.entries[id] = saved.Entries
		}
	}
	return obsolete, err
}
