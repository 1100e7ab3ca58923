package router

import (
	"cmp"
	"context"
	"sort"

	"shoal/internal/catalog"
	"shoal/internal/cluster"
	"shoal/internal/keys"
	"shoal/internal/storage/command"
	"shoal/internal/topology"
	"shoal/internal/types"
)

const (
	// changeBytes is the size from which a command takes no more rows. Each row counts
	// rowBytes more than its own, so a command has at most about a thousand, and
	// applying it takes a few milliseconds.
	changeBytes = 128 << 10
	rowBytes    = 64
)

func compareMutations(a, b cluster.Mutation) int {
	return cmp.Or(cmp.Compare(a.Device, b.Device), cmp.Compare(a.Table, b.Table), cmp.Compare(a.RowKey, b.RowKey))
}

// mutationBytes returns what a mutation counts toward changeBytes.
func mutationBytes(m *cluster.Mutation) int {
	var scratch [256]byte
	return rowBytes + len(m.Device) + len(m.RowKey) + len(types.AppendRow(types.AppendRow(scratch[:0], m.Old), m.New))
}

// mutationWaves cuts sorted rows into runs in which no device has much more than
// one command holds.
func mutationWaves(sorted []cluster.Mutation) (waves [][]cluster.Mutation) {
	start, size := 0, 0
	for i := range sorted {
		if i > 0 && sorted[i].Device != sorted[i-1].Device {
			size = 0
		}
		if size >= changeBytes {
			waves, start, size = append(waves, sorted[start:i]), i, 0
		}
		size += mutationBytes(&sorted[i])
	}
	if start < len(sorted) {
		waves = append(waves, sorted[start:])
	}
	return waves
}

// changes is the commands that take one Change to the ranges of some rows.
type changes struct {
	command.Change
	// rows are sorted, and make one wave.
	rows []cluster.Mutation
	// whole puts all the rows in one command.
	whole bool

	// conflicts are numbered by their position in rows.
	conflicts []cluster.Conflict
	blocked   []blockage
	// ended means that the request was found decided or expired.
	ended    bool
	decision command.Decision
}

// blockage is another request's intent that stands in the way somewhere in span.
type blockage struct {
	request command.Request
	span    keys.Span
}

func (c *changes) span() keys.Span { return mutationSpan(c.rows) }

func mutationSpan(sorted []cluster.Mutation) keys.Span {
	return keys.Span{Start: sorted[0].Device, End: sorted[len(sorted)-1].Device.Next()}
}

func (c *changes) position(key keys.Key) int {
	return sort.Search(len(c.rows), func(i int) bool { return c.rows[i].Device >= key })
}

func (c *changes) first(from keys.Key) keys.Key {
	if i := c.position(from); i < len(c.rows) {
		return c.rows[i].Device
	}
	return keys.Max
}

func (c *changes) encode(dst []byte, within keys.Span) ([]byte, keys.Span, int) {
	rows := c.rows[c.position(within.Start):c.position(within.End)]
	change := c.Change
	if change.Kind == command.Resolve {
		change.Span = mutationSpan(rows)
		return change.Encode(dst), change.Span, 0
	}
	for i, size := 0, 0; i < len(rows) && !c.whole; i++ {
		if size >= changeBytes && rows[i].Device != rows[i-1].Device {
			rows = rows[:i]
			break
		}
		size += mutationBytes(&rows[i])
	}
	change.Mutations = rows
	return change.Encode(dst), mutationSpan(rows), len(rows)
}

func (c *changes) applied(covered keys.Span, result *command.Result, _ topology.Stamp) error {
	switch result.Status {
	case command.Conflicted:
		for _, conflict := range result.Conflicts {
			conflict.Mutation += c.position(covered.Start)
			c.conflicts = append(c.conflicts, conflict)
		}
	case command.Blocked:
		c.blocked = append(c.blocked, blockage{result.Blocker, covered})
	case command.Decided, command.Expired:
		c.ended = true
	case command.Done, command.OutOfSpan, command.Failed:
	}
	c.decision = result.Decision
	return nil
}

// broadcast is the commands that take one Change without rows to every range of a span.
type broadcast struct {
	command.Change
	last command.Result
}

func (*broadcast) first(from keys.Key) keys.Key { return from }

func (b *broadcast) encode(dst []byte, within keys.Span) ([]byte, keys.Span, int) {
	b.Span = within
	return b.Encode(dst), within, 0
}

func (b *broadcast) applied(_ keys.Span, result *command.Result, _ topology.Stamp) error {
	b.last = *result
	return nil
}

// DropTable deletes the data of a table that the catalog no longer has.
func (r *Router) DropTable(ctx context.Context, table catalog.TableID) error {
	return r.broadcast(ctx, command.Change{Kind: command.DropTable, Table: table}, keys.Span{Start: keys.Min, End: keys.Max})
}

// ForgetSensors has the ranges of a span free the sensors whose readings are all older than
// a time, which no snapshot's cutoff may be below.
func (r *Router) ForgetSensors(ctx context.Context, span keys.Span, before int64) error {
	return r.broadcast(ctx, command.Change{Kind: command.ForgetSensors, Before: before}, span)
}

func (r *Router) broadcast(ctx context.Context, change command.Change, span keys.Span) error {
	reading, err := r.config.Clock.Read(ctx)
	if err != nil {
		return err
	}
	j := writeJob{commands: &broadcast{Change: change}, floor: reading.Stamp}
	return j.write(ctx, r, span)
}
