package sql

import (
	"context"
	"slices"
	"sync"

	"shoal/internal/sql/parse"
	"shoal/internal/system/memory"
)

// What a plan keeps for each byte of its shape, for each of its parts and for each parameter, and
// what a scanned statement keeps for each literal.
const shapeBytes, partBytes, parameterBytes, literalBytes = 40, 200, 16, 32

func (s *statement) footprint(source *parse.Statement) int64 {
	return int64(shapeBytes*len(source.Shape) + s.literals.PinnedBytes() + partBytes*(s.size+len(s.columns)) + parameterBytes*len(s.parameters))
}

// keptPlans charges each user once for each plan that their prepared statements keep. Sessions
// share plans, which outlive their place in the cache.
type keptPlans struct {
	mu    sync.Mutex
	users map[string]*userPlans
}

type userPlans struct {
	keepers map[*statement]int
	held    memory.Reservation
}

// keepPlan makes plan, which may be nil, the one that p is charged for. Only taking a plan can fail.
func (s *Session) keepPlan(p *Prepared, plan *statement) error {
	k := &s.engine.plans
	k.mu.Lock()
	defer k.mu.Unlock()
	own := k.users[s.user]
	if own == nil {
		own = &userPlans{map[*statement]int{}, s.engine.config.Memory.Reserve(memory.Statements, s.user)}
		k.users[s.user] = own
	}
	if plan != nil {
		if own.keepers[plan] == 0 {
			if err := own.held.Resize(own.held.Bytes() + plan.bytes); err != nil {
				return err
			}
		}
		own.keepers[plan]++
	}
	if old := p.charged; old != nil {
		if own.keepers[old]--; own.keepers[old] == 0 {
			delete(own.keepers, old)
			_ = own.held.Resize(own.held.Bytes() - old.bytes) // Shrinking cannot fail.
		}
	}
	p.charged = plan
	return nil
}

// chargePrepared counts a statement that has just been described, until it has been released.
func (s *Session) chargePrepared(p *Prepared, source *parse.Statement) error {
	p.bytes = int64(preparedBytes*p.weight + literalBytes*cap(source.Literals) + parameterBytes*len(p.declared))
	if err := s.prepared.Resize(s.prepared.Bytes() + p.bytes); err != nil {
		return err
	}
	p.keepers = 1
	err := s.keepPlan(p, p.statement)
	if err != nil {
		s.Release(p)
	}
	return err
}

// Keep has a statement count toward the session's memory until Release, even if it is closed before.
func (*Session) Keep(p *Prepared) { p.keepers++ }

// Release undoes Keep.
func (s *Session) Release(p *Prepared) {
	if p.keepers--; p.keepers == 0 {
		_ = s.prepared.Resize(s.prepared.Bytes() - p.bytes) // Shrinking cannot fail.
		_ = s.keepPlan(p, nil)
	}
}

// Redescribed returns a copy of a call of shoal.changes whose columns are no longer as they were described, or else nil. A reader repeats
// that call for ever, and some drivers never prepare it anew. The copy is for a client that is about to be told its columns, and must be released.
func (s *Session) Redescribed(ctx context.Context, p *Prepared) *Prepared {
	if p.statement == nil || !p.statement.callsFeed || p.statement.fits(s.newestCatalog()) {
		return nil
	}
	task := s.begin(ctx, p.source.Text)
	defer s.end(task)
	fresh := &Prepared{source: p.source, weight: p.weight, declared: p.Parameters}
	x := s.newExecution(task, p.source, nil)
	if s.inMessage(x, func() error { return x.describe(fresh) }) != nil {
		return nil
	}
	if x.recycle(fresh); slices.Equal(fresh.Columns, p.Columns) || s.chargePrepared(fresh, p.source) != nil {
		return nil
	}
	return fresh
}
