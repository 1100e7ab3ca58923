package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"shoal/internal/storage/export"
	"shoal/internal/system/objects"
	"shoal/internal/system/wait"
	"shoal/internal/tools/client"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/version"
)

const (
	// The changes are read every readEvery, unless that takes over half as long, and a file is saved every saveEvery.
	// A table that is dropped or truncated takes its last changes with it, and so the moments since that read.
	readEvery, saveEvery = 250 * time.Millisecond, time.Second
	// lastPatience is how long the last moment may take, once the follower has been stopped.
	lastPatience = 15 * time.Second
	// A follower that is behind saves about stride of its backlog at a time.
	stride = 5 * time.Second
)

// logWriter adds moments to a backup's log, until one fails.
type logWriter struct {
	*Follower
	base    *Manifest
	saved   func(moment time.Time)
	sampler *sampler
	link    client.Link
	// streams read the changes. unreadable has the tables that the next moment must copy, as theirs are too large.
	streams    streams
	unreadable map[catalog.TableID]bool

	// savedUntil is the time of the place's last moment, and savedFile the link to its file. checked is when the place last had all that leads to it.
	savedUntil, checked time.Time
	savedFile           string
	// last is the newest moment, which may yet have to be saved.
	last *Manifest
	// draft is the next file, and file what its moments so far cover. It may have changes beyond those.
	draft *partWriter
	file  logFile
	began time.Time
	// isAhead says that it has.
	isAhead bool
	// lost is why a draft was not saved. No later one could follow the log's files.
	lost error
}

// run takes one more moment once until has ended, so that the log has all that was acknowledged by then.
func (w *logWriter) run(until context.Context) (err error) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(until))
	defer cancel()
	defer context.AfterFunc(until, func() { time.AfterFunc(lastPatience, cancel) })()
	if err := w.resume(ctx); err != nil {
		return err
	}
	w.link = client.Link{Target: w.Target, IsPrompt: true}
	defer w.link.Close()
	w.streams, w.unreadable = streamsLike(w.link, max(w.Streams, logStreams)), map[catalog.TableID]bool{}
	defer w.streams.close()
	for {
		if err := w.catchUp(ctx); err != nil {
			return cmp.Or(err, w.save(ctx))
		}
		began, isLast := time.Now(), until.Err() != nil
		err := w.step(ctx)
		took := time.Since(began)
		if err != nil || isLast {
			return cmp.Or(err, w.save(ctx))
		} else if time.Since(w.began) >= saveEvery {
			if err := cmp.Or(w.save(ctx), w.checkSaved(ctx)); err != nil {
				return err
			}
		}
		wait.Sleep(until, max(readEvery-time.Since(began), min(took, readEvery)))
	}
}

func (w *logWriter) resume(ctx context.Context) error {
	log, err := openLog(ctx, w.store, w.base)
	if err != nil {
		return err
	}
	last, chain, err := log.lastUpTo(ctx, time.Time{})
	if err != nil {
		return err
	}
	if w.last, w.savedFile = w.base.asFirstMoment(), backupLink; last != nil {
		w.last, w.savedFile = last, chain[len(chain)-1].link()
	}
	w.savedUntil, w.checked = w.last.TakenAt, time.Now()
	return w.checkStart(ctx)
}

// catchUp saves a backlog in strides, for as long as sampled moments are within reach of changes alone.
func (w *logWriter) catchUp(ctx context.Context) error {
	for {
		next := w.sampler.withinBacklog(w.last, stride)
		if next == nil || next.Moment.Version < version.V8 {
			return nil
		}
		positions, isWhole := w.positionsFor(next)
		if !isWhole {
			return nil
		}
		if err := w.sweepChanges(ctx, next, positions); err != nil {
			return err
		} else if w.assignCopies(next, positions) != nil {
			return nil
		}
		if err := w.link.Retry(ctx, func(connection *pgx.Conn) error { return w.leaveMark(ctx, connection, next) }); err != nil {
			return err
		}
		if err := cmp.Or(w.add(next, 0), w.save(ctx)); err != nil {
			return err
		}
	}
}

// asFirstMoment returns a backup's manifest with its Copies.
func (m *Manifest) asFirstMoment() *Manifest {
	first := *m
	first.Copies = map[catalog.TableID]Copy{}
	for _, table := range m.Moment.Tables {
		first.Copies[table.ID] = Copy{m.Moment.Stamp, table.From}
	}
	return &first
}

