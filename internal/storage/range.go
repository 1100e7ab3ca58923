package storage

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"shoal/internal/contract/statemachine"
	"shoal/internal/storage/command"
	"shoal/internal/storage/disk"
	"shoal/internal/storage/group"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/legacy"
	"shoal/internal/storage/rows"
	"shoal/internal/storage/rowtxn"
	"shoal/internal/storage/sealed"
	"shoal/internal/storage/series"
	"shoal/internal/storage/writer"
	"shoal/internal/system/cpu"
	"shoal/internal/system/stall"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// Range is one replica's data. Beside the methods of statemachine.Range, it has some for
// readers, which any goroutine may call.
type Range struct {
	store     *Store
	id        topology.RangeID
	span      keys.Span
	published atomic.Pointer[contents]
	history   *legacy.History
	// successors holds the ranges that have taken this one's groups.
	successors atomic.Pointer[[]*Range]
	// damage, if set, is why the range could not be loaded. It can then only be replaced or dropped.
	damage error
	// floor is header.oldest for readers. It and retired are guarded by the lock of
	// the store's pins.
	floor   topology.Stamp
	retired bool

	// publishedAppends is header.appends for readers.
	publishedAppends atomic.Uint64
	applyNanos       atomic.Int64
	// lateNanos is what a KiB of commands with late readings has lately taken to apply.
	lateNanos atomic.Int64
	// pebbleBytes estimates the range's rows and archived blocks, as of its last save.
	pebbleBytes atomic.Int64

	// correctedAt is the highest CorrectedAt that any of the range's groups has had. A group that replaces another starts again.
	correctedAt atomic.Uint64
	// merged is the last that called for no merge.
	merged atomic.Pointer[mergeBasis]
	// sensorsSearched belongs to the caller of EraseSensors.
	sensorsSearched map[*group.Group]searchMark
	// textsSearched belongs to the caller of EraseTexts.
	textsSearched textSearch
	// barredOld belongs to the caller of BarOldDeletions, and says that none is left.
	barredOld bool

	// The rest belongs to the applier.

	header
	groups group.Index
	// groupsShared says that readers hold groups, so that it must be copied to change.
	groupsShared bool
	rows         rows.Changes
	ahead        rowsAhead
	intents      rowtxn.Intents
	records      rowtxn.Records
	// horizon is at or below oldest, and the stamps of all open views.
	horizon topology.Stamp
	// memoryChange is the number of the last change to what a checkpoint holds.
	memoryChange uint64
	erased       valueErasure
	// hiddenChanged says that readers lack a change to hidden rows.
	hiddenChanged bool
	// unswept says that the disk may hold data of dropped tables.
	unswept bool
	// freedBytes holds the size of the hidden rows that were deleted since the last save, by the prefix of their keys.
	freedBytes map[string]int64
	// lastExamined is the position of the group that eraseDevices looked at last.
	lastExamined int
	// swollen holds the columns that keep blocks of a burst, until those are on disk.
	swollen map[*series.Column]columnOwner
	// appender is set from beginChange to endChange.
	appender *appender
}

var _ statemachine.Range = (*Range)(nil)

// header is the small part of a range's state. Its lists are replaced, not changed.
type header struct {
	// appends rises with every Append in the range and in those that it came from. Of
	// two replicas that hold a span, the one with more has all of the other's readings.
	appends uint64
	// oldest is the lowest stamp that can be read.
	oldest topology.Stamp
	// shelves lists those that the groups use. New groups take the first.
	shelves []keyspace.Shelf
	// tables lists those that were written, and dropped those that were dropped since.
	tables, dropped []catalog.TableID
	freed           freeings
	gate            rowtxn.Gate
	sealed          *sealed.State
}

// keepFrom returns the lowest stamp that the range must tell from later ones.
func (h *header) keepFrom() topology.Stamp { return h.sealed.KeepFrom(h.oldest) }

// contents is what readers see of a range. It is immutable.
type contents struct {
	groups          group.Index
	rows            rows.Layers
	tables, dropped []catalog.TableID
	freed           freeings
	sealed          *sealed.State
	// corrected says that some table has had a deletion or a backfill.
	corrected bool
	// hasIdle says that some sensors may have left memory.
	hasIdle bool
	// change is the number of the last change that it includes.
	change uint64
	// oldest is the lowest stamp for which freed is whole.
	oldest topology.Stamp
}

func (s *Store) newRange(id topology.RangeID, span keys.Span, h header, groups group.Index) *Range {
	h.sealed = h.sealed.Within(span)
	r := &Range{
		store: s, id: id, span: span, header: h, groups: groups, floor: h.keepFrom(),
		horizon: min(h.keepFrom(), s.pins.lowestStamp(span)), memoryChange: s.nextChange(), swollen: map[*series.Column]columnOwner{},
	}
	r.history = legacy.NewHistory(&s.old, unmigrated{r}, id, span)
	r.publishedAppends.Store(h.appends)
	r.publish()
	return r
}

