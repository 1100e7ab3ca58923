package storage

import (
	"bytes"
	"cmp"

	"github.com/cockroachdb/pebble/v2"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/series"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/wire"
)

// blockCursor is a view's series.History. A block's key ends with the time of its last
// reading, and the block lies in that time's partition.
type blockCursor struct {
	view *View
	target
	iterator *pebble.Iterator
	// commits is how many commits the iterator is sure to see.
	commits uint64

	name          string
	window        scan.Window
	lastPartition uint32
	state         cursorState
	// key starts with what the sensor's keys in the current partition share.
	key    []byte
	shared int
	header block.Header
}

type cursorState uint8

const (
	finished cursorState = iota
	startForward
	forward
	// startBackward looks ahead for a block that straddles the end of the window, and
	// turnBackward goes back from that end.
	startBackward
	turnBackward
	backward
)

func (c *blockCursor) release() {
	if c.iterator != nil {
		// Next has reported any error already.
		_ = c.iterator.Close()
	}
	c.iterator = nil
}

// Seek implements series.History.
func (c *blockCursor) Seek(slot series.Slot, window scan.Window, newest int64, backward bool) error {
	if c.view.partial {
		return scan.ErrHistoryMissing
	}
	if hole := c.view.hole; hole != nil && hole.hides(c.table, c.line.Device(c.layout.NameOf(slot)), window.From) {
		return sqlstate.Errorf(sqlstate.Unavailable, "range %d has lost some archived readings of %s, and no voter has them; "+
			"ask for later times, or give them up with shoal recover", c.view.history.owner.id, hole.span)
	}
	// The column may have dropped blocks that an older iterator does not see.
	if commits := c.view.store.writer.Commits(); c.iterator == nil || commits != c.commits {
		c.release()
		iterator, err := c.view.newIterator(&pebble.IterOptions{LowerBound: []byte{keyspace.KindBlock}})
		if err != nil {
			return err
		}
		c.iterator, c.commits = iterator, commits
	}
	if err := c.view.checkUnexpired(c.table); err != nil {
		return err
	}
	c.name, c.window, c.lastPartition, c.state = c.layout.NameOf(slot), window, keyspace.PartitionOf(newest), startForward
	if backward {
		c.state = startBackward
	}
	return nil
}

// Next implements series.History.
func (c *blockCursor) Next() (block.Block, error) {
	if err := c.view.task.Yield(); err != nil {
		return block.Block{}, err
	}
	for c.state != finished {
		state := c.state
		found := c.step()
		if err := c.iterator.Error(); err != nil {
			return block.Block{}, c.view.store.db.ReadFailed(err)
		}
		var b block.Block
		if found {
			var err error
			if b, err = c.decode(); err != nil {
				return block.Block{}, c.view.store.db.ReadFailed(err)
			}
		}
		found = found && b.First <= c.window.To && b.Last >= c.window.From
		switch {
		case found && state == startBackward && b.First <= c.window.From:
			c.state = finished
		case state == startBackward:
		case !found, c.state == forward && b.Last >= c.window.To, c.state == backward && b.First <= c.window.From:
			c.state = finished
		}
		if found {
			return b, nil
		}
	}
	return block.Block{}, nil
}

// Rollups implements series.History.
func (c *blockCursor) Rollups(slot series.Slot, window scan.Window, dst []scan.Summary) ([]scan.Summary, error) {
	if err := c.Seek(slot, window, window.To, false); err != nil {
		return nil, err
	}
	blocks := c.target
	c.target = c.rollups()
	defer func() { c.target = blocks }()
	for c.step() && keyspace.BlockTime(c.iterator.Key()) <= window.To {
		value, err := c.iterator.ValueAndErr()
		in := wire.NewReader(value)
		rollup := block.ReadRollup(&in, keyspace.BlockTime(c.iterator.Key()))
		if err := cmp.Or(err, in.Err()); err != nil {
			return nil, c.view.store.db.ReadFailed(err)
		}
		if rollup.FirstTime >= window.From {
			dst = append(dst, rollup)
		}
	}
	if err := c.iterator.Error(); err != nil {
		return nil, c.view.store.db.ReadFailed(err)
	}
	return dst, nil
}

// step moves the iterator, and reports whether it is on one of the sensor's blocks.
func (c *blockCursor) step() bool {
	switch c.state {
	case startForward:
		c.state = forward
		return c.settleForward(c.iterator.SeekGE(c.keyAt(keyspace.PartitionOf(c.window.From), c.window.From)))
	case forward:
		return c.settleForward(c.iterator.Next())
	case startBackward:
		c.state = turnBackward
		return c.settleForward(c.iterator.SeekGE(c.keyAt(keyspace.PartitionOf(c.window.To), c.window.To)))
	case turnBackward:
		c.state = backward
		return c.settleBackward(c.iterator.SeekLT(c.keyAt(keyspace.PartitionOf(c.window.To), c.window.To)))
	default:
		return c.settleBackward(c.iterator.Prev())
	}
}

// keyAt makes a partition the current one, and returns the sensor's key at a time in it.
func (c *blockCursor) keyAt(partition uint32, time int64) []byte {
	c.key = c.appendSeriesKey(c.key[:0], partition, c.name)
	c.shared = len(c.key)
	c.key = keyspace.AppendTime(c.key, time)
	return c.key
}

func (c *blockCursor) inTable(valid bool) bool {
	return valid && bytes.HasPrefix(c.iterator.Key(), c.key[:keyspace.TablePrefixLength])
}

// settleForward moves on to later partitions until the iterator is on the sensor. It
// skips those that hold nothing at all.
func (c *blockCursor) settleForward(valid bool) bool {
	for c.inTable(valid) {
		if bytes.HasPrefix(c.iterator.Key(), c.key[:c.shared]) {
			return true
		}
		next := max(keyspace.BlockPartition(c.key)+1, keyspace.BlockPartition(c.iterator.Key()))
		if next > c.lastPartition {
			break
		}
		valid = c.iterator.SeekGE(c.keyAt(next, c.window.From))
	}
	return false
}

// settleBackward is settleForward toward earlier partitions.
func (c *blockCursor) settleBackward(valid bool) bool {
	for c.inTable(valid) {
		if bytes.HasPrefix(c.iterator.Key(), c.key[:c.shared]) {
			return true
		}
		if keyspace.BlockPartition(c.key) <= keyspace.PartitionOf(c.window.From) {
			break
		}
		valid = c.iterator.SeekLT(c.keyAt(min(keyspace.BlockPartition(c.key)-1, keyspace.BlockPartition(c.iterator.Key())), c.window.To))
	}
	return false
}

func (c *blockCursor) decode() (block.Block, error) {
	value, err := c.iterator.ValueAndErr()
	if err != nil {
		return block.Block{}, err
	}
	in := wire.NewReader(value)
	b := block.Read(&in, keyspace.BlockTime(c.iterator.Key()), &c.header)
	return b, in.Err()
}