// unlogged returns the names of a moment's tables that no changes can follow.
func unlogged(m *Manifest) (names []string) {
	for _, table := range m.Moment.Tables {
		if table.Position == "" && !table.Closed {
			names = append(names, table.Name)
		}
	}
	return names
}

// step adds a moment, and those that were sampled before it. Only if it needs copies does it take the locks that those do, and then another snapshot.
func (w *logWriter) step(ctx context.Context) error {
	var next *Manifest
	var uncovered []client.Definition
	err := w.link.Retry(ctx, func(connection *pgx.Conn) (err error) {
		if next, uncovered, err = w.read(ctx, connection, false); err == nil {
			_, err = connection.Exec(ctx, "ROLLBACK")
		}
		if err == nil && uncovered != nil {
			err = startMissing(ctx, connection, next)
		} else if err == nil {
			err = w.leaveMark(ctx, connection, next)
		}
		return client.PassingIf(err, sqlstate.SnapshotTooOld)
	})
	if err != nil {
		return err
	} else if uncovered == nil {
		return w.add(next, 0)
	}
	return w.stepWithCopies(ctx, next, uncovered)
}

// stepWithCopies is given a moment that could not be reached, and the tables that it would have had to copy.
func (w *logWriter) stepWithCopies(ctx context.Context, next *Manifest, uncovered []client.Definition) error {
	if err := w.save(ctx); err != nil {
		return err
	}
	// The place has no segments of a table that is new.
	isKnown := func(d client.Definition) bool {
		_, known := w.last.Copies[next.table(d.Name).ID]
		return known && d.Kind != client.RowTable && d.Kind != client.RejectedTable
	}
	dest, err := w.openDestination(ctx, w.Address, slices.ContainsFunc(uncovered, isKnown))
	if err != nil {
		return err
	}
	defer dest.lock.release()
	if err := dest.claim(ctx, w.Target, false); err != nil {
		return err
	}
	next, err = Options{Streams: w.Streams}.copyTables(ctx, w.Target, dest, func(connection *pgx.Conn) (m *Manifest, _ []client.Definition, err error) {
		m, uncovered, err = w.read(ctx, connection, true)
		return m, uncovered, err
	})
	if err == nil {
		err = objects.Sync(w.store, partsDir, segmentsDir)
	}
	if err == nil {
		err = w.link.Retry(ctx, func(connection *pgx.Conn) error { return w.leaveMark(ctx, connection, next) })
	}
	if err != nil {
		return err
	}
	return dest.lock.whileHeld(ctx, func(ctx context.Context) error {
		if err := w.add(next, len(uncovered)); err != nil {
			return err
		}
		return w.save(ctx)
	})
}

// startMissing starts the logs that a moment lacks.
func startMissing(ctx context.Context, connection *pgx.Conn, m *Manifest) error {
	for _, name := range unlogged(m) {
		if isKept, err := startLog(ctx, connection, name); err != nil {
			return err
		} else if !isKept {
			return startLogs(ctx, connection)
		}
	}
	return nil
}

// table returns one of the moment's.
func (m *Manifest) table(name string) export.LoggedTable {
	i, _ := slices.BinarySearchFunc(m.Moment.Tables, name, func(t export.LoggedTable, name string) int { return strings.Compare(t.Name, name) })
	return m.Moment.Tables[i]
}

// read takes a snapshot, and drafts the changes that lead to it. It returns the tables that must be copied instead, and stops short
// if there are any, unless they can be.
func (w *logWriter) read(ctx context.Context, connection *pgx.Conn, canCopy bool) (next *Manifest, uncovered []client.Definition, err error) {
	if next, err = w.snapshot(ctx, connection); err != nil {
		return nil, nil, err
	}
	positions, isWhole := w.positionsFor(next)
	if isWhole || canCopy {
		if err := w.readChanges(ctx, connection, next, positions); err != nil {
			return nil, nil, err
		}
	}
	return next, w.assignCopies(next, positions), nil
}

