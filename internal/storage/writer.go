package storage

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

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

// job is one atomic change to the disk.
type job struct {
	batch *pebble.Batch
	// fills add at most about fillBytes to the batch, on the writer's goroutine.
	fills     []func(*pebble.Batch) error
	fillBytes int
	// removed lists the ranges whose records go, and saved those whose records are then
	// written.
	removed []topology.RangeID
	saved   []*image
	// after runs once the change is on disk. What it does must be safe to lose in a crash.
	after []func() error
	// barrier keeps later jobs from starting until after has run.
	barrier bool
	// durable asks for a sync.
	durable bool
	// onWritten runs as soon as readers of the disk see the change.
	onWritten []func()
	done      func(error)
}

func newJob(done func(error)) *job {
	return &job{batch: new(pebble.Batch), durable: true, done: done}
}

// unsyncedJob returns a job that a crash may lose.
func unsyncedJob() *job { return &job{batch: new(pebble.Batch)} }

// sweep has the job delete data that its change leaves unreachable.
func (j *job) sweep(deletion func() error) { j.after, j.barrier = append(j.after, deletion), true }

// writer runs jobs in order. Jobs that have queued up are committed together, so that
// of several saves of a range only the last writes a checkpoint.
type writer struct {
	store *Store
	// commits counts the commits. It rises before their jobs' onWritten run.
	commits    atomic.Uint64
	diskBytes  atomic.Int64
	running    sync.WaitGroup
	maxBacklog int

	mu           sync.Mutex
	changed      sync.Cond
	queue        []*job
	backlogBytes int
	// fillBytes is what the fills of the queued and running jobs will add.
	fillBytes int64
	stopped   bool

	// checkpoints and entries hold what each range's records name. They belong to the
	// writer's goroutine, once Recover has filled them.
	checkpoints map[topology.RangeID]checkpoint
	entries     map[topology.RangeID][]sealed.Entry
	buffer      []byte
	// published is a copy of checkpoints for the scrub.
	published atomic.Pointer[map[topology.RangeID]checkpoint]
}

func (w *writer) start(s *Store) {
	w.store, w.changed.L, w.checkpoints = s, &w.mu, map[topology.RangeID]checkpoint{}
	w.entries = map[topology.RangeID][]sealed.Entry{}
	w.published.Store(new(map[topology.RangeID]checkpoint))
	w.maxBacklog = int(s.options.Memory.Share(backlogPercent, maxBacklogBytes))
	w.running.Go(w.run)
}

// pace yields, unless so much waits for the writer that the applier soon would.
func (w *writer) pace(task *cpu.Task) {
	w.mu.Lock()
	pressed := w.backlogBytes > w.maxBacklog/4
	w.mu.Unlock()
	if pressed {
		task.Pause()
	} else {
		yield(task)
	}
}

// stop waits for the jobs so far. Later ones fail.
func (w *writer) stop() {
	w.mu.Lock()
	w.stopped = true
	w.mu.Unlock()
	w.changed.Broadcast()
	w.running.Wait()
}

// add queues a job. Only archived blocks come fast enough to need holding back.
func (w *writer) add(j *job) {
	w.mu.Lock()
	for j.done == nil && w.backlogBytes > w.maxBacklog {
		w.changed.Wait()
	}
	stopped := w.stopped
	if !stopped {
		w.queue, w.backlogBytes = append(w.queue, j), w.backlogBytes+j.batch.Len()
		w.fillBytes += int64(j.fillBytes)
	}
	w.mu.Unlock()
	w.changed.Broadcast()
	if stopped && j.done != nil {
		j.done(ErrRetired)
	}
}

// submit queues a job, and returns a function that waits for it.
func (w *writer) submit(j *job) (wait func() error) {
	result := make(chan error, 1)
	j.done = func(err error) { result <- err }
	w.add(j)
	return func() error { return <-result }
}

