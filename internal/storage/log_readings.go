package storage

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/changelog"
	"shoal/internal/storage/command"
	"shoal/internal/storage/corrections"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/rows"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// No barrier stops writes of readings, so a range logs a table's from the command that tells it to, whatever their writers knew.
// It lists a marker among its tables meanwhile. A split leaves that to both parts, and a merge keeps either's.

// logging reports whether some tables have the marker of one.
func logging(tables []catalog.TableID, table catalog.TableID) (isOn, ofTexts bool) {
	ofTexts = slices.Contains(tables, keyspace.LoggingMarker(table, true))
	return ofTexts || slices.Contains(tables, keyspace.LoggingMarker(table, false)), ofTexts
}

// IsLogging reports whether the range logs a table's readings. Any goroutine may call it.
func (r *Range) IsLogging(table catalog.TableID) bool {
	isOn, _ := logging(r.published.Load().tables, table)
	return isOn
}

// switchLogging carries out LogNumbers, LogTexts and Unlog.
func (r *Range) switchLogging(change *command.Change) {
	if change.Kind != command.Unlog && !slices.Contains(r.dropped, change.Table) {
		r.gate.Raise(change.Catalog)
		r.tables = union(r.tables, keyspace.LoggingMarker(change.Table, change.Kind == command.LogTexts))
	} else if change.Kind == command.Unlog && r.gate.Admits(change.Catalog) {
		r.stopLogging(change.Table)
	}
}

func (r *Range) stopLogging(table catalog.TableID) {
	r.tables = slices.DeleteFunc(slices.Clone(r.tables), func(id catalog.TableID) bool {
		owner, isMarker := keyspace.LoggingOwner(id)
		return isMarker && owner == table
	})
}

// packWriter turns what a command does to one table into the entries of its log.
type packWriter struct {
	changelog.Packer
	table catalog.TableID
	stamp topology.Stamp
	// went says that the readings were deleted.
	went bool
	// first is the pack's first device, and plant the start of that. packs counts those so far.
	first, plant []byte
	packs        uint16
}

func (a *appender) beginPacks(table catalog.TableID, stamp topology.Stamp, went bool) {
	a.log.table, a.log.stamp, a.log.went, a.log.packs = table, stamp, went, 0
}

// packFor returns the pack that takes a device's next reading.
func (a *appender) packFor(device []byte) *changelog.Packer {
	w := &a.log
	if w.IsFull() || !bytes.HasPrefix(device, w.plant) {
		a.endPack()
	}
	if w.Len() == 0 {
		w.first = append(w.first[:0], device...)
		w.plant = w.first[:bytes.IndexByte(w.first, 0)+1]
	}
	return &w.Packer
}

// endPack stores the pack, if it has any readings. No two of one stamp are equal, since a reading can go only after a snapshot has shown it.
func (a *appender) endPack() {
	w, r := &a.log, a.r
	if w.Len() == 0 {
		return
	}
	entry := changelog.Entry{New: w.Finish()}
	if w.went {
		entry.Old, entry.New = entry.New, nil
	}
	encoded := entry.Encode()
	key := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(nil, w.packs), xxhash.Sum64(encoded))
	w.packs++
	id := keyspace.RowID{Table: keyspace.LogTable(w.table), Device: keys.Key(w.first), Key: changelog.Key(w.stamp, string(key))}
	if g := r.groups.Holding(id.Device); g != nil && r.noteTable(id.Table) {
		g.Log.Note(w.table, id.Device, w.stamp, 0)
		chain := rows.Chain{Versions: []rows.Version{{Stamp: w.stamp, Row: encoded}}}
		r.hiddenChanged = true
		r.rows.Set(string(id.DiskKey(g.Shelf)), chain.Append(nil))
		r.limitRows()
	}
}

// logAdded logs the readings that the current Write has added, which are all that its result does not list.
func (a *appender) logAdded(stamp topology.Stamp, result *command.Result) error {
	for _, id := range a.r.tables {
		table, isMarker := keyspace.LoggingOwner(id)
		if !isMarker {
			continue
		}
		a.beginPacks(table, stamp, false)
		left, position := slices.Concat(result.Skipped, result.Held), 0
		slices.Sort(left)
		for _, body := range [...][]byte{a.envelope.Late, a.envelope.Append} {
			if len(body) == 0 {
				continue
			}
			for a.runs.Reset(body); a.runs.Next(); position += len(a.runs.Times) {
				if a.runTable() == table {
					left = a.logRun(position, left)
				}
			}
			if a.endPack(); a.runs.Err() != nil {
				return a.runs.Err()
			}
		}
	}
	return nil
}

