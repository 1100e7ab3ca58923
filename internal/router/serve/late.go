package serve

import (
	"maps"
	"sync"
	"time"

	"shoal/internal/replication/replica"
	"shoal/internal/storage"
	"shoal/internal/storage/command"
	"shoal/internal/values/topology"
)

// A range applies its commands on one core, and its readers wait for those before their stamp. Late readings cost many times as
// much as others, and a replay brings them to a few ranges from every node at once. So a range's leader spaces them out.

// Late readings get a part in lateShare of a range's time, and wait for that up to latePatience.
const lateShare, latePatience = 3, time.Second

// latePace holds when each range may take more of them.
type latePace struct {
	mutex sync.Mutex
	next  map[topology.RangeID]time.Duration
}

// reserve returns how long a command must wait, which takes some time to apply.
func (p *latePace) reserve(id topology.RangeID, now, cost time.Duration) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.next == nil {
		p.next = map[topology.RangeID]time.Duration{}
	}
	maps.DeleteFunc(p.next, func(_ topology.RangeID, next time.Duration) bool { return next <= now })
	delay := min(max(p.next[id]-now, 0), latePatience)
	p.next[id] = now + delay + lateShare*cost
	return delay
}

func (srv *Server) lateDelay(local *replica.Local, encoded []byte) time.Duration {
	var envelope command.Envelope
	data, stored := local.Data.(*storage.Range)
	if kind, _ := command.KindOf(encoded); kind != command.Write || !stored || local.Leader() != srv.config.Node || envelope.Reset(encoded) != nil || len(envelope.Late) == 0 {
		return 0
	}
	return srv.late.reserve(local.Range.ID, srv.now(), data.LateCost(len(encoded)))
}
