package storage

import (
	"bytes"
	"maps"
	"slices"

	"shoal/internal/storage/command"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// fence is a request's intent on every key of a table, also those that have no row. It covers the whole range, and
// both parts of a split. It lasts until the request is resolved, or can no longer commit.
type fence struct {
	table   catalog.TableID
	request command.Request
}

// fences is immutable.
type fences []fence

func (all fences) without(ended func(fence) bool) fences {
	if !slices.ContainsFunc(all, ended) {
		return all
	}
	return slices.DeleteFunc(slices.Clone(all), ended)
}

func (f fence) lapsedAt(stamp topology.Stamp) bool { return stamp > f.request.Deadline }

// givesWayTo reports whether a later seal does all that f does. Those of failed commits would otherwise pile up before the next writer.
func (f fence) givesWayTo(table catalog.TableID, later command.Request) bool {
	return f.table == table && f.request.ID.IsSeal() && later.ID.IsSeal() && f.request.Deadline < later.Deadline
}

func (all fences) append(dst []byte) []byte {
	dst = wire.AppendUint(dst, len(all))
	for _, f := range all {
		dst = f.request.Append(wire.AppendUint(dst, f.table))
	}
	return dst
}

// readFences allows for a range's record of format 3, which ends before them.
func readFences(in *wire.Reader) (all fences) {
	if in.Len() == 0 {
		return nil
	}
	for range in.Count() {
		all = append(all, fence{catalog.TableID(in.Uint()), command.ReadRequest(in)})
	}
	return all
}

// fencedOut returns the answer to a command that would write a table which another request has fenced.
func (c *changer) fencedOut(table catalog.TableID, own command.RequestID) (_ command.Result, fenced bool) {
	for _, f := range c.r.fences {
		if f.table == table && f.request.ID.Commit() != own.Commit() && !f.lapsedAt(c.stamp) {
			return command.Result{Status: command.Blocked, Blocker: f.request}, true
		}
	}
	return command.Result{}, false
}

// fence leaves its fence even if it is Blocked, so that the intents in its way can only become fewer.
func (c *changer) fence() command.Result {
	if !c.r.span.Covers(c.Span) {
		return status(command.OutOfSpan)
	}
	if c.stamp > c.Request.Deadline {
		return status(command.Expired)
	}
	c.r.fences = union(c.r.fences.without(func(f fence) bool { return f.lapsedAt(c.stamp) || f.givesWayTo(c.Table, c.Request) }), fence{c.Table, c.Request})
	byID := func(a, b command.RequestID) int { return bytes.Compare(a[:], b[:]) }
	for _, id := range slices.SortedFunc(maps.Keys(c.r.intents.requests), byID) {
		if id.Commit() == c.Request.ID.Commit() {
			continue
		}
		if row, found := c.r.intents.firstOf(id, c.Table); found {
			return command.Result{Status: command.Blocked, Blocker: c.get(row).Request}
		}
	}
	return status(command.Done)
}

// liftFences ends those of the command's commit, which is decided once any of its requests is.
func (c *changer) liftFences() {
	c.r.fences = c.r.fences.without(func(f fence) bool { return f.request.ID.Commit() == c.Request.ID.Commit() || f.lapsedAt(c.stamp) })
}
