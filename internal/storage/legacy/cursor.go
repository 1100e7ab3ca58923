package legacy

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
	"shoal/internal/storage/keyspace"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/wire"
)

// Sensor is a sensor, as the keys of its blocks name it.
type Sensor struct {
	Table  catalog.TableID
	Device keys.Key
	Name   string
}

// appendKey appends what the keys of the sensor's blocks in a partition share.
func (s Sensor) appendKey(dst []byte, partition uint32) []byte {
	dst = binary.BigEndian.AppendUint32(keyspace.AppendTablePrefix(dst, s.Table), partition)
	return wire.AppendBytes(append(dst, s.Device...), s.Name)
}

// Cursor reads one sensor's blocks, or its rollups. A block's key ends with the time of its last
// reading, and the block lies in that time's partition.
type Cursor struct {
	iterator      *pebble.Iterator
	sensor        Sensor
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

// Seek starts a read of the blocks that overlap a window. None of the sensor's ends after newest.
func (c *Cursor) Seek(iterator *pebble.Iterator, sensor Sensor, window scan.Window, newest int64, backward bool) {
	c.iterator, c.sensor, c.window, c.lastPartition, c.state = iterator, sensor, window, keyspace.PartitionOf(newest), startForward
	if backward {
		c.state = startBackward
	}
}

// Next returns the next block, which is valid until the next call, or else an empty one.
func (c *Cursor) Next() (block.Block, error) {
	for c.state != finished {
		state := c.state
		found := c.step()
		if err := c.iterator.Error(); err != nil {
			return block.Block{}, err
		}
		var b block.Block
		if found {
			var err error
			if b, err = c.decode(); err != nil {
				return block.Block{}, err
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

// EachRollup follows a forward Seek. It visits those that are kept at a time in the window, which is where the block that ended them ends.
func (c *Cursor) EachRollup(visit func(rollup scan.Summary, keptAt int64)) error {
	c.sensor.Table = keyspace.RollupTable(c.sensor.Table)
	for c.step() && keyspace.BlockTime(c.iterator.Key()) <= c.window.To {
		value, err := c.iterator.ValueAndErr()
		in, keptAt := wire.NewReader(value), keyspace.BlockTime(c.iterator.Key())
		rollup := block.ReadRollup(&in, keptAt)
		if err := cmp.Or(err, in.Err()); err != nil {
			return err
		}
		visit(rollup, keptAt)
	}
	return c.iterator.Error()
}

// step moves the iterator, and reports whether it is on one of the sensor's blocks.
func (c *Cursor) step() bool {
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
func (c *Cursor) keyAt(partition uint32, time int64) []byte {
	c.key = c.sensor.appendKey(c.key[:0], partition)
	c.shared = len(c.key)
	c.key = keyspace.AppendTime(c.key, time)
	return c.key
}

func (c *Cursor) inTable(valid bool) bool {
	return valid && bytes.HasPrefix(c.iterator.Key(), c.key[:keyspace.TablePrefixLength])
}

// settleForward moves on to later partitions until the iterator is on the sensor. It
// skips those that hold nothing at all.
func (c *Cursor) settleForward(valid bool) bool {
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
func (c *Cursor) settleBackward(valid bool) bool {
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

func (c *Cursor) decode() (block.Block, error) {
	value, err := c.iterator.ValueAndErr()
	if err != nil {
		return block.Block{}, err
	}
	in := wire.NewReader(value)
	b := block.Read(&in, keyspace.BlockTime(c.iterator.Key()), &c.header)
	return b, in.Err()
}