// publish shows readers the range as the applier has it.
func (r *Range) publish() {
	r.groupsShared, r.hiddenChanged = true, false
	stall.Here()
	r.published.Store(&contents{
		groups: r.groups, rows: r.rows.Layers(),
		tables: r.tables, dropped: r.dropped, freed: r.freed, sealed: r.sealed, oldest: r.oldest, change: r.store.change.Load(),
		corrected: slices.ContainsFunc(r.tables, keyspace.IsLayerTable), hasIdle: slices.ContainsFunc(r.tables, keyspace.IsIdleTable),
	})
}

// editGroups returns the range's index, which the caller may change until publish.
func (r *Range) editGroups() group.Index {
	if r.groupsShared {
		r.groups, r.groupsShared = append(make(group.Index, 0, len(r.groups)+4), r.groups...), false
	}
	return r.groups
}

// History implements statemachine.Range.
func (r *Range) History() statemachine.History { return legacy.Pull{History: r.history} }

// Apply implements statemachine.Range.
func (r *Range) Apply(stamp topology.Stamp, encoded []byte) []byte {
	start := time.Now()
	result, err := r.apply(stamp, encoded)
	switch {
	case err == nil:
	case isMalformed(err):
		// The command and the data have passed their checksums, so every replica stops at the same point.
		r.store.options.Logger.Error("a command makes no sense, or meets data that makes none", "range", r.id, "stamp", stamp, "error", err)
		result = command.Result{Status: command.Invalid}
	default:
		// This replica can no longer follow the others.
		_ = r.store.db.Fail(err)
		result = command.Result{Status: command.Failed}
	}
	r.applyNanos.Add(int64(time.Since(start)))
	return result.Encode()
}

func (r *Range) apply(stamp topology.Stamp, encoded []byte) (command.Result, error) {
	kind, err := command.KindOf(encoded)
	if err = cmp.Or(r.store.Err(), r.unusable(), err); err != nil {
		return command.Result{}, err
	}
	r.beginChange()
	defer r.endChange()
	result, err := r.applyKind(stamp, kind, encoded)
	return result, cmp.Or(r.appender.failure, err)
}

func (r *Range) applyKind(stamp topology.Stamp, kind command.Kind, encoded []byte) (command.Result, error) {
	switch kind {
	case command.Append, command.Write:
		return r.appender.apply(stamp, encoded)
	case command.Delete:
		return r.appender.applyDeletion(stamp, encoded)
	case command.Reclaim:
		return r.appender.applyReclamation(stamp, encoded)
	case command.Withdraw, command.Redact:
		return r.appender.applyRedaction(stamp, encoded)
	case command.Cut, command.Seal, command.Replace, command.Uncut, command.Flatten, command.Archive, command.GiveUp:
		return r.appender.applySealing(stamp, encoded)
	case command.Adopt:
		return r.appender.applyAdoption(stamp, encoded)
	case command.Bar:
		return r.appender.applyBarring(stamp, encoded)
	case command.Evict:
		return r.appender.applyEviction(encoded)
	case command.Reject, command.Unreject:
		return r.applyRejection(stamp, encoded)
	case command.Stage, command.Reveal:
		return r.applyStaging(stamp, encoded)
	}
	change, err := command.DecodeChange(encoded)
	if err != nil {
		return command.Result{}, err
	}
	return r.applyChange(stamp, change)
}

// unusable returns an error for the use of a damaged range. It is not ErrDamaged, as the rest of the store is sound.
func (r *Range) unusable() error {
	if r.damage == nil {
		return nil
	}
	return fmt.Errorf("range %d could not be loaded: %v", r.id, r.damage) //nolint:errorlint // See above.
}

// beginChange borrows an appender. Its memory is too large to keep one for every range.
func (r *Range) beginChange() {
	r.appender = r.store.appenders.Get().(*appender)
	r.appender.r, r.appender.pacer, r.appender.failure = r, cpu.Pacer{}, nil
}

func (r *Range) endChange() {
	r.appender.r = nil
	r.store.appenders.Put(r.appender)
	r.appender = nil
}

// noteTable records that a table is being written, and reports whether it may be.
func (r *Range) noteTable(table catalog.TableID) bool {
	if slices.Contains(r.dropped, table) {
		return false
	}
	r.tables = union(r.tables, table)
	return true
}

// union returns list with the items that it lacks. It leaves list's memory as it is.
func union[T comparable](list []T, items ...T) []T {
	for _, item := range items {
		if !slices.Contains(list, item) {
			list = append(slices.Clip(list), item)
		}
	}
	return list
}

