package storage

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"shoal/internal/storage/command"
	"shoal/internal/storage/disk"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/rows"
	"shoal/internal/storage/rowtxn"
	"shoal/internal/system/cpu"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// changer is a range's rows for one command. It implements rowtxn.Rows.
type changer struct {
	r      *Range
	stamp  topology.Stamp
	number uint64
	// stored is nil until a row is read from the disk, and is open until close. sealed holds what it may lack.
	// Both are taken again after rows have been written ahead, which aheadWrites counts.
	stored      *pebble.Iterator
	sealed      rows.Overlay
	aheadWrites uint32
	// arena holds the keys and chains that the command stores. key and chain are scratch space.
	arena      rows.Arena
	key, chain []byte
	pacer      cpu.Pacer
	// err is the first failure. Once it is set, what the changer does no longer matters.
	err error
}

// changeRows applies a command to the range's rows.
func (r *Range) changeRows(stamp topology.Stamp, apply func(*changer, rowtxn.Range) command.Result) (command.Result, error) {
	c := changer{r: r, stamp: stamp, number: r.store.nextChange()}
	result := apply(&c, rowtxn.Range{Rows: &c, Span: r.span, Stamp: stamp, Oldest: r.oldest, Intents: &r.intents, Records: &r.records, Gate: &r.gate})
	c.close()
	r.appender.end()
	r.publish()
	return result, c.err
}

func (r *Range) applyRejection(stamp topology.Stamp, encoded []byte) (command.Result, error) {
	envelope := &r.appender.envelope
	terms, err := command.DecodeRejection(encoded, envelope)
	if err != nil {
		return command.Result{}, err
	}
	overlay := r.rows.Layers().Overlay()
	return r.changeRows(stamp, func(c *changer, rows rowtxn.Range) (result command.Result) {
		c.Note(r.store.db.Iterate(nil, nil, func(stored *pebble.Iterator) error {
			apply := rows.Reject
			if command.Kind(encoded[1]) == command.Unreject {
				apply = rows.Unreject
			}
			result = apply(terms, envelope, func(from, end []byte, visit func(key, chain []byte) bool) error {
				return overlay.Scan(stored, from, end, visit)
			})
			return nil
		}))
		return result
	})
}

func (r *Range) applyChange(stamp topology.Stamp, change *command.Change) (command.Result, error) {
	return r.changeRows(stamp, func(c *changer, rows rowtxn.Range) command.Result {
		switch kind := change.Kind; {
		case kind == command.DropTable:
			r.noteFreed(freeing{change.Table, allTimes, stamp})
			r.dropTable(change.Table)
		case kind != command.ForgetSensors && kind != command.ForgetRejected && !kind.SwitchesLogging():
			return rows.Apply(change)
		case !r.span.Covers(change.Span):
			return status(command.OutOfSpan)
		case kind.SwitchesLogging():
			r.switchLogging(change)
		case kind == command.ForgetRejected:
			c.forgetRejected(change)
		default:
			r.noteFreed(freeing{change.Table, change.Before, stamp})
			c.Note(r.forgetSensors(change.Table, change.Span, change.Before, stamp))
		}
		return status(command.Done)
	})
}

func status(s command.Status) command.Result { return command.Result{Status: s} }

func (c *changer) Err() error { return c.err }

func (c *changer) Holds(table catalog.TableID) bool { return slices.Contains(c.r.tables, table) }

func (c *changer) Dropped(table catalog.TableID) bool { return slices.Contains(c.r.dropped, table) }

func (c *changer) Add(table catalog.TableID) { c.r.noteTable(table) }

func (c *changer) Shelf(device keys.Key) (shelf keyspace.Shelf, found bool) {
	if g := c.r.groups.Holding(device); g != nil {
		return g.Shelf, true
	}
	return shelf, false
}

func (c *changer) close() {
	if c.stored != nil {
		c.Note(c.stored.Close())
		c.stored = nil
	}
}

func (c *changer) Note(err error) {
	if c.err == nil {
		c.err = err
	}
}

// Get returns a row's newest chain.
func (c *changer) Get(id keyspace.RowID) (chain rows.Chain) {
	c.pacer.Step()
	g := c.r.groups.Holding(id.Device)
	if g == nil || !slices.Contains(c.r.tables, id.Table) {
		return chain
	}
	key := c.diskKey(id, g.Shelf)
	if rowtxn.HasPacks(c.r.tables, id.Table) {
		c.Note(rowtxn.UnpackAround(key, c.r.scanRaw, c.r.rows.Set))
		c.r.limitRows()
	}
	c.Note(chain.Decode(c.load(key)))
	return chain
}

