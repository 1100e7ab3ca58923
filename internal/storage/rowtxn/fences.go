package rowtxn

import (
	"encoding/binary"
	"math"
	"slices"

	"shoal/internal/storage/command"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// Only release 0.3.0 laid fences. A replica that applies its log must still answer as the others did. What is left
// after that belongs to commits that have died, and any writer that meets it ends them.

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

func (all fences) with(more ...fence) fences {
	return slices.Concat(all, slices.DeleteFunc(slices.Clone(more), func(f fence) bool { return slices.Contains(all, f) }))
}

func (f fence) lapsedAt(stamp topology.Stamp) bool { return stamp > f.request.Deadline }

// isSeal reports whether a fence is one that the next of its kind replaces.
func isSeal(id command.RequestID) bool { return binary.BigEndian.Uint32(id[12:]) == math.MaxInt32 }

func (f fence) givesWayTo(table catalog.TableID, later command.Request) bool {
	return f.table == table && isSeal(f.request.ID) && isSeal(later.ID) && f.request.Deadline < later.Deadline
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
func (r Range) fencedOut(table catalog.TableID, own command.RequestID) (_ command.Result, fenced bool) {
	for _, f := range r.Gate.fences {
		if f.table == table && f.request.ID.Commit() != own.Commit() && !f.lapsedAt(r.Stamp) {
			return command.Result{Status: command.Blocked, Blocker: f.request}, true
		}
	}
	return command.Result{}, false
}

// fence always answers Done, as nobody awaits its result any more.
func (c *changer) fence() command.Result {
	if !c.Range.Span.Covers(c.Change.Span) {
		return status(command.OutOfSpan)
	}
	if c.Stamp > c.Request.Deadline {
		return status(command.Expired)
	}
	c.Gate.fences = c.Gate.fences.without(func(f fence) bool { return f.lapsedAt(c.Stamp) || f.givesWayTo(c.Table, c.Request) }).with(fence{c.Table, c.Request})
	return status(command.Done)
}

// liftFences ends those of the command's commit, which is decided once any of its requests is.
func (c *changer) liftFences() {
	c.Gate.fences = c.Gate.fences.without(func(f fence) bool { return f.request.ID.Commit() == c.Request.ID.Commit() || f.lapsedAt(c.Stamp) })
}