// Forget implements statemachine.Range. It is also the store's moment to let go of blocks
// that have reached the disk, of deleted values, and of devices that hold nothing.
func (r *Range) Forget(oldest topology.Stamp) {
	r.oldest = max(r.oldest, oldest)
	r.store.pins.raiseFloor(r, r.keepFrom())
	r.horizon = min(r.keepFrom(), r.store.pins.lowestStamp(r.span))
	r.beginChange()
	defer r.endChange()
	r.shed()
	r.eraseDevices()
	r.eraseValues()
}

// columnOwner is the group and table of a column.
type columnOwner struct {
	*group.Group
	id catalog.TableID
}

// shed lets a few swollen columns drop the blocks that are on disk by now.
func (r *Range) shed() {
	budget := 64
	for column, owner := range r.swollen {
		before := column.Bytes()
		if owner.Current().Table(owner.id) == nil || r.appender.writer.Shed(column) {
			owner.Bytes.Add(int64(column.Bytes() - before))
			delete(r.swollen, column)
		}
		budget--
		if budget == 0 {
			return
		}
	}
}

// Save implements statemachine.Range.
func (r *Range) Save(state []byte, done func(error)) {
	j := writer.NewJob(done)
	r.sealRows(j)
	r.capture(j, state)
	r.store.writer.Add(j)
}

// Split implements statemachine.Range.
func (r *Range) Split(parts []statemachine.Part, done func(error)) []statemachine.Range {
	s, j := r.store, writer.NewJob(done)
	r.beginChange()
	defer r.endChange()
	missing := r.retire(j)
	ranges, rest := make([]statemachine.Range, len(parts)), r.groups
	for i, part := range parts {
		var groups group.Index
		groups, rest = rest.Cut(part.Span.End, &r.appender.writer)
		child := s.newRange(part.ID, part.Span, r.header, groups)
		child.inherit(r)
		child.pebbleBytes.Store(r.pebbleBytes.Load() * int64(len(groups)) / int64(max(1, len(r.groups))))
		child.history.Begin(j, missing, r.history.Complete())
		child.capture(j, part.State)
		ranges[i] = child
	}
	s.writer.Add(j)
	return ranges
}

// Merge implements statemachine.Range.
func (r *Range) Merge(neighbour statemachine.Range, part statemachine.Part, done func(error)) statemachine.Range {
	s, j, right := r.store, writer.NewJob(done), neighbour.(*Range)
	missing := slices.Concat(r.retire(j), right.retire(j))
	merged := s.newRange(part.ID, part.Span, header{
		appends: max(r.appends, right.appends),
		oldest:  max(r.oldest, right.oldest),
		shelves: union(r.shelves, right.shelves...),
		tables:  union(r.tables, right.tables...),
		freed:   union(r.freed, right.freed...),
		gate:    r.gate.Merged(right.gate),
		sealed:  r.sealed.Join(right.sealed),
	}, slices.Concat(r.groups, right.groups))
	merged.inherit(r)
	merged.inherit(right)
	merged.dropped = r.dropped
	for _, table := range union(r.dropped, right.dropped...) {
		if slices.Contains(merged.tables, table) {
			merged.dropTable(table)
		}
		merged.dropped = union(merged.dropped, table)
	}
	merged.publish()
	merged.pebbleBytes.Store(r.pebbleBytes.Load() + right.pebbleBytes.Load())
	merged.history.Begin(j, missing, r.history.Complete() && right.history.Complete())
	merged.capture(j, part.State)
	s.writer.Add(j)
	return merged
}

// Drop implements statemachine.Range.
func (r *Range) Drop(done func(error)) {
	j := writer.NewJob(done)
	r.discard(j)
	j.Sweep(func() error {
		return r.store.db.DeleteRuns([]byte{keyspace.KindBlock}, keyspace.BlockPrefixLength, r.span)
	})
	r.store.writer.Add(j)
}

// retire ends the range's life, and has j remove its record. It returns the history
// that the range lacks.
func (r *Range) retire(j *writer.Job) []legacy.Gap {
	r.store.pins.retire(r)
	r.sealRows(j)
	j.Removed = append(j.Removed, r.id)
	if r.damage != nil {
		disk.Remove(j.Batch, keyspace.RangeKey(keyspace.KindDamaged, r.id))
	}
	return r.history.End(j)
}

// discard is retire, and has j delete the range's rows.
func (r *Range) discard(j *writer.Job) []legacy.Gap {
	r.rows = rows.Changes{}
	missing := r.retire(j)
	r.store.pins.revoke(r.span)
	for _, s := range r.shelves {
		j.Sweep(func() error { return r.store.deleteRows(s, r.span) })
	}
	return missing
}

