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

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql/pgcatalog"
	"shoal/internal/sql/settings"
	"shoal/internal/system/memory"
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
	// IsShare says that the reader has asked for only those plants, and so has no use for the others.
	IsShare bool
	// Payer, if set, is charged for changes while they are being read.
	Payer *memory.Owner
	// tag ends its positions. No other feed has it, nor this one once it may have missed a change.
	// A position of all plants, which has wholeTag, is also good for a share.
	tag, wholeTag uint32
}

// Of returns the feed of a table in a catalog.
func Of(c *catalog.Catalog, table *catalog.Table, plants catalog.Plants) Feed {
	identity := wire.AppendInt(wire.AppendInt(wire.AppendUint(nil, table.ID), table.Feed.Since), c.FeedsRestarted)
	whole := crc32.ChecksumIEEE(identity)
	if plants != nil {
		identity = wire.AppendUint(identity, len(plants))
	}
	for _, plant := range plants {
		identity = wire.AppendBytes(identity, plant)
	}
	return Feed{Table: table, Plants: plants, tag: max(crc32.ChecksumIEEE(identity), 1), wholeTag: max(whole, 1)}
}

func errDoubted() error {
	err := sqlstate.Errorf(sqlstate.SnapshotTooOld, "the position may have missed a change that was under way when most of a range's nodes restarted")
	err.Hint = startAgain + " Or go on from an earlier position, and get some changes twice."
	return err
}

func (f Feed) errEnded() error {
	err := sqlstate.Errorf(sqlstate.SnapshotTooOld, "the position is not of the present feed of %q", f.Table.Name)
	err.Detail = "It is of another table or of other plants, or this table has since been truncated, replaced, restored or recovered, or had its feed turned off."
	err.Hint = startAgain
	return err
}

// checkOn fails unless a catalog has the feed.
func (f Feed) checkOn(c *catalog.Catalog) error {
	if table := c.TableByID(f.Table.ID); table == nil || !table.Feed.IsOn() || Of(c, table, nil).tag != f.wholeTag {
		return f.errEnded()
	}
	return nil
}

// check fails unless a snapshot's catalog has the feed, and all its changes after a stamp.
func (f Feed) check(c *catalog.Catalog, after topology.Stamp) error {
	switch table := c.TableByID(f.Table.ID); {
	case f.checkOn(c) != nil || !f.IsStarted(c):
		return f.errEnded()
	case after < c.FeedExpiries[table.ID].Freed:
		err := sqlstate.Errorf(sqlstate.SnapshotTooOld, "the position has expired: %q keeps its changes for %s", f.Table.Name, settings.FormatRetention(table.Feed.Kept()))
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
