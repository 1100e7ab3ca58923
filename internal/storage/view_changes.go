package storage

import (
	"bytes"
	"errors"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/changelog"
	"shoal/internal/storage/command"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/rows"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

var _ scan.ChangeBatch = (*batch)(nil)

// LoggedTables lists the tables of whose changes the range may hold a log, or would keep one.
func (r *Range) LoggedTables() (tables []catalog.TableID) {
	for _, id := range r.published.Load().tables {
		if owner, isLog := keyspace.LogOwner(id); isLog {
			tables = union(tables, owner)
		} else if owner, isMarker := keyspace.LoggingOwner(id); isMarker {
			tables = union(tables, owner)
		}
	}
	return tables
}

// WillLog implements rowtxn.Rows.
func (c *changer) WillLog(table catalog.TableID, device keys.Key, stamp topology.Stamp) {
	if a := c.r.appender; a.seek([]byte(device)) {
		a.group.Log.Note(table, keys.Key(strings.Clone(string(device))), stamp, c.number)
	}
}

func (b *batch) EachUncertain(visit func(after, through topology.Stamp)) {
	if u := b.view.uncertain; u != nil {
		u.EachUncertain(visit)
	}
}

func (b *batch) Changes(table catalog.TableID, after topology.Stamp, visit func(scan.Change) bool) error {
	return b.ChangesFrom(table, after, scan.Change{}, visit)
}

func (b *batch) ChangesFrom(table catalog.TableID, after topology.Stamp, first scan.Change, visit func(scan.Change) bool) error {
	v, index := b.view, &b.group.Log
	if err := v.checkTable(table); err != nil || !slices.Contains(v.contents.tables, keyspace.LogTable(table)) {
		return err
	}
	devices, known := index.Changed(table, after)
	if known && len(devices) == 0 {
		return nil
	}
	r := logReader{view: v, prefix: slices.Clip(keyspace.RowPrefix(b.group.Shelf, keyspace.LogTable(table))), after: after, visit: visit}
	r.firstDevice, r.firstStamp, r.firstKey = first.Device, first.Stamp, changelog.Key(first.Stamp, first.Key)
	r.overlay = v.contents.rows.Overlay()
	var err error
	if r.disk, err = v.newIterator(nil); err != nil {
		return err
	}
	if !known {
		if r.read(b.devicesRun(keyspace.LogTable(table), 0, b.end-b.first)) && b.end-b.first == len(b.layout.Names) {
			index.LearnAll(table, r.survey)
		}
	}
	slices.Sort(devices)
	for _, device := range devices {
		if v.span.Contains(device) && r.read(keyRun{append(r.prefix, device...), keyspace.AppendBound(r.prefix, device.Next())}) {
			index.Learn(table, device, r.survey, v.contents.change)
		}
	}
	if err := errors.Join(r.err, r.disk.Close()); err != nil {
		return v.store.db.ReadFailed(err)
	}
	if r.undecided != nil {
		return &command.IntentError{Requests: r.undecided}
	}
	return nil
}

// logReader reads the logs of a group's devices, and seeks past what its visitor does not want.
type logReader struct {
	view    *View
	overlay rows.Overlay
	disk    *pebble.Iterator
	prefix  []byte
	after   topology.Stamp
	visit   func(scan.Change) bool
	// The entries of firstDevice start at firstKey, and those of earlier devices after firstStamp.
	firstDevice keys.Key
	firstStamp  topology.Stamp
	firstKey    string

	survey changelog.Survey
	// partial says that survey lacks some entries.
	partial   bool
	undecided []command.Request
	err       error
	chain     rows.Chain
}

// read reports whether it has made a survey of the whole run.
func (r *logReader) read(run keyRun) bool {
	r.survey, r.partial = changelog.Survey{Ceiling: r.after}, false
	for steps := 0; r.err == nil && run.from != nil && bytes.Compare(run.from, run.end) < 0; {
		from := run.from
		run.from = nil
		err := r.overlay.Scan(r.disk, from, run.end, func(key, chain []byte) bool {
			const stepsPerYield = 256
			if steps++; steps%stepsPerYield == 0 {
				yield(r.view.task)
			}
			run.from, r.err = r.step(keyspace.ParseRowKey(key), chain)
			return run.from == nil && r.err == nil
		})
		r.err = errors.Join(r.err, err)
	}
	return r.err == nil && !r.partial
}

// step returns the key to seek, or nil for the next.
func (r *logReader) step(id keyspace.RowID, chain []byte) (seek []byte, _ error) {
	stamp, key, err := changelog.ParseKey(id.Key)
	switch {
	case err != nil:
		return nil, err
	case stamp != changelog.Pending && id.Device == r.firstDevice && id.Key < r.firstKey:
		r.partial = true
		return append(append(r.prefix, id.Device...), r.firstKey...), nil
	case stamp != changelog.Pending && id.Device < r.firstDevice && r.after < stamp && stamp <= r.firstStamp:
		r.partial = true
		return append(append(r.prefix, id.Device...), changelog.Key(r.firstStamp+1, "")...), nil
	case stamp != changelog.Pending && stamp <= r.after:
		return append(append(r.prefix, id.Device...), changelog.Key(r.after+1, "")...), nil
	}
	if err := r.chain.Decode(chain); err != nil || r.chain.Empty() {
		return nil, err
	}
	// An intent here would only delete an entry that has expired.
	row := r.chain.At(r.view.stamp)
	if stamp == changelog.Pending {
		return nil, r.visitNotice(id.Device, key, row)
	}
	if r.survey.Ceiling = max(r.survey.Ceiling, stamp); row == nil {
		return nil, nil
	}
	e, err := changelog.DecodeEntry(row)
	if err != nil || r.visit(scan.Change{Stamp: stamp, Device: id.Device, Key: key, Old: e.Old, New: e.New}) {
		return nil, err
	}
	r.partial = true
	return keyspace.AppendBound(r.prefix, id.Device.Next()), nil
}

func (r *logReader) visitNotice(device keys.Key, key string, row []byte) error {
	r.survey.Pending = union(r.survey.Pending, device)
	n, err := changelog.DecodeNotice(row)
	if err != nil || n.Stamp >= r.view.stamp {
		return err
	}
	switch decision, known := r.view.known[n.Request.ID]; {
	case !known:
		r.undecided = union(r.undecided, n.Request)
	case n.Commits(decision) && r.after < decision.Stamp && decision.Stamp <= r.view.stamp:
		r.visit(scan.Change{Stamp: decision.Stamp, Device: device, Key: key, Old: n.Old, New: n.New})
	}
	return nil
}
