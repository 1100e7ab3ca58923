package plan

import (
	"slices"
	"strings"

	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

// Rollup says how a roll-up's parts are made of readings. A part has the states of the roll-up's
// aggregates for one sensor and one bucket, or a piece of a bucket.
type Rollup struct {
	View           catalog.TableID
	Source, Frozen *catalog.Table
	// Columns follows those of Source. The expressions below use no others.
	Columns []Column
	// Where may be nil. Bucket is a call of time_bucket with fixed arguments.
	Where  Expr
	Bucket *Call
	// States begins with count(*), which every part has. Names follows it.
	States []AggregateCall
	Names  []string
	// OnlyHidden leaves out the readings that Source itself shows.
	OnlyHidden bool
}

// Parts returns the parts of some readings: plant, line, device, sensor, bucket, and the states with the given names.
func (r *Rollup) Parts(readings Node, names []string, newColumn func(types.Type) Column) *Aggregate {
	own, renamed := readings.Output(), map[ColumnID]Expr{}
	for i, c := range r.Columns {
		renamed[c.ID] = own[i]
	}
	rename := func(e Expr) Expr { return Substitute(e, renamed) }
	parts := &Aggregate{Input: readings}
	if r.Where != nil {
		parts.Input = &Filter{readings, rename(r.Where)}
	}
	for _, c := range own[:catalog.TimeColumn] {
		parts.Groups = append(parts.Groups, Projection{c.ID, c})
	}
	parts.Groups = append(parts.Groups, Projection{newColumn(r.Bucket.Type).ID, rename(r.Bucket)})
	for _, name := range names {
		c := r.States[slices.Index(r.Names, name)]
		parts.Calls = append(parts.Calls, AggregateCall{Result: newColumn(c.Result.Type), Func: c.Func, Args: Map(c.Args, rename), Filter: rename(c.Filter)})
	}
	return parts
}

// RollupScan is the current batch's parts of a roll-up: the frozen ones, and those of the later readings.
type RollupScan struct {
	// Series is the frozen table. Its Time is the bucket, and it has no Value. A bound on a
	// function of Time may let other buckets pass too.
	Series
	View, Source catalog.TableID
	// Bucket is the Rollup's, with NULL for the time.
	Bucket     *Call
	States     []State
	OnlyHidden bool
	// Live returns the device number, sensor, bucket and States of the parts of the readings from From to To.
	// The optimizer makes it of Definition last of all, and then drops that.
	Live       Node
	From, To   Column
	Definition *Rollup
}

// State is a column of a roll-up's parts. A time is frozen as its distance from the part's own.
type State struct {
	Column Column
	Name   string
}

// Output implements Node.
func (n *RollupScan) Output() []Column {
	return slices.Concat(n.Devices.Columns(), []Column{n.Sensor, n.Time}, Map(n.States, func(s State) Column { return s.Column }))
}

func (n *RollupScan) rewrite(r Rewriter) Node {
	scan := *n
	if scan.Series = r.series(n.Series); n.Live != nil {
		scan.Live = r.node(n.Live)
	}
	return &scan
}

func (d *describer) rollupScan(n *RollupScan) string {
	d.names[n.Sensor.ID], d.names[n.Time.ID] = "sensor", "bucket"
	states := Map(n.States, func(s State) string { return d.name(s.Column.ID, strings.TrimSuffix(s.Name, ":")) })
	return "Add the frozen parts of " + d.devices(n.Devices, n.Sensors, n.Times) + clause("as", strings.Join(states, ", "))
}

// Cutoff is one row, with the time below which a table's readings are hidden.
type Cutoff struct {
	Table catalog.TableID
	Time  Column
}

// Output implements Node.
func (n *Cutoff) Output() []Column { return []Column{n.Time} }

func (n *Cutoff) rewrite(Rewriter) Node { return n }
