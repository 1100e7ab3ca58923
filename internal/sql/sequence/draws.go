package sequence

import (
	"bytes"
	"cmp"
	"context"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/parse"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

// Draws is one statement's use of sequences. It belongs to one goroutine, and its zero value allocates nothing.
type Draws struct {
	// allotments holds the sequences that the statement has been admitted to, by name.
	allotments map[string]*Allotment
	// inherited is what the statement before has drawn for it, and repeats counts the later ones that it draws for.
	// If inherited.count > 0, then repeats == inherited.count-1.
	inherited Ahead
	repeats   int
	// lastFetched holds how many values of each the last fetch used. The next takes as many at once.
	lastFetched map[string]int64
	// changed has the counters that the statement has begun to change.
	changed map[uint64]bool
	// Locked is set once a lock has kept it from one.
	Locked bool
}

// Ahead is what an INSERT leaves to the statement after it.
//
// A message that repeats one INSERT takes the serial values of all its repeats in one draw, as a VALUES list does. They have
// all arrived by then, and read nothing, so nobody can tell that from a draw for each.
type Ahead struct {
	// count is how many statements its values were drawn for.
	count      int
	shape      string
	allotments map[string]*Allotment
}

// RepeatShape is what a statement and its repeats have in common.
func RepeatShape(s *parse.Statement) []byte { return bytes.TrimSpace(s.Shape) }

// Begin starts a statement, which may be nil, with what the one before has drawn for it. It empties ahead.
func (d *Draws) Begin(source *parse.Statement, ahead *Ahead) {
	if ahead.count > 0 && source != nil && ahead.shape == string(RepeatShape(source)) {
		d.inherited, d.repeats = *ahead, ahead.count-1
	}
	*ahead = Ahead{}
}

// Find returns the allotment of a sequence that Allot has given, or nil.
func (d *Draws) Find(name string) *Allotment { return d.allotments[name] }

// Allot returns the statement's own allotment of a column's sequence, which it has been admitted to under a name.
func (d *Draws) Allot(all *Counters, w backend.Writer, name string, owner *catalog.Column) *Allotment {
	if d.allotments == nil {
		d.allotments = map[string]*Allotment{}
	}
	a := d.inherited.allotments[name]
	if a == nil || a.Sequence().ID != owner.Sequence.ID {
		a = all.Allot(w, owner)
	}
	d.allotments[name] = a
	return a
}

// FirstDraw returns how many values of a sequence to take first: one for each listed row that needs one, also in the
// statement's repeats. It asks for their number only if none before it has drawn for them.
func (d *Draws) FirstDraw(name string, listed int64, countRepeats func() int) int64 {
	if listed > 0 && d.inherited.count == 0 {
		d.repeats = countRepeats()
	}
	return cmp.Or(d.lastFetched[name], listed*int64(1+d.repeats), 1)
}

// NoteChange comes before each change of a counter, and reports whether the statement has changed it already.
func (d *Draws) NoteChange(s *catalog.Sequence) (again bool) {
	if d.changed == nil {
		d.changed = map[uint64]bool{}
	}
	again, d.changed[s.ID] = d.changed[s.ID], true
	return again
}

// HasChanged reports whether the statement has begun to change any counter.
func (d *Draws) HasChanged() bool { return len(d.changed) > 0 }

// Restart forgets the allotments, so that a new try of the statement is admitted anew.
func (d *Draws) Restart() { d.allotments = nil }

// Settle ends a fetch. It gives back the values that were taken ahead of the rows.
func (d *Draws) Settle(ctx context.Context) {
	for name, a := range d.allotments {
		if d.lastFetched == nil {
			d.lastFetched = map[string]int64{}
		}
		d.lastFetched[name] = a.Used
	}
	d.returnUnused(ctx)
}

// End follows the statement. It leaves the unused values to its repeats in ahead, or else gives them back.
func (d *Draws) End(ctx context.Context, source *parse.Statement, ahead *Ahead, err error) {
	if d.allotments == nil {
		d.allotments = d.inherited.allotments
	}
	switch {
	case err == nil && d.repeats > 0:
		*ahead, d.allotments = Ahead{d.repeats, string(RepeatShape(source)), d.allotments}, nil
	case sqlstate.Is(err, sqlstate.Unavailable) || sqlstate.Is(err, sqlstate.Overloaded) || sqlstate.Is(err, sqlstate.OutcomeUnknown):
		// Giving values back could put off the refusal.
		d.allotments = nil
	default:
		d.returnUnused(ctx)
	}
}

func (d *Draws) returnUnused(ctx context.Context) {
	for _, a := range d.allotments {
		a.ReturnUnused(ctx)
	}
	d.allotments = nil
}
