package storage

import (
	"slices"

	"shoal/internal/catalog"
	"shoal/internal/keys"
	"shoal/internal/storage/command"
)

// intents finds the rows that each request has locked. The rows' chains are the truth,
// and this index is rebuilt from them. The zero value is empty.
type intents struct {
	requests map[command.RequestID][]rowID
}

func (x *intents) add(id command.RequestID, row rowID) {
	if x.requests == nil {
		x.requests = map[command.RequestID][]rowID{}
	}
	x.requests[id] = append(x.requests[id], row)
}

// take removes a request and returns its rows.
func (x *intents) take(id command.RequestID) []rowID {
	locked := x.requests[id]
	delete(x.requests, id)
	return locked
}

func (x *intents) inherit(from *intents, span keys.Span) {
	for id, locked := range from.requests {
		for _, row := range locked {
			if span.Contains(row.device) {
				x.add(id, row)
			}
		}
	}
}

func (x *intents) dropTable(table catalog.TableID) {
	for id, locked := range x.requests {
		if x.requests[id] = slices.DeleteFunc(locked, func(row rowID) bool { return row.table == table }); len(x.requests[id]) == 0 {
			delete(x.requests, id)
		}
	}
}
