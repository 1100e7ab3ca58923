package ingest

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/server/lineproto"
	"shoal/internal/values/catalog"
)

const (
	// defaultTableWait is how long a missing table's lines are left with their senders, whose other lines may wait behind them.
	defaultTableWait = 30 * time.Second
	// leastRetention is what a table must have to keep strays that could stay with their sender, since they expire with its own readings.
	leastRetention = 30 * 24 * time.Hour
	// A table that no line has named for forgetAfter is waited for again.
	forgetAfter = 24 * time.Hour
	// mostAbsences bounds how many are remembered. Once mostInVain have been waited for, no other is, or a sender who makes up names would wait for each.
	mostAbsences, mostInVain = 1024, lineproto.MaxMissingTables
)

// absences knows for how long lines have been naming tables that do not exist. Any goroutine may use it.
type absences struct {
	// version is that of the newest catalog which it has been compared with.
	version atomic.Uint64

	mu     sync.Mutex
	tables map[string]absence
}

// absence is when a table was first and last named.
type absence struct{ first, last time.Time }

// update forgets the tables that have come.
func (a *absences) update(current *catalog.Catalog) {
	if current.Version <= a.version.Load() {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.version.Store(max(a.version.Load(), current.Version))
	maps.DeleteFunc(a.tables, func(name string, _ absence) bool { return current.Tables[name] != nil })
}

// haveLasted notes that some tables are missing, and reports whether each has been for a while.
func (a *absences) haveLasted(tables []string, wait time.Duration) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.tables == nil {
		a.tables = map[string]absence{}
	}
	now, all, inVain := time.Now(), true, 0
	isFull := len(a.tables) >= mostAbsences
	for name, known := range a.tables {
		switch {
		case now.Sub(known.last) > forgetAfter:
			delete(a.tables, name)
		case known.last.Sub(known.first) >= wait:
			inVain++
		case isFull && now.Sub(known.last) > wait:
			delete(a.tables, name)
		}
	}
	for _, name := range tables {
		known, isKnown := a.tables[name]
		if isKnown || len(a.tables) < mostAbsences {
			a.tables[name] = absence{cmp.Or(known.first, now), now}
		}
		all = all && isKnown && now.Sub(known.first) >= wait
	}
	return all || inVain >= mostInVain
}

// KeepsBriefly reports whether a table's rejected readings or strings expire too soon for it to take what could stay with its sender.
func KeepsBriefly(tables *catalog.Catalog, table *catalog.Table) bool {
	return table != nil && (catalog.Shorter(tables.Retention(table.Rejected).Period, leastRetention) || KeepsBriefly(tables, tables.TableByID(table.Text)))
}

// strayKeeper returns the table whose rejected readings take those of a post's lines that lack their table, or nil if they stay with their sender.
// All the post's other readings have been counted, and last is its last piece.
func (s *Saver) strayKeeper(p *Post, last *lineproto.Batch) *catalog.Table {
	// All lines of a tag map have one table, so they hold up no others.
	if len(last.MissingTables) == 0 || p.AwaitsTables || p.Tags != nil {
		return nil
	}
	isOverdue := s.absences.haveLasted(last.MissingTables, cmp.Or(s.TableWait, defaultTableWait))
	// Any other sender keeps or drops the whole post.
	if !p.Itemized {
		isOverdue = !last.Forbidden && (isOverdue && p.Deferred == 0 || !p.CanBeResent())
	}
	if !isOverdue {
		return nil
	}
	var first *catalog.Table
	for name, table := range p.Tables.Tables {
		switch {
		case table.Rejected == 0 || table.Text == 0:
		case len(p.Tables.Restoring) > 0 && slices.ContainsFunc(p.Tables.Family(table), func(t *catalog.Table) bool { return slices.Contains(p.Tables.Restoring, t.ID) }):
		case KeepsBriefly(p.Tables, table) && (p.Itemized || p.CanBeResent()):
		case name == catalog.ReadingsTable:
			return table
		case first == nil || name < first.Name:
			first = table
		}
	}
	return first
}
