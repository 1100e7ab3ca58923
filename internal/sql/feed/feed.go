// Package feed reads the changes of tables, for shoal.changes, and frees those that have expired.
//
// A position is a stamp. Ranges log each change under its commit's stamp, and a read at a snapshot finds all of those up to
// its own, on any replica. So a reader needs no state in the cluster, and whatever keeps a snapshot whole keeps a feed whole.
//
// Any goroutine may call Tails. An Expirer belongs to its job.
package feed

import (
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql/pgcatalog"
	"shoal/internal/sql/settings"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// Feed is some plants' part of one table's feed.
type Feed struct {
	Table *catalog.Table
	// Plants is nil for all.
	Plants catalog.Plants
	// tag ends its positions. No other feed has it, nor this one once it may have missed a change.
	tag uint32
}

// Of returns the feed of a table in a catalog.
func Of(c *catalog.Catalog, table *catalog.Table, plants catalog.Plants) Feed {
	identity := wire.AppendInt(wire.AppendInt(wire.AppendUint(nil, table.ID), table.Feed.Since), c.FeedsRestarted)
	return Feed{table, plants, crc32.ChecksumIEEE(identity)}
}

// Position returns the text of a stamp. Those of one feed sort as their stamps do.
func (f Feed) Position(stamp topology.Stamp) string {
	return fmt.Sprintf("%016x-%08x", uint64(stamp), f.tag)
}

const startAgain = "Call shoal.changes with after => NULL, put its rows in the place of what you have, and go on from their position."

// Parse undoes Position.
func (f Feed) Parse(position string) (topology.Stamp, error) {
	first, second, _ := strings.Cut(strings.TrimSpace(position), "-")
	stamp, badStamp := strconv.ParseUint(first, 16, 63)
	tag, badTag := strconv.ParseUint(second, 16, 32)
	switch {
	case badStamp != nil || badTag != nil || len(first) != 16 || len(second) != 8:
		err := sqlstate.Errorf(pgerrcode.InvalidParameterValue, "%.80q is not a position", position)
		err.Hint = "Give the position of the last row that shoal.changes returned, or NULL to start with the present rows."
		return 0, err
	case uint32(tag) != f.tag:
		return 0, f.errEnded()
	}
	return topology.Stamp(stamp), nil
}

func (f Feed) errEnded() error {
	err := sqlstate.Errorf(sqlstate.SnapshotTooOld, "the position is not of the present feed of %q", f.Table.Name)
	err.Detail = "It is of another table, or this one has since been truncated, replaced, restored or recovered, or had its feed turned off."
	err.Hint = startAgain
	return err
}

// check fails unless a snapshot's catalog has the feed, and all its changes after a stamp.
func (f Feed) check(c *catalog.Catalog, after topology.Stamp) error {
	table := c.TableByID(f.Table.ID)
	switch {
	case table == nil || !table.Feed.IsOn() || Of(c, table, nil).tag != f.tag:
		return f.errEnded()
	case after < c.FeedExpiries[table.ID].Freed:
		err := sqlstate.Errorf(sqlstate.SnapshotTooOld, "the position has expired: %q keeps its changes for %s", f.Table.Name, settings.FormatRetention(table.Feed.Period))
		err.Hint = startAgain
		return err
	}
	return nil
}

// ErrNone is the error for a table that has no feed.
func ErrNone(table *catalog.Table) error {
	err := sqlstate.Errorf(pgerrcode.ObjectNotInPrerequisiteState, "table %q keeps no changes", table.Name)
	err.Hint = fmt.Sprintf("An admin can run ALTER TABLE %s SET (changes = '7 days').", pgcatalog.QuoteIdentifier(table.Name))
	return err
}

func (f Feed) spans() (spans []keys.Span) {
	switch {
	case f.Table.Kind == catalog.GlobalTable:
		return []keys.Span{keys.Point(keys.Global)}
	case f.Plants == nil:
		return []keys.Span{keys.Prefix()}
	}
	for _, plant := range f.Plants {
		spans = append(spans, keys.Prefix(plant))
	}
	return spans
}
