// Package memory divides one budget among everything that a node keeps in memory.
//
// There are three kinds of holder. Work, such as a query or a post, reserves what it needs and may
// be refused. Caches get what is left over, and shrink when they are told to. Data is all the rest,
// chiefly sensors and logs: it is measured, not reserved, and what would add to it asks first.
//
// Invariants:
//   - Data, work and caches together aim for a part of the limit. The rest is the collector's room.
//   - Work always has a share, however much data there is, so known sensors and small queries go on.
//   - A user's large reservations leave room for other users, and for anyone's small ones.
//   - Nothing that applies a log entry or recovers a range consults the budget.
//
// Any goroutine may call a Budget. A nil Budget has no limit. A Reservation belongs to one
// goroutine, or to its owner's lock.
package memory

import (
	"sync"
	"sync/atomic"

	"github.com/dustin/go-humanize"
	"github.com/jackc/pgerrcode"

	"shoal/internal/values/sqlstate"
)

// These are shares of the limit, in percent.
const (
	// livePercent is for data, work and caches together.
	livePercent = 70
	// Past crowdedPercent of data a node should give ranges away, and past fullPercent it takes no
	// new sensors. Those that it has still grow, until they hold their recent readings.
	crowdedPercent, fullPercent = 40, 50
	// minWorkPercent is kept for work, and minCachePercent for caches.
	minWorkPercent, minCachePercent = 15, 2
)

// Cache is memory that can be given up at any time. Its methods are called from any goroutine.
type Cache interface {
	// Bytes returns what the cache holds.
	Bytes() int64
	// SetLimit evicts down to a size, and keeps the cache within it.
	SetLimit(bytes int64)
}

type sizedCache struct {
	Cache
	most int64
}

// Budget is a node's memory.
type Budget struct {
	// pressure holds a Pressure.
	pressure atomic.Int32
	// grown wakes Run once work has taken enough to matter to the caches.
	grown chan struct{}

	mu    sync.Mutex
	limit int64
	// data is as of the last collection, and cached as of the last sample.
	data, cached int64
	// reserved is the sum of byUse, and of byUser. peak is its highest since the last sample, and
	// sampled its value then.
	reserved, peak, sampled int64
	byUse                   [useCount]int64
	byUser                  map[string]int64
	caches                  []sizedCache
	// refusals counts all, and shortages those that other work caused.
	refusals, shortages int64
}

// New returns a budget of that many bytes. Only Run makes it notice data and resize caches.
func New(limit int64) *Budget {
	return &Budget{limit: limit, byUser: map[string]int64{}, grown: make(chan struct{}, 1)}
}

// AddCache has the budget size a cache from now on, to at most the given bytes. When they cannot
// all have their most, caches shrink in proportion, and one that is nearly empty lends the others most of its part.
func (b *Budget) AddCache(cache Cache, mostBytes int64) {
	if b == nil {
		cache.SetLimit(mostBytes)
		return
	}
	b.mu.Lock()
	b.caches = append(b.caches, sizedCache{cache, mostBytes})
	b.mu.Unlock()
	b.resizeCaches()
}

func (b *Budget) resizeCaches() {
	b.mu.Lock()
	caches := b.caches
	room := max(b.shareLocked(livePercent)-b.data-b.reserved, b.shareLocked(minCachePercent))
	b.mu.Unlock()
	weights, total, wanted := make([]float64, len(caches)), 0.0, int64(0)
	for i, c := range caches {
		weights[i] = float64(min(c.most, c.most/4+2*c.Bytes()))
		total, wanted = total+weights[i], wanted+c.most
	}
	for i, c := range caches {
		if wanted <= room {
			c.SetLimit(c.most)
		} else {
			c.SetLimit(min(c.most, int64(float64(room)*weights[i]/total)))
		}
	}
}

// Share returns a percentage of the limit, or most if that is less. It sizes what cannot be
// reserved bit by bit, such as a queue that holds its senders back.
func (b *Budget) Share(percent, most int64) int64 {
	if b == nil {
		return most
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return min(b.shareLocked(percent), most)
}

func (b *Budget) shareLocked(percent int64) int64 { return b.limit / 100 * percent }

// workLimitLocked returns what all reservations may hold together.
func (b *Budget) workLimitLocked() int64 {
	return max(b.shareLocked(livePercent)-b.data, b.shareLocked(minWorkPercent))
}

// Pressure says how much of a budget its data takes.
type Pressure uint8

// The degrees of pressure, in order.
const (
	Roomy Pressure = iota
	// Crowded means that the node should take no more ranges or copies, and give some away.
	Crowded
	// Full means that it takes no new sensors either.
	Full
)

// Pressure takes no lock.
func (b *Budget) Pressure() Pressure {
	if b == nil {
		return Roomy
	}
	return Pressure(b.pressure.Load())
}

// Usage is a budget's state, in bytes.
type Usage struct {
	Limit, Data, Caches int64
	Work                [useCount]int64
	// Refusals counts the reservations that were refused.
	Refusals int64
}

// Usage returns the state of the budget.
func (b *Budget) Usage() Usage {
	b.mu.Lock()
	defer b.mu.Unlock()
	return Usage{Limit: b.limit, Data: b.data, Caches: b.cached, Work: b.byUse, Refusals: b.refusals}
}

// Shortage returns how often work has been refused because of other work, and the user who holds the most.
func (b *Budget) Shortage() (count int64, largest string) {
	if b == nil {
		return 0, ""
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	var most int64
	for user, held := range b.byUser {
		if held > most {
			largest, most = user, held
		}
	}
	return b.shortages, largest
}

// Fill returns how near the node's data has brought it to Full, which is at 1.
func (u Usage) Fill() float64 { return float64(u.Data) / float64(max(1, u.Limit/100*fullPercent)) }

// ErrFull is the refusal of new sensors by a node whose Pressure is Full.
func ErrFull(node uint64) *sqlstate.Error {
	err := sqlstate.Errorf(pgerrcode.OutOfMemory, "node %d has no memory for new sensors, new devices or large changes of rows", node)
	err.Hint = "Check that device and sensor names do not change with each reading, or commit less at a time. Otherwise add nodes, or raise --memory."
	return err
}

// ErrFullForBackfill is ErrFull for a backfill.
func ErrFullForBackfill() *sqlstate.Error {
	err := sqlstate.Errorf(pgerrcode.OutOfMemory, "a node has no memory for the new sensors or layers that this backfill needs")
	err.Hint = "Load history oldest first: each load that goes back before the earlier ones takes more memory. Otherwise add nodes, or raise --memory."
	return err
}

func format(bytes int64) string { return humanize.IBytes(uint64(max(bytes, 0))) }
