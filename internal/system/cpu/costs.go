package cpu

import (
	"math/bits"
	"sync/atomic"
	"time"
)

// CostKey is a hash of what makes tasks cost about the same. It only orders and admits work. 0 is none.
type CostKey uint32

// With returns the key of the tasks that also have some text in common.
func (k CostKey) With(text string) CostKey {
	const fnvPrime = 16777619
	for i := range len(text) {
		k = (k ^ CostKey(text[i])) * fnvPrime
	}
	return k
}

// costTable remembers which tasks have proved costly, so that their like take no turn from cheap ones, and can be refused
// before they have cost anything. An entry has its key, and a byte for each of its last two runs: 0 if that was cheap,
// and one more for each doubling. Updates that race may be lost.
type costTable [1 << 13]atomic.Uint64

func (t *costTable) find(key CostKey) (slot *atomic.Uint64, last, before uint8) {
	slot = &t[int(key^key>>16)%len(t)]
	if entry := slot.Load(); CostKey(entry>>32) == key {
		return slot, uint8(entry), uint8(entry >> 8)
	}
	return slot, 0, 0
}

// Expected returns what work of a key will cost at least, or 0 if it may be cheap. One stall makes nothing costly.
func (s *Scheduler) Expected(key CostKey) time.Duration {
	if s == nil {
		return 0
	}
	if _, last, before := s.costs.find(key); min(last, before) > 0 {
		return CheapWork << (min(last, before) - 1)
	}
	return 0
}

// NoteCost records what work of a key has cost. Work that was cut short shows only that it costs at least so much.
func (s *Scheduler) NoteCost(key CostKey, work time.Duration, whole bool) {
	if s == nil || key == 0 || !whole && work < max(s.Expected(key), CheapWork) {
		return
	}
	if slot, last, _ := s.costs.find(key); last > 0 || work >= CheapWork {
		slot.Store(uint64(key)<<32 | uint64(last)<<8 | uint64(bits.Len64(uint64(work/CheapWork))))
	}
}

// Crowd is the tasks that costly work would share its turns with. Those of cheaper tiers pass it, and it passes costlier ones.
type Crowd struct {
	// Own counts the user's that wait, and All everyone's.
	Own, All int
	// Cores is how many they can have at once.
	Cores float64
}

// CrowdFor returns the Crowd for work that is not cheap.
func (s *Scheduler) CrowdFor(user string, work time.Duration) Crowd {
	if s == nil {
		return Crowd{Cores: 1}
	}
	crowd, from, to := Crowd{Cores: float64(s.cores)}, moderate, moderate
	if work >= CostlyWork {
		crowd.Cores, from, to = float64(s.longCores), costly, costliest
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.cap.lasted >= lastingCap && work >= CappedWork {
		crowd.Cores, from, to = min(crowd.Cores, s.cap.cores), moderate, costliest
	}
	for _, f := range s.flows {
		if f.tier >= from && f.tier <= to && !f.claims {
			if crowd.All += len(f.waiting); f.user == user {
				crowd.Own += len(f.waiting)
			}
		}
	}
	return crowd
}

// SpareCores returns how many more costly tasks could run at once.
func (s *Scheduler) SpareCores() int {
	if s == nil {
		return 1
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.longCores - (len(s.running) - s.short) - s.waiting
}

// SpareCores is that of t's scheduler, or 0 if it has none.
func (t *Task) SpareCores() int {
	if t == nil || t.scheduler == nil {
		return 0
	}
	return t.scheduler.SpareCores()
}

// Expect puts a paused task in the tier that it would reach with so much work. Only its own work makes it costliest.
func (t *Task) Expect(work time.Duration) {
	for t.expected = work; work >= tiers[t.tier].until && t.tier < costly; {
		t.tier++
	}
}

// Resemble gives a paused task its key, unless it has one, and returns what it is then expected to cost, if that is
// at least CappedWork. End records what it did.
func (t *Task) Resemble(key CostKey) (expected time.Duration) {
	if t != nil && t.key == 0 && !t.active {
		if t.key, expected = key, t.scheduler.Expected(key); expected < CappedWork {
			return 0
		}
		t.Expect(expected)
	}
	return expected
}

// AddScans counts work that others did for t toward what its like are expected to cost. Any goroutine may call it.
func (t *Task) AddScans(work time.Duration) {
	if t != nil {
		atomic.AddInt64(&t.scans, int64(work))
	}
}

// End is a task's last Pause. whole says that it did all its work.
func (t *Task) End(whole bool) {
	t.Pause()
	t.scheduler.NoteCost(t.key, t.worked+time.Duration(atomic.LoadInt64(&t.scans)), whole)
}
