package storage

import (
	"cmp"

	"github.com/cockroachdb/pebble/v2"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
	"shoal/internal/storage/group"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/legacy"
	"shoal/internal/storage/series"
	"shoal/internal/values/catalog"
)

// target is a column of a group.
type target struct {
	line   *group.Line
	layout *group.Layout
	table  catalog.TableID
	sensor string
}

func (t target) at(slot series.Slot) legacy.Sensor {
	return legacy.Sensor{Table: t.table, Device: t.line.Device(t.layout.NameOf(slot)), Name: t.sensor}
}

// blockCursor is a view's series.History of the devices that are not yet migrated.
type blockCursor struct {
	view *View
	target
	cursor   legacy.Cursor
	iterator *pebble.Iterator
	// commits is how many commits the iterator is sure to see.
	commits uint64
}

func (c *blockCursor) release() {
	if c.iterator != nil {
		// Next has reported any error already.
		_ = c.iterator.Close()
	}
	c.iterator = nil
}

// newest returns an iterator that has the blocks which any column has dropped by now.
func (c *blockCursor) newest() (_ *pebble.Iterator, err error) {
	if commits := c.view.store.writer.Commits(); c.iterator == nil || commits != c.commits {
		c.release()
		c.commits = commits
		c.iterator, err = c.view.newIterator(&pebble.IterOptions{LowerBound: []byte{keyspace.KindBlock}})
	}
	return c.iterator, err
}

// Seek implements series.History.
func (c *blockCursor) Seek(slot series.Slot, window scan.Window, newest int64, backward bool) error {
	if c.view.lacksBlocks {
		return scan.ErrHistoryMissing
	}
	iterator, err := c.newest()
	c.cursor.Seek(iterator, c.at(slot), window, newest, backward)
	return cmp.Or(err, c.view.checkUnexpired(c.table))
}

// Next implements series.History.
func (c *blockCursor) Next() (block.Block, error) {
	if err := c.view.task.Yield(); err != nil {
		return block.Block{}, err
	}
	b, err := c.cursor.Next()
	if err != nil {
		return b, c.view.store.db.ReadFailed(err)
	}
	return b, nil
}

// Rollups implements series.History.
func (c *blockCursor) Rollups(slot series.Slot, window scan.Window, dst []scan.Summary) ([]scan.Summary, error) {
	if err := c.Seek(slot, window, window.To, false); err != nil {
		return nil, err
	}
	if err := c.cursor.EachRollup(func(rollup scan.Summary, _ int64) {
		if rollup.FirstTime >= window.From {
			dst = append(dst, rollup)
		}
	}); err != nil {
		return nil, c.view.store.db.ReadFailed(err)
	}
	return dst, nil
}