// assignCopies gives a moment its Copies, when changes cover the tables with some positions. It returns those that it must copy.
func (w *logWriter) assignCopies(next *Manifest, covered map[catalog.TableID]string) (uncovered []client.Definition) {
	next.Copies = map[catalog.TableID]Copy{}
	for _, d := range next.Definitions {
		if !isTable(d) {
			continue
		}
		table := next.table(d.Name)
		if _, isCovered := covered[table.ID]; isCovered {
			next.Copies[table.ID] = w.last.Copies[table.ID]
		} else if !table.Closed {
			next.Copies[table.ID], uncovered = Copy{next.Moment.Stamp, table.From}, append(uncovered, d)
		}
	}
	return uncovered
}

// positionsFor returns those from which changes can lead from the last moment to the tables of another, and whether that is all that it needs.
func (w *logWriter) positionsFor(next *Manifest) (positions map[catalog.TableID]string, isWhole bool) {
	earlier := map[catalog.TableID]export.LoggedTable{}
	for _, table := range w.last.Moment.Tables {
		earlier[table.ID] = table
	}
	positions, isWhole = map[catalog.TableID]string{}, true
	for _, table := range next.Moment.Tables {
		// A longer retention shows readings that the copy lacks.
		if was := earlier[table.ID]; was.Position != "" && table.Position != "" && was.Layout == table.Layout && table.From >= w.last.Copies[table.ID].From {
			positions[table.ID] = was.Position
		} else if !table.Closed {
			isWhole = false
		}
	}
	return positions, isWhole
}

// snapshot begins a transaction at a stamp above the last moment's.
func (w *logWriter) snapshot(ctx context.Context, connection *pgx.Conn) (*Manifest, error) {
	if w.isAhead {
		if err := w.save(ctx); err != nil {
			return nil, err
		}
	}
	for {
		switch m, err := w.sampler.take(ctx, connection); {
		case err != nil:
			return nil, err
		case m.Moment.Stamp < w.last.Moment.Stamp:
			return nil, errWentBack
		case m.Moment.Stamp > w.last.Moment.Stamp:
			return m, nil
		}
		if _, err := connection.Exec(ctx, "ROLLBACK"); err != nil {
			return nil, err
		}
	}
}

func (w *logWriter) write(record []byte) (err error) {
	if w.draft == nil {
		if w.draft, err = createPart(Part{}); err != nil {
			return err
		}
		w.file = logFile{after: w.last.Moment.Stamp, follows: w.savedFile}
	}
	w.isAhead = true
	return w.draft.add(record, 0)
}

// add drafts the next moment once its changes are, and before it the sampled ones that need no others.
func (w *logWriter) add(next *Manifest, copies int) error {
	for _, m := range w.sampler.before(next.Moment.Stamp) {
		positions, isWhole := w.positionsFor(m)
		m.Copies = map[catalog.TableID]Copy{}
		for id := range positions {
			m.Copies[id] = w.last.Copies[id]
			isWhole = isWhole && next.Copies[id] == m.Copies[id]
		}
		if isWhole && m.Moment.Stamp > w.last.Moment.Stamp {
			if err := w.writeMoment(m); err != nil {
				return err
			}
		}
	}
	if err := w.writeMoment(next); err != nil {
		return err
	}
	w.file.through, w.file.copies = next.Moment.Stamp, w.file.copies+copies
	w.last, w.isAhead = next, false
	clear(w.unreadable)
	return nil
}

func (w *logWriter) writeMoment(m *Manifest) error {
	encoded, err := json.Marshal(m)
	if err == nil {
		err = w.write(append([]byte{momentRecord}, encoded...))
	}
	if w.file.First.IsZero() {
		w.file.First = m.TakenAt
	} else if m.TakenAt.Sub(w.file.Last) > LongestPause {
		w.file.gaps++
	}
	w.file.Last, w.lost = m.TakenAt, cmp.Or(w.lost, err)
	return w.lost
}

// save stores the draft, if it has any moments, and ends it.
func (w *logWriter) save(ctx context.Context) error {
	draft := w.draft
	if w.draft, w.isAhead, w.began = nil, false, time.Now(); draft == nil {
		return w.lost
	}
	defer draft.file.Close() // Its bytes are no longer needed.
	if w.lost = cmp.Or(w.lost, draft.finish()); w.lost != nil || w.file.through == 0 {
		return w.lost
	}
	w.file.SHA256 = draft.SHA256
	if w.lost = w.store.Put(ctx, path.Join(logDir(w.base.name), w.file.name()), draft.file, draft.Bytes); w.lost == nil {
		w.savedUntil, w.savedFile = w.file.Last, w.file.link()
		w.saved(w.file.Last)
	}
	return w.lost
}
