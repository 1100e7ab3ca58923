package txn

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"shoal/internal/clock"
	"shoal/internal/contract/backend"
	"shoal/internal/router/deadline"
	"shoal/internal/router/gather"
	"shoal/internal/router/queues"
	"shoal/internal/storage/command"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

const (
	// queueAfter is how long after its first attempt a commit that has met a rival keeps a place in its rows' queues.
	// Until then it races for them, which gets more commits through a busy row.
	queueAfter = 100 * time.Millisecond
	// largeRaces is how often a large commit loses that race first. Its places hold up many rows, and for long.
	largeRaces = 3
	// maxSeniority is the most of a commit's lifetime that its request's age uses up.
	maxSeniority = 4 * time.Second
)

// takeTicket gives the commit its rank. The lifetime runs from the request's arrival, and a commit that is worked
// out again after a conflict has the very same rank, and so the places of the one before.
func (c *commit) takeTicket(ctx context.Context) {
	seniority := min(deadline.Of(ctx).Age(), maxSeniority)
	if len(c.rows) == 1 && c.rows[0].Table == catalog.SequenceTable && !c.slow() {
		// A node's requests wait behind its change of a counter, so old ones on other nodes must not keep passing it.
		seniority = 0
	}
	ends := c.floor + command.RequestLifetime - clock.Ticks(seniority)
	found, _ := c.tickets.LoadAndDelete(slices.Min(c.tables))
	if kept, ok := found.(backend.Ticket); ok && kept.Deadline+clock.Ticks(maxSeniority) > ends {
		c.ticket = kept
	} else {
		c.ticket = backend.Ticket{Number: c.coordinator.scheduler.Random(), Deadline: ends, Taken: deadline.Of(ctx).Age()}
	}
	c.request = command.Request{Anchor: c.rows[0].Device, Deadline: c.withinSendersDeadline(c.ticket.Deadline)}
}

// withinSendersDeadline bounds a request's deadline. Ranges compare that with the commit's own stamp, so no pause gets rows past it.
func (c *commit) withinSendersDeadline(ends topology.Stamp) topology.Stamp {
	return min(ends, cmp.Or(topology.Stamp(c.by.Deadline), ends))
}

// newID returns the id of another attempt.
func (c *commit) newID() command.RequestID {
	var id command.CommitID
	binary.LittleEndian.PutUint64(id[4:], c.coordinator.scheduler.Random())
	binary.LittleEndian.PutUint32(id[:4], uint32(c.ticket.Number))
	return id.Part(0)
}

// keepsPlace reports whether the next command is to take a place in its rows' queues.
func (c *commit) keepsPlace(ctx context.Context) bool {
	request := backend.TimesheetOf(ctx)
	if !c.large && request.Contended.Load() && request.Age()-c.ticket.Taken >= queueAfter || c.large && c.ticket.Conflicts >= largeRaces {
		c.ticket.Queued = true
	}
	return c.ticket.Queued
}

// keepOrLeave follows the commit's last attempt. Only a conflict, which the caller may answer with another commit, keeps its places.
func (c *commit) keepOrLeave(err error) {
	if conflict, lost := errors.AsType[*backend.ConflictError](err); lost {
		c.ticket.Conflicts++
		c.tickets.Store(slices.Min(c.tables), c.ticket)
		conflict.GiveUp = func() {
			c.tickets.Delete(slices.Min(c.tables))
			c.leave()
		}
	} else if err != nil {
		c.leave()
	}
}

// leave gives up the commit's places in the background. They would otherwise lapse.
func (c *commit) leave() {
	if !c.ticket.Queued {
		return
	}
	co, work := c.coordinator, leaving{c.newID(), c.rows}
	co.inBackground(tidying{work.id, true}, func(ctx context.Context) error {
		ctx, cancel := co.scheduler.WithTimeout(ctx, queues.Lease)
		defer cancel()
		j := gather.Write{Commands: work, Urgent: true, Interim: true}
		_ = co.asker.Write(ctx, &j, mutationSpan(work.rows))
		return nil
	})
}

// leaving is the commands that release, in each range of some rows, an attempt that was never made.
type leaving struct {
	id   command.RequestID
	rows []backend.Mutation
}

func (l leaving) First(from keys.Key) keys.Key { return firstDevice(l.rows, from) }

func (l leaving) Encode(dst []byte, within keys.Span) ([]byte, keys.Span, int) {
	change := command.Change{Kind: command.Release, Request: command.Request{ID: l.id, Anchor: within.Start}}
	return change.Encode(dst), within, 0
}

func (leaving) Applied(keys.Span, *command.Result, topology.Stamp) error { return nil }
