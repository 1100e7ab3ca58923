// Package queues lets the commits that contend for a row take it oldest first.
//
// A range's leader keeps the queues in memory, and uses them only to turn commands away before they are
// logged. So no outcome depends on them, and a new leader starts with none. Any goroutine may use Queues.
package queues

import (
	"sync"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/storage/command"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
)

const (
	// Once the places have maxRows in all, which take some 30 MB, none grows past fewRows.
	maxRows, fewRows = 1 << 16, 64
	// Lease is how long a place outlasts its holder's last command.
	Lease = 500 * time.Millisecond
)

type row struct {
	table  catalog.TableID
	device keys.Key
	key    string
}

func rowOf(m *backend.Mutation) row { return row{m.Table, m.Device, m.RowKey} }

// place is one contender's, in the queues of all its rows.
type place struct {
	request command.Request
	rows    []row
	lapses  time.Duration
}

// Queues is the queues of the ranges that a node leads. The zero value has none.
type Queues struct {
	mutex  sync.Mutex
	places map[command.Contender]*place
	byRow  map[row]map[*place]struct{}
	// rows is the sum of the places' rows.
	rows int
	// swept is when the lapsed places were last removed.
	swept time.Duration
}

// Empty reports whether no row has a queue, so that only a command which joins one needs to be shown.
func (q *Queues) Empty(now time.Duration) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.sweep(now)
	return len(q.places) == 0
}

// Ahead returns the most seniors that wait for one of the rows of a Commit or Prepare.
func (q *Queues) Ahead(change *command.Change, now time.Duration) (most int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for i := range change.Mutations {
		ahead := 0
		for other := range q.byRow[rowOf(&change.Mutations[i])] {
			if now < other.lapses && other.request.ID.Contender() != change.Request.ID.Contender() && other.request.Rank(change.Request) < 0 {
				ahead++
			}
		}
		most = max(most, ahead)
	}
	return most
}

// Join takes or renews a place for the rows of a Commit or Prepare.
func (q *Queues) Join(change *command.Change, now time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.sweep(now)
	if q.places == nil {
		q.places, q.byRow = map[command.Contender]*place{}, map[row]map[*place]struct{}{}
	}
	own := q.places[change.Request.ID.Contender()]
	if own == nil {
		own = &place{}
		q.places[change.Request.ID.Contender()] = own
	}
	own.request, own.lapses = change.Request, now+Lease
	for i := range change.Mutations {
		if q.rows >= maxRows && len(own.rows) >= fewRows {
			return
		}
		id := rowOf(&change.Mutations[i])
		if q.byRow[id] == nil {
			q.byRow[id] = map[*place]struct{}{}
		}
		if _, joined := q.byRow[id][own]; !joined {
			q.byRow[id][own], own.rows = struct{}{}, append(own.rows, id)
			q.rows++
		}
	}
}

// Leave gives up a contender's place, if it has one.
func (q *Queues) Leave(contender command.Contender) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if own := q.places[contender]; own != nil {
		q.remove(own)
	}
}

func (q *Queues) remove(p *place) {
	delete(q.places, p.request.ID.Contender())
	q.rows -= len(p.rows)
	for _, id := range p.rows {
		if delete(q.byRow[id], p); len(q.byRow[id]) == 0 {
			delete(q.byRow, id)
		}
	}
}

func (q *Queues) sweep(now time.Duration) {
	if now-q.swept < Lease {
		return
	}
	q.swept = now
	for _, p := range q.places {
		if now >= p.lapses {
			q.remove(p)
		}
	}
}
