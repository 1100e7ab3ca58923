package storage

import (
	"slices"

	"shoal/internal/catalog"
	"shoal/internal/keys"
	"shoal/internal/storage/command"
	"shoal/internal/topology"
)

// Intent says that a request has undecided changes in a range.
type Intent struct {
	Request command.Request
	// Stamp is that of the oldest change, and Span covers them all.
	Stamp topology.Stamp
	Span  keys.Span
}

// Intents lists the requests that have intents in the range, in no particular order.
// The caller must not change the list.
func (r *Range) Intents() []Intent { return r.published.Load().intents }

// intents finds the rows that each request has locked. The rows' chains are the truth,
// and this index is rebuilt from them. The zero value is empty.
type intents struct {
	requests map[command.RequestID]*lockedRows
}

type lockedRows struct {
	Intent
	rows []rowID
}

func (x *intents) add(request command.Request, stamp topology.Stamp, row rowID) {
	locked := x.requests[request.ID]
	if locked == nil {
		if x.requests == nil {
			x.requests = map[command.RequestID]*lockedRows{}
		}
		locked = &lockedRows{Intent: Intent{request, stamp, keys.Point(row.device)}}
		x.requests[request.ID] = locked
	}
	locked.rows, locked.Stamp = append(locked.rows, row), min(locked.Stamp, stamp)
	if locked.Span.Start = min(locked.Span.Start, row.device); row.device >= locked.Span.End {
		locked.Span.End = row.device.Next()
	}
}

// take removes a request and returns its rows.
func (x *intents) take(id command.RequestID) []rowID {
	locked := x.requests[id]
	if locked == nil {
		return nil
	}
	delete(x.requests, id)
	return locked.rows
}

func (x *intents) inherit(from *intents, span keys.Span) {
	for _, locked := range from.requests {
		for _, row := range locked.rows {
			if span.Contains(row.device) {
				x.add(locked.Request, locked.Stamp, row)
			}
		}
	}
}

func (x *intents) dropTable(table catalog.TableID) {
	for id, locked := range x.requests {
		if locked.rows = slices.DeleteFunc(locked.rows, func(row rowID) bool { return row.table == table }); len(locked.rows) == 0 {
			delete(x.requests, id)
		}
	}
}

func (x *intents) list() (all []Intent) {
	for _, locked := range x.requests {
		all = append(all, locked.Intent)
	}
	return all
}