func (w *writer) run() {
	for jobs, bytes := w.next(0); len(jobs) > 0; jobs, bytes = w.next(bytes) {
		err := w.store.Err()
		if err == nil {
			if err = w.write(jobs); err != nil {
				err = w.store.db.Fail(err)
			}
		}
		w.mu.Lock()
		for _, j := range jobs {
			w.fillBytes -= int64(j.fillBytes)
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
func (w *writer) next(writtenBytes int) (jobs []*job, bytes int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.backlogBytes -= writtenBytes
	w.changed.Broadcast()
	for len(w.queue) == 0 && !w.stopped {
		w.changed.Wait()
	}
	count := len(w.queue)
	if i := slices.IndexFunc(w.queue, func(j *job) bool { return j.barrier }); i >= 0 {
		count = i + 1
	}
	jobs, w.queue = w.queue[:count], slices.Clone(w.queue[count:])
	for _, j := range jobs {
		bytes += j.batch.Len()
	}
	return jobs, bytes
}

// write commits jobs as one batch.
func (w *writer) write(jobs []*job) error {
	// Growing a large batch would be one long copy, which nothing can interrupt.
	size := 0
	for _, j := range jobs {
		size += j.batch.Len() + j.fillBytes
	}
	batch, durability := w.store.db.NewBatchWithSize(size+size/16), pebble.NoSync
	// final holds each range's last image, or nil if its record goes.
	final := map[topology.RangeID]*image{}
	for _, j := range jobs {
		err := batch.Apply(j.batch, nil)
		for _, fill := range j.fills {
			err = errors.Join(err, fill(batch))
		}
		if err != nil {
			return err
		}
		for _, id := range j.removed {
			final[id] = nil
		}
		for _, saved := range j.saved {
			final[saved.id] = saved
		}
		if j.durable {
			durability = pebble.Sync
		}
	}
	if w.store.options.Volatile {
		clear(final)
	}
	obsolete, err := w.writeRecords(batch, final)
	if err == nil {
		err = w.store.db.Commit(batch, durability)
	}
	if err != nil {
		return err
	}
	w.commits.Add(1)
	for _, j := range jobs {
		for _, notify := range j.onWritten {
			notify()
		}
	}
	for _, file := range obsolete {
		err = errors.Join(err, w.store.options.FS.Remove(w.store.checkpointPath(file)))
	}
	if len(final) > 0 {
		w.measure()
	}
	for _, j := range jobs {
		for _, after := range j.after {
			if err == nil {
				err = after()
			}
		}
	}
	return err
}

func (w *writer) measure() {
	w.diskBytes.Store(int64(w.store.db.Metrics().DiskSpaceUsage()) + w.files().total())
	w.published.Store(new(maps.Clone(w.checkpoints)))
}

// writeRecords writes the images' checkpoints, and adds their records to the batch. It
// returns the files that the batch makes obsolete.
func (w *writer) writeRecords(batch *pebble.Batch, final map[topology.RangeID]*image) (obsolete []uint64, err error) {
	if len(final) == 0 {
		return nil, nil
	}
	created, ids := false, slices.Sorted(maps.Keys(final))
	old := w.joined(ids)
	for _, id := range ids {
		saved := final[id]
		if saved == nil {
			disk.Remove(batch, keyspace.RangeKey(keyspace.KindRange, id))
			saveEntries(batch, id, w.entries[id], nil)
			delete(w.checkpoints, id)
			delete(w.entries, id)
			continue
		}
		if saved.change != w.checkpoints[id].change {
			if w.checkpoints[id], err = w.writeCheckpoint(saved, old); err != nil {
				return nil, err
			}
			created = created || w.checkpoints[id].file != 0
		}
		disk.Set(batch, keyspace.RangeKey(keyspace.KindRange, id), saved.appendRecord(nil, w.checkpoints[id].file))
		saveEntries(batch, id, w.entries[id], saved.sealed.Copy().Entries)
		w.entries[id] = saved.sealed.Copy().Entries
	}
	if created {
		err = durable.SyncDir(w.store.options.FS, w.store.checkpointDir())
	}
	for file := range w.files() {
		delete(old.files, file)
	}
	return slices.Sorted(maps.Keys(old.files)), err
}
