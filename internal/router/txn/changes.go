package txn

import (
	"cmp"
	"context"
	"iter"
	"sort"

	"shoal/internal/contract/backend"
	"shoal/internal/router/gather"
	"shoal/internal/storage/command"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
)

const (
	// changeBytes is the size from which a command takes no more rows. Each row counts
	// rowBytes more than its own, so a command has at most about a thousand, and
	// applying it takes a few milliseconds.
	changeBytes = 128 << 10
	rowBytes    = 64
	// Replicas write the rows that a command replaces again, so a wave also ends at replacedBytes of those.
	replacedBytes = 4 << 20
)

// compareMutations orders rows by device, table and key.
func compareMutations(a, b backend.Mutation) int {
	return cmp.Or(cmp.Compare(a.Device, b.Device), cmp.Compare(a.Table, b.Table), cmp.Compare(a.RowKey, b.RowKey))
}

// mutationBytes returns what a mutation counts toward changeBytes.
func mutationBytes(m *backend.Mutation) int {
	var scratch [256]byte
	return rowBytes + len(m.Device) + len(m.RowKey) + len(types.AppendRow(types.AppendRow(scratch[:0], m.Old), m.New))
}

// waves cuts rows into runs of about one command's size. A write sends one at a time, so that
// what else a range has to apply never waits behind more than that.
func waves(rows []backend.Mutation) iter.Seq[[]backend.Mutation] {
	return func(yield func([]backend.Mutation) bool) {
		for start, size, replaced, i := 0, 0, 0, 0; i < len(rows); i++ {
			size, replaced = size+mutationBytes(&rows[i]), replaced+rows[i].StoredExcess
			if size < changeBytes && replaced < replacedBytes && i+1 < len(rows) {
				continue
			}
			if !yield(rows[start : i+1]) {
				return
			}
			start, size, replaced = i+1, 0, 0
		}
	}
}

// Changes is the commands that take one Change to the ranges of some rows.
type Changes struct {
	command.Change
	// Rows are sorted, and make one wave.
	Rows []backend.Mutation
	// whole puts all the rows in one command.
	whole bool
	// requestFor, if it is set, gives each command its Request.
	requestFor func(rows keys.Span) command.Request

	// conflicts are numbered by their position in rows.
	conflicts []backend.Conflict
	Blocked   []Blockage
	// ended means that the request was found decided or expired.
	ended bool
	// outdated means that a barrier has refused some of the rows.
	outdated bool
	decision command.Decision
}

func (c *Changes) heldUp() bool { return c.outdated || len(c.Blocked) > 0 }

// Blockage is another request's intent that stands in the way of some of the rows in span.
type Blockage struct {
	request command.Request
	span    keys.Span
	rows    []backend.Mutation
	// ahead, unless it is 0, is how many senior commits wait for the rows. There is then no request.
	ahead int
}

// BlockedBy returns the Blockage of a write that does not list its rows.
func BlockedBy(request command.Request, span keys.Span) Blockage {
	return Blockage{request: request, span: span}
}

// Span runs from the first of the rows to the last.
func (c *Changes) Span() keys.Span { return mutationSpan(c.Rows) }

func mutationSpan(sorted []backend.Mutation) keys.Span {
	return keys.Span{Start: sorted[0].Device, End: sorted[len(sorted)-1].Device.Next()}
}

func (c *Changes) position(key keys.Key) int { return position(c.Rows, key) }

func position(sorted []backend.Mutation, key keys.Key) int {
	return sort.Search(len(sorted), func(i int) bool { return sorted[i].Device >= key })
}

// First implements gather.Commands.
func (c *Changes) First(from keys.Key) keys.Key { return firstDevice(c.Rows, from) }

func firstDevice(sorted []backend.Mutation, from keys.Key) keys.Key {
	if i := position(sorted, from); i < len(sorted) {
		return sorted[i].Device
	}
	return keys.Max
}

// Encode implements gather.Commands.
func (c *Changes) Encode(dst []byte, within keys.Span) ([]byte, keys.Span, int) {
	rows := c.Rows[c.position(within.Start):c.position(within.End)]
	change := c.Change
	change.Mutations = rows
	if c.requestFor != nil {
		change.Request = c.requestFor(mutationSpan(rows))
	}
	return change.Encode(dst), mutationSpan(rows), len(rows)
}

// Applied implements gather.Commands.
func (c *Changes) Applied(covered keys.Span, result *command.Result, _ topology.Stamp) error {
	switch result.Status {
	case command.Conflicted:
		for _, conflict := range result.Conflicts {
			conflict.Mutation += c.position(covered.Start)
			c.conflicts = append(c.conflicts, conflict)
		}
	case command.Blocked:
		c.Blocked = append(c.Blocked, Blockage{request: result.Blocker, span: covered, rows: c.Rows[c.position(covered.Start):c.position(covered.End)]})
	case command.Queued:
		c.Blocked = append(c.Blocked, Blockage{span: covered, ahead: result.Ahead})
	case command.Decided, command.Expired:
		c.ended = true
	case command.Outdated:
		c.outdated = true
	case command.Done, command.OutOfSpan, command.Failed, command.Unfinished, command.Invalid:
	}
	c.decision = result.Decision
	return nil
}

// broadcast is the commands that take one Change without rows to every range of a span.
type broadcast struct {
	command.Change
	last command.Result
}

func (*broadcast) First(from keys.Key) keys.Key { return from }

func (b *broadcast) Encode(dst []byte, within keys.Span) ([]byte, keys.Span, int) {
	b.Span = within
	return b.Change.Encode(dst), within, 0
}

func (b *broadcast) Applied(_ keys.Span, result *command.Result, _ topology.Stamp) error {
	b.last = *result
	return nil
}

// DropTable deletes the data of a table that the catalog no longer has.
func (co *Coordinator) DropTable(ctx context.Context, table catalog.TableID) error {
	return co.broadcast(ctx, command.Change{Kind: command.DropTable, Table: table}, keys.Span{Start: keys.Min, End: keys.Max})
}

// ForgetExpired has the ranges of a span free a table's sensors whose readings are all older than
// a time, or its rejected readings that arrived before it. No snapshot's cutoff may be below that time.
func (co *Coordinator) ForgetExpired(ctx context.Context, table *catalog.Table, span keys.Span, before int64) error {
	change := command.Change{Kind: command.ForgetRejected, Table: table.ID, Before: before}
	if table.Kind == catalog.SeriesTable {
		change.Kind = command.ForgetSensors
	}
	return co.broadcast(ctx, change, span)
}

func (co *Coordinator) broadcast(ctx context.Context, change command.Change, span keys.Span) error {
	reading, err := co.asker.ReadClock(ctx)
	if err != nil {
		return err
	}
	j := gather.Write{Commands: &broadcast{Change: change}, Floor: reading.Stamp}
	return co.asker.Write(ctx, &j, span)
}
