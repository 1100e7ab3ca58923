package backup

import (
	"context"
	"fmt"
	"regexp"
	"strconv"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"shoal/internal/tools/client"
)

// restoreCounters sets the backup's sequences, but leaves none behind where the cluster had that of the same column.
// It sets none whose table has been replaced or opened, since that may have given out values.
func restoreCounters(ctx context.Context, connection *pgx.Conn, manifest *Manifest, had map[string]counter, closed closedTables) error {
	counters, err := readCounters(ctx, connection)
	if err != nil {
		return err
	}
	for _, d := range manifest.Definitions {
		// A restore that is killed could not raise it again.
		if d.Kind != client.Sequence || wouldSetBack(d, counters, had) {
			continue
		}
		var owner string
		for table := range closed {
			if belongsTo(d, table) {
				owner = table
			}
		}
		if err := closed.exec(ctx, connection, owner, d.Statement); err != nil {
			return fmt.Errorf("%s: %w", d.Name, err)
		}
	}
	return raiseCounters(ctx, connection, manifest, had, closed)
}

// raiseCounters moves the sequences of the backup's tables up to where the cluster had them.
func raiseCounters(ctx context.Context, connection *pgx.Conn, manifest *Manifest, had map[string]counter, closed closedTables) error {
	counters, err := readCounters(ctx, connection)
	for name, c := range counters {
		for oldName, old := range had {
			if err != nil || !old.isAhead(c) || !areOneSequence(had, oldName, counters, name) || !hasTable(manifest.Definitions, c.table) {
				continue
			}
			raised := c
			raised.value, raised.used = old.value, old.used
			if err = closed.exec(ctx, connection, c.table, raised.statement()); err == nil {
				c = raised
			} else if client.Code(err) == pgerrcode.NumericValueOutOfRange {
				err = nil // That was a column of a wider type.
			}
		}
	}
	return err
}

// isAlone reports whether a counter's table has no other among some.
func isAlone(all map[string]counter, c counter) bool {
	for _, other := range all {
		if other.table == c.table && other.column != c.column {
			return false
		}
	}
	return true
}

// isAhead reports whether a counter has given out more than another of the same sequence, or may have.
func (c counter) isAhead(other counter) bool {
	return c.value > other.value || c.value == other.value && c.used
}

// setvalEnd matches the end of what counter.statement returns.
var setvalEnd = regexp.MustCompile(`, (-?[0-9]+), (true|false)\)$`)

// wouldSetBack reports whether a sequence's definition would lower one of the cluster's counters below where a namesake had it.
func wouldSetBack(d client.Definition, counters, had map[string]counter) bool {
	end := setvalEnd.FindStringSubmatch(d.Statement)
	if end == nil {
		return false
	}
	value, _ := strconv.ParseInt(end[1], 10, 64) // It was one.
	for name, c := range counters {
		if c.value, c.used = value, end[2] == "true"; c.statement() != d.Statement {
			continue
		}
		for oldName, old := range had {
			if old.isAhead(c) && counters[name].isAhead(c) && areOneSequence(had, oldName, counters, name) {
				return true
			}
		}
	}
	return false
}

// areOneSequence pairs a counter that the cluster had with one that it has. The column may have been renamed, or the sequence, or both.
func areOneSequence(had map[string]counter, oldName string, counters map[string]counter, name string) bool {
	old, c := had[oldName], counters[name]
	return oldName == name || old.table == c.table && (old.column == c.column || isAlone(had, old) && isAlone(counters, c))
}
