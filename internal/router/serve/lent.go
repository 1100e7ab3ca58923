package serve

import (
	"math"
	"sync"
	"time"

	"shoal/internal/storage/command"
	"shoal/internal/values/topology"
)

// A table frees nothing until its roll-ups' states are stored, and each of those is a sensor. So full nodes lend them the memory that
// they keep for new replicas: one part in lentShare of what is left, and then nothing for lentPeriod. By then a loan has been measured and gossiped.
const lentShare, lentPeriod = 8, 15 * time.Second

// lentSensors counts those of the current period.
type lentSensors struct {
	mu sync.Mutex
	// last is when the newest was lent.
	last  time.Duration
	count int64
}

func (l *lentSensors) take(now time.Duration, room int64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now-l.last >= lentPeriod {
		l.count = 0
	}
	if l.count >= room/lentShare {
		return false
	}
	l.last = now
	l.count++
	return true
}

// lender is the data of a range, which also fits the new sensors that its voters lend memory to.
type lender struct {
	knower
	lend func() bool
}

func (l lender) Fits(o command.Offer) bool { return l.knower.Fits(o) || l.lend() }

func (srv *Server) lending(r *topology.Range, data knower) knower {
	room := int64(math.MaxInt64)
	for _, member := range r.Replicas {
		if lacks := srv.config.Room(member.Node); member.Role.Votes() && lacks.Memory {
			room = min(room, lacks.Sensors)
		}
	}
	return lender{data, func() bool { return srv.lent.take(srv.now(), room) }}
}
