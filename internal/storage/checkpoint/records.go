package checkpoint

import (
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/group"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/series"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// The first byte of each record in a checkpoint or a snapshot.
const (
	RecordHeader = iota + 1
	recordGroup
	recordColumn
	RecordRow
	RecordEnd
	// recordReference stands for a chunk of an older checkpoint file, and ends its own.
	recordReference
	// RecordPart is all of its chunk, and holds some bytes of a larger one.
	RecordPart
	// RecordIncrement adds readings to a column of the last group.
	RecordIncrement
	// recordSealed holds the sealed times of the last column.
	recordSealed
	// recordResealed replaces those of a column of the last group.
	recordResealed
	// recordIdle holds the last group's IdleThrough.
	recordIdle
)

// Encoder writes an image's groups, each followed by its columns.
type Encoder struct {
	groups []groupImage
	oldest topology.Stamp
	// The next record is that of the group, unless started is set. Then it is that of one
	// of its table's sensors, which is its columns[column].
	group, table, sensor, column int
	started                      bool
}

// AppendRecords fills a chunk, and reports whether records remain.
func (e *Encoder) AppendRecords(chunk []byte, limit int) (_ []byte, more bool) {
	for e.group < len(e.groups) && len(chunk) < limit {
		switch g := &e.groups[e.group]; {
		case !e.started:
			chunk, e.started = appendGroup(append(chunk, recordGroup), g), true
		case e.table == len(g.layout.Tables()):
			e.group, e.table, e.column, e.started = e.group+1, 0, 0, false
		case e.sensor == len(g.layout.Tables()[e.table].Sensors):
			e.table, e.sensor = e.table+1, 0
		default:
			t := &g.layout.Tables()[e.table]
			chunk = wire.AppendBytes(wire.AppendUint(append(chunk, recordColumn), t.ID), t.Sensors[e.sensor])
			chunk = g.columns[e.column].Append(chunk, e.oldest)
			if times := g.columns[e.column].AppendSealed(nil); times != nil {
				chunk = wire.AppendBytes(append(chunk, recordSealed), times)
			}
			e.sensor, e.column = e.sensor+1, e.column+1
		}
	}
	return chunk, e.group < len(e.groups)
}

func appendGroup(dst []byte, g *groupImage) []byte {
	dst = wire.AppendBytes(wire.AppendBytes(dst, g.Start), g.Line.Device(g.layout.Names[0]))
	dst = wire.AppendBytes(wire.AppendUint(dst, g.Shelf), g.layout.Slots)
	for _, name := range g.layout.Names {
		dst = wire.AppendBytes(dst, name)
	}
	if through := g.layout.IdleThrough; through != nil {
		dst = wire.AppendInt(append(dst, recordIdle), *through)
	}
	return dst
}

// Decoder rebuilds groups from what imageEncoder wrote.
type Decoder struct {
	// oldest is the lowest stamp that can be read. Only increments need it.
	oldest topology.Stamp
	groups group.Index
	// columns are those of the last group, which gets them once all their increments are known.
	columns []decodedColumn
	writer  series.Incrementer
	err     error
	// reordered says that some group's layout numbers its columns otherwise than its records do.
	reordered bool
}

type decodedColumn struct {
	table      catalog.TableID
	sensor     string
	column     *series.Column
	increments [][]byte
}

// ReadRecord reads the body of the record of a group, a column or an increment.
func (d *Decoder) ReadRecord(kind byte, in *wire.Reader) {
	switch {
	case kind == recordGroup:
		d.endGroup()
		d.readGroup(in)
	case kind == recordColumn && len(d.groups) > 0:
		g, table, sensor := d.groups[len(d.groups)-1], catalog.TableID(in.Uint()), in.Text()
		if column := d.writer.Read(in, g.Line.Phase(sensor)); column != nil {
			d.columns = append(d.columns, decodedColumn{table: table, sensor: sensor, column: column})
		}
	case kind == recordSealed && len(d.columns) > 0:
		if d.columns[len(d.columns)-1].column.ReadSealed(in.Bytes()) != nil {
			in.Fail()
		}
	case kind == recordIdle && len(d.groups) > 0:
		d.groups[len(d.groups)-1].Draft.IdleThrough = new(in.Int())
	case kind == recordResealed:
		if position := in.Uint(); position >= uint64(len(d.columns)) || d.columns[position].column.ReadSealed(in.Bytes()) != nil {
			in.Fail()
		}
	case kind == RecordIncrement:
		if position := in.Uint(); position < uint64(len(d.columns)) {
			d.columns[position].increments = append(d.columns[position].increments, slices.Clone(in.Bytes()))
		} else {
			in.Fail()
		}
	default:
		in.Fail()
	}
}

func (d *Decoder) readGroup(in *wire.Reader) {
	start := keys.Key(in.Text())
	l, _ := group.LineOf(keys.Key(in.Text()))
	g := group.New(l, keyspace.Shelf(in.Uint()))
	g.Draft.Slots = slices.Clone(in.Bytes())
	for range g.Draft.Slots {
		g.Draft.Names = append(g.Draft.Names, in.Text())
	}
	if count := len(g.Draft.Slots); l == nil || count == 0 || count > scan.MaxBatchDevices {
		in.Fail()
		return
	}
	d.groups = append(d.groups, group.Entry{Start: start, Group: g})
}

func (d *Decoder) endGroup() {
	for i := range d.columns {
		c := &d.columns[i]
		if len(c.increments) > 0 && d.err == nil {
			c.column, d.err = d.writer.Extend(c.column, c.increments, d.oldest)
		}
		if d.err == nil {
			d.groups[len(d.groups)-1].AddColumn(c.table, c.sensor, c.column)
		}
	}
	if rest := d.columns; len(rest) > 0 && d.err == nil {
		for _, t := range d.groups[len(d.groups)-1].Current().Tables() {
			for _, column := range t.Columns {
				d.reordered, rest = d.reordered || column != rest[0].column, rest[1:]
			}
		}
	}
	clear(d.columns)
	d.columns = d.columns[:0]
}

// Finish returns the groups, which are whole unless err is set afterwards.
func (d *Decoder) Finish() group.Index {
	d.endGroup()
	for _, e := range d.groups {
		e.Publish()
	}
	return d.groups
}