// logRun logs the current run, which starts at a position, but for the readings at some others. It returns the rest of those.
func (a *appender) logRun(position int, left []int) []int {
	runs, ofTexts := &a.runs, a.envelope.HoldsText(a.log.table)
	sensor := runs.Sensors[runs.Sensor].Name
	for i, time := range runs.Times {
		for len(left) > 0 && left[0] < position+i {
			left = left[1:]
		}
		switch {
		case len(left) > 0 && left[0] == position+i:
		case ofTexts:
			text, _ := a.envelope.Text(runs.Values[i])
			a.packFor(runs.Device).AddText(runs.Device, sensor, time, string(text))
		default:
			a.packFor(runs.Device).Add(runs.Device, sensor, time, runs.Values[i])
		}
	}
	return left
}

// lacksReadings reports whether some tombstones do not list the readings that the table's log needs.
func (a *appender) lacksReadings(table catalog.TableID, named command.SensorTombstones) bool {
	isOn, _ := logging(a.r.tables, table)
	return isOn && slices.ContainsFunc(named.Tombstones, func(t scan.Tombstone) bool { return t.Readings == "" })
}

// logDeleted logs those of a tombstone's readings that are not dead already.
func (a *appender) logDeleted(named command.SensorTombstones, t scan.Tombstone, dead corrections.DeadTimes) error {
	device, sensor := []byte(named.Device), []byte(named.Sensor)
	return changelog.Unpack([]byte(t.Readings), func(_ []string, r *changelog.Readings) error {
		for i, time := range r.Times {
			switch _, isDead := dead.Covering(time); {
			case isDead:
			case len(r.Texts) > 0:
				a.packFor(device).AddText(device, sensor, time, r.Texts[i])
			default:
				a.packFor(device).Add(device, sensor, time, r.Values[i])
			}
		}
		return nil
	})
}

var _ scan.ListingBatch = (*batch)(nil)

func (b *batch) ListReadings(table catalog.TableID, sensor int, device int32, tombstones []scan.Tombstone, cutoff int64) error {
	isOn, ofTexts := logging(b.view.contents.tables, table)
	if !isOn || len(tombstones) == 0 {
		return nil
	}
	layers, err := b.correctedSensor(table, sensor, device, corrections.EveryTime)
	if layers == nil {
		layers = []layer{{table: table, sensor: sensor}}
	}
	l := lister{batch: b, ofTexts: ofTexts}
	for i := 0; i < len(layers) && err == nil; i++ {
		first := slices.IndexFunc(tombstones, func(t scan.Tombstone) bool { return t.Layer == layers[i].number })
		if first < 0 {
			continue
		}
		end := first
		for end < len(tombstones) && tombstones[end].Layer == layers[i].number {
			end++
		}
		l.rest = tombstones[first:end]
		window := scan.Window{From: max(l.rest[0].From, cutoff), To: l.rest[len(l.rest)-1].To}
		if err = b.readLayers(layers[i:i+1], device, window, false, func(times []int64, values []float64) bool {
			l.err = l.add(table, sensor, device, times, values)
			return l.err == nil
		}); err == nil {
			err = l.err
		}
	}
	return err
}

// lister is shown a layer's readings in order, and gives each of its tombstones those that it takes.
type lister struct {
	*batch
	ofTexts bool
	rest    []scan.Tombstone
	packer  changelog.Packer
	texts   []string
	// bytes is about what the readings so far take in memory.
	bytes int
	err   error
}

func (l *lister) add(table catalog.TableID, sensor int, device int32, times []int64, values []float64) (err error) {
	if l.ofTexts {
		if l.texts, err = l.Texts(table, sensor, device, values, l.texts[:0]); err != nil {
			return err
		}
	}
	const readingBytes, mostBytes = 24, 32 << 20
	for i := 0; i < len(times) && len(l.rest) > 0; i++ {
		if times[i] < l.rest[0].From {
			continue
		}
		if l.bytes += readingBytes; l.ofTexts {
			l.bytes += len(l.texts[i])
			l.packer.AddText(nil, nil, times[i], l.texts[i])
		} else {
			l.packer.Add(nil, nil, times[i], values[i])
		}
		if l.bytes > mostBytes {
			return scan.ErrTooMuchToList()
		}
		// A tombstone ends at a reading.
		if times[i] == l.rest[0].To {
			l.rest[0].Readings, l.rest = string(l.packer.Finish()), l.rest[1:]
		}
	}
	return nil
}