// diskKey returns a key that is valid until the next call.
func (c *changer) diskKey(id keyspace.RowID, s keyspace.Shelf) []byte {
	c.key = id.AppendDiskKey(c.key[:0], s)
	return c.key
}

// load returns an encoded chain. A command's keys mostly rise, so one iterator finds them all
// several times sooner than a lookup for each.
func (c *changer) load(key []byte) []byte {
	if c.stored == nil || c.aheadWrites != c.r.ahead.writes {
		c.close()
		c.sealed, c.aheadWrites = c.r.rows.Sealed(), c.r.ahead.writes
	}
	if encoded, ok := c.r.rows.GetOver(c.sealed, string(key)); ok {
		return encoded
	}
	if c.stored == nil {
		var err error
		if c.stored, err = c.r.store.db.NewIter(nil); err != nil {
			c.Note(err)
			return nil
		}
	}
	encoded, err := disk.Seek(c.stored, key)
	c.Note(err)
	return encoded
}

// Put replaces a row's chain, which differs from the old one at stamps from changed on.
// It returns false if the row's table was dropped.
func (c *changer) Put(id keyspace.RowID, chain *rows.Chain, changed topology.Stamp) (ok bool) {
	c.pacer.Step()
	a := c.r.appender
	if c.err != nil || !c.r.noteTable(id.Table) || !a.seek([]byte(id.Device)) {
		return false
	}
	if deletesAnything(id.Table, chain, c.r.horizon) {
		c.r.noteFreedBytes(c.diskKey(id, a.group.Shelf), 0)
	}
	chain.Prune(c.r.horizon)
	if !keyspace.IsLogTable(id.Table) && (!rowtxn.HasPacks(c.r.tables, id.Table) || !rowtxn.HoldsPack(chain)) {
		if past, spilled := chain.Spill(); spilled && c.r.noteTable(keyspace.SpillTable) {
			c.r.rows.Set(string(id.SpilledAt(chain.Stamp()).DiskKey(a.group.Shelf)), past.Append(nil))
		}
	}
	a.group.Occupied = false
	c.chain = chain.Append(c.chain[:0])
	row := rows.Change{Table: id.Table, Device: a.device, Devices: len(a.group.Current().Names), Key: id.Key, Chain: chain, From: changed, Stamp: c.stamp, Number: c.number}
	if !rowtxn.HasPacks(c.r.tables, id.Table) && !rowtxn.HoldsPack(chain) {
		row.Encoded = c.chain
	}
	c.r.store.rowCache.Changed(&a.group.Rows, &row)
	c.r.rows.Set(c.arena.Keep(c.diskKey(id, a.group.Shelf), c.chain))
	c.r.limitRows()
	c.Note(c.r.store.Err())
	return true
}

// forgetRejected deletes the span's rejected readings that arrived before the command's time. No
// snapshot shows them, so a pack goes without being unpacked.
func (c *changer) forgetRejected(change *command.Change) {
	if !slices.Contains(c.r.tables, change.Table) {
		return
	}
	noted := false
	for _, e := range c.r.groups.Overlapping(change.Span) {
		l := e.Current()
		first, end := l.Below(e.Line, change.Span.Start), l.Below(e.Line, change.Span.End)
		if first >= end {
			continue
		}
		from, to := e.DeviceRows(change.Table, l.Names[first], l.Names[end-1])
		c.Note(c.r.scanHidden(from, to, func(key []byte, chain *rows.Chain) bool {
			switch row := chain.At(c.stamp); {
			case row == nil || chain.Locked || !rowtxn.ReceivedBefore(c, row, change.Before):
			case rowtxn.IsPack(row):
				if !noted {
					c.r.noteFreedRows(freeing{change.Table, change.Before, c.stamp})
					noted = true
				}
				c.r.freeHidden(e.Group, key, len(row))
			default:
				chain.Add(rows.Version{Stamp: c.stamp})
				c.Put(keyspace.ParseRowKey(key), chain, c.stamp)
			}
			return c.err == nil
		}))
	}
}