// inherit takes from a retired range what the disk may not have yet.
func (r *Range) inherit(from *Range) {
	successors := []*Range{r}
	if others := from.successors.Load(); others != nil {
		successors = append(successors, *others...)
	}
	from.successors.Store(&successors)
	r.damage = cmp.Or(r.damage, from.damage)
	r.rows.Inherit(&from.rows)
	r.intents.Inherit(&from.intents, r.span)
	r.records.Inherit(&from.records, r.span)
	r.unswept, r.erased.inherited = r.unswept || from.unswept, true
	used := r.shelves[:1]
	for _, e := range r.groups {
		used = union(used, e.Shelf)
	}
	for column, owner := range from.swollen {
		if slices.ContainsFunc(r.groups, func(e group.Entry) bool { return e.Group == owner.Group }) {
			r.swollen[column] = owner
		}
	}
	r.shelves = used
	r.publish()
}

// dropTable forgets a table. The next save deletes it from the disk.
func (r *Range) dropTable(table catalog.TableID) {
	for _, hidden := range [...]catalog.TableID{keyspace.LayerTable(table), keyspace.IdleTable(table)} {
		if table < keyspace.LayerBit && slices.Contains(r.tables, hidden) {
			defer r.dropTable(hidden)
		}
	}
	if keyspace.CanLog(table) && slices.Contains(r.tables, keyspace.LogTable(table)) {
		defer r.dropTable(keyspace.LogTable(table))
	}
	r.stopLogging(table)
	held := slices.Contains(r.tables, table)
	r.dropped = union(r.dropped, table)
	r.tables = slices.DeleteFunc(slices.Clone(r.tables), func(other catalog.TableID) bool {
		return other == table || keyspace.IsPackMarker(other) && (other == keyspace.PackMarker(table) || other == keyspace.GuardMarker(table))
	})
	r.intents.DropTable(table)
	if r.sealed != nil {
		r.sealed = r.sealed.Copy()
		r.sealed.Entries = slices.DeleteFunc(slices.Clone(r.sealed.Entries), func(e sealed.Entry) bool { return keyspace.LayerOwner(e.Table) == table })
	}
	r.unswept, r.memoryChange = true, r.store.nextChange()
	r.publish()
	// Every range is told of every drop.
	if held {
		r.store.pins.revokeTable(r.span, keyspace.LayerOwner(table))
	}
	for _, e := range r.groups {
		e.DropTable(table)
		e.Log.DropTable(table)
	}
}

// Tables lists the tables that the range may hold data of.
func (r *Range) Tables() []catalog.TableID {
	return slices.DeleteFunc(slices.Clone(r.published.Load().tables), func(t catalog.TableID) bool {
		_, isMarker := keyspace.LoggingOwner(t)
		return isMarker || t == keyspace.RequestTable || keyspace.IsLayerTable(t) || keyspace.IsIdleTable(t) || keyspace.IsPackMarker(t) || keyspace.IsLogTable(t)
	})
}

// Size is how large and how busy a range is.
type Size struct {
	Sensors, Devices int64
	// Bytes estimates the range's share of the disk.
	Bytes int64
	// ApplyTime is the time spent in Apply since the range began on this node.
	ApplyTime time.Duration
}

// Size measures the range, in a few nanoseconds for every hundred devices.
func (r *Range) Size() Size {
	size := Size{Bytes: r.pebbleBytes.Load(), ApplyTime: time.Duration(r.applyNanos.Load())}
	for _, e := range r.published.Load().groups {
		size.Sensors += e.Sensors.Load()
		size.Devices += int64(len(e.Layout.Load().Names))
		size.Bytes += e.Bytes.Load()
	}
	return size
}

// RecentBytes is what the range's recent readings take in memory, which is more than a save of them takes on disk.
func (r *Range) RecentBytes() (bytes int64) {
	for _, e := range r.published.Load().groups {
		bytes += e.Bytes.Load()
	}
	return bytes
}

// Run is some neighbouring devices of one line.
type Run struct {
	// Start is the first device.
	Start   keys.Key
	Devices int
	// Sensors is at least Devices, so that devices with only rows have some weight.
	Sensors int64
}

// DeviceRuns returns the range's devices as runs, in key order.
func (r *Range) DeviceRuns() []Run {
	groups := r.published.Load().groups
	runs := make([]Run, len(groups))
	var pacer cpu.Pacer
	for i, e := range groups {
		pacer.Step()
		names := e.Layout.Load().Names
		runs[i] = Run{e.Line.Device(names[0]), len(names), max(e.Sensors.Load(), int64(len(names)))}
	}
	return runs
}

// noStamp is above every stamp.
const noStamp = topology.Stamp(math.MaxUint64)
