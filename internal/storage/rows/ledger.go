package rows

import (
	"bytes"
	"math"
	"slices"
	"sync/atomic"

	"shoal/internal/contract/scan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

const forever topology.Stamp = math.MaxUint64

const (
	// A ledger lists at most mostChanges, with chains of up to mostChainBytes each and mostChangeBytes in all.
	mostChanges, mostChainBytes, mostChangeBytes = 256, 4 << 10, 128 << 10
	// It lists at least fewChanges, and those of the last readerLag, so that readers in a queue find theirs.
	fewChanges                = 16
	readerLag  topology.Stamp = 2000
)

// Ledger is what is cached of one table in one group: a list of its latest changes, which the applier adds to, and
// what readers have made of its rows. Each such thing has a closed stamp, and is right at any other for the devices
// that have not changed between the two. So nothing is ever invalidated. A Ledger is immutable.
type Ledger struct {
	id      catalog.TableID
	devices int32
	// changes has all that matter to stamps from floor on. floor is forever until a reader has seen all the table's chains.
	floor topology.Stamp
	// version stands for the rows at floor.
	version uint64
	changes []change
	// Table may be nil. Its stamp is not below floor.
	Table   *Table
	derived *derivedSet
	// unlisted is the number of a command after which every change is listed.
	unlisted    uint64
	changeBytes int
}

// change says that some columns of a row may become different at any stamp from from through to.
type change struct {
	// to is forever while the row has an intent. reach is the highest to of this change and the earlier ones.
	from, to, reach topology.Stamp
	columns         scan.Columns
	version         uint64
	device, keyEnd  int32
	// row holds the row's key and then its chain, which serves the stamps from readable on.
	row      []byte
	readable topology.Stamp
}

// changeBytes is what a change takes beside its row.
const changeBytes = 96

// existence counts among the columns of every reader, and of each change that adds or removes a row.
var existence = scan.Column(math.MaxInt)

var versions atomic.Uint64

// of returns c with a copy of its row. encoded is nil if the chain does not stand for just that row.
func (c change) of(device int32, key string, chain *Chain, encoded []byte) change {
	c.device, c.keyEnd, c.readable, c.version = device, int32(len(key)), chain.SpilledAbove(), versions.Add(1)
	if encoded == nil || len(encoded) > mostChainBytes {
		encoded, c.readable = nil, forever
	}
	c.row = append(append(make([]byte, 0, len(key)+len(encoded)), key...), encoded...)
	return c
}

func (c *change) key() []byte { return c.row[:c.keyEnd] }

func (c *change) chain() []byte { return c.row[c.keyEnd:] }

func (c *change) touches(columns scan.Columns) bool { return c.columns&(columns|existence) != 0 }

// Between returns the devices in which some columns may differ at two stamps, neither of which is below the floor.
// Those with an intent at either are among them, even if the stamps are equal.
func (l *Ledger) Between(a, b topology.Stamp, columns scan.Columns) (devices scan.DeviceSet) {
	low, high := min(a, b), max(a, b)
	for i := len(l.changes) - 1; i >= 0 && l.changes[i].reach > low; i-- {
		if c := &l.changes[i]; c.to > low && c.from <= high && c.touches(columns) {
			devices.Add(int(c.device))
		}
	}
	return devices
}

// Version returns a number that is the same only for the same values in some columns, or 0.
func (l *Ledger) Version(stamp topology.Stamp, columns scan.Columns) uint64 {
	version, latest := l.version, l.floor
	for i := len(l.changes) - 1; i >= 0 && l.changes[i].reach > latest; i-- {
		switch c := &l.changes[i]; {
		case c.from > stamp || !c.touches(columns):
		case c.to > stamp:
			return 0
		case c.to > latest:
			version, latest = c.version, c.to
		}
	}
	return version
}

// IsFarBehind reports whether the table should be brought up to a stamp before the list of changes outgrows it.
func (l *Ledger) IsFarBehind(stamp topology.Stamp) bool {
	const behind = mostChanges / 4
	last := len(l.changes) - behind
	return last >= 0 && l.changes[last].reach > l.Table.stamp && l.changes[last+behind/2].reach <= stamp
}

// chainsOf lists, in key order, the newest change of each of a device's rows that may differ between the table and a stamp.
// It reports whether all their chains serve that stamp.
func (l *Ledger) chainsOf(device int, stamp topology.Stamp, list []*change) (_ []*change, complete bool) {
	for i := len(l.changes) - 1; i >= 0 && l.changes[i].reach > min(stamp, l.Table.stamp); i-- {
		c := &l.changes[i]
		if int(c.device) != device {
			continue
		}
		if at, found := slices.BinarySearchFunc(list, c, func(a, b *change) int { return bytes.Compare(a.key(), b.key()) }); !found {
			if c.readable > stamp {
				return nil, false
			}
			list = slices.Insert(list, at, c)
		}
	}
	return list, true
}

// add lists a change in a ledger that is not shared yet. Earlier copies share the list, and do not see past their own ends.
func (l *Ledger) add(c change) {
	// A row's next change ends its intent, and itself covers the stamps at which that may have taken effect.
	for i := len(l.changes) - 1; i >= 0 && l.changes[i].reach == forever; i-- {
		if open := &l.changes[i]; open.to == forever && open.device == c.device && bytes.Equal(open.key(), c.key()) {
			c.from, c.columns = min(c.from, open.from), scan.AllColumns
			l.changes = slices.Clone(l.changes)
			l.changes[i].to = open.from
			l.setReaches(i)
			break
		}
	}
	l.changes, l.changeBytes = append(l.changes, c), l.changeBytes+changeBytes+len(c.row)
	l.setReaches(len(l.changes) - 1)
}

func (l *Ledger) setReaches(first int) {
	for i := first; i < len(l.changes); i++ {
		if l.changes[i].reach = l.changes[i].to; i > 0 {
			l.changes[i].reach = max(l.changes[i].to, l.changes[i-1].reach)
		}
	}
}

func (l *Ledger) isFull() bool {
	return len(l.changes) > mostChanges || l.changeBytes > mostChangeBytes
}

// trim forgets the oldest changes, several at a time. It reports false if too many cannot be forgotten.
func (l *Ledger) trim(now topology.Stamp) bool {
	count := len(l.changes) / 2
	if !l.isFull() {
		if count < fewChanges {
			return true
		}
		if reach := l.changes[count-1].reach; reach >= now || now-reach < readerLag || l.floor == forever || l.Table != nil && reach > l.Table.stamp {
			return true
		}
	} else if l.floor == forever || l.changes[count-1].reach == forever {
		return false
	}
	l.floor, l.version = max(l.floor, l.changes[count-1].reach), versions.Add(1)
	for _, c := range l.changes[:count] {
		l.changeBytes -= changeBytes + len(c.row)
	}
	if l.changes = slices.Clone(l.changes[count:]); l.Table != nil && l.Table.stamp < l.floor {
		l.Table = nil
	}
	return true
}

// open gives a new ledger the changes that a builder has met, which come before its own. It reports false if they are too many.
func (l *Ledger) open(b *Builder) bool {
	later := l.changes
	l.floor, l.version, l.changes, l.changeBytes = b.floor, versions.Add(1), nil, 0
	for _, c := range slices.Concat(b.unsettled, later) {
		l.add(c)
	}
	return !l.isFull()
}

// bytes returns what the ledger takes beside its table.
func (l *Ledger) bytes() int {
	const overheadBytes = 512
	return overheadBytes + l.changeBytes + l.derived.bytes()
}
