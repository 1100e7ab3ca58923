package meta

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"shoal/internal/clock"
	"shoal/internal/contract/backend"
	"shoal/internal/network/transport"
	"shoal/internal/system/wait"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

const (
	// callTimeout is how long a caller waits for the meta range.
	callTimeout = 1800 * time.Millisecond
	// A silent replica is given this long before the next is asked as well, and each
	// further one twice as long as the last.
	readHedgeAfter  = 50 * time.Millisecond
	writeHedgeAfter = 250 * time.Millisecond
	// In a large cluster a replica is more often slow because everyone is asking at once.
	hedgePerNode = 200 * time.Microsecond
	// never outlasts any call, whose limit leaves this process's pauses out.
	never = 24 * time.Hour
)

var (
	errUnavailable = sqlstate.Errorf(sqlstate.Unavailable, "the meta range, which holds the catalog and the directory, has no majority")
	errSlow        = sqlstate.Errorf(sqlstate.Overloaded, "the meta range is answering too slowly; try again")
	errUnknown     = sqlstate.Errorf(sqlstate.OutcomeUnknown, "the meta range did not answer, so the change may or may not take effect")
)

// attempt is one replica's response.
type attempt struct {
	node  topology.NodeID
	reply reply
	err   error
}

// ask puts a request to the meta range's replicas, the likeliest first, until one
// serves it. A command may reach several, since its id makes it take effect once.
func (c *Client) ask(ctx context.Context, r request) (reply, error) {
	return c.askWithin(ctx, callTimeout, r)
}

func (c *Client) askWithin(ctx context.Context, limit time.Duration, r request) (reply, error) {
	ctx, cancel := wait.WithTimeout(ctx, limit)
	defer cancel()
	began := time.Now()
	hedgeAfter, first := readHedgeAfter, &c.reader
	if r.Command != nil {
		hedgeAfter, first = writeHedgeAfter, &c.leader
	}
	hedgeAfter += time.Duration(len(c.View().Nodes)) * hedgePerNode
	if c.asksOneAtATime(ctx) {
		// The likeliest may be the one that is still silent.
		hedgeAfter, first = never, new(atomic.Uint32)
	}
	attempts := make(chan attempt)
	var turn, silent []topology.NodeID // asked in this turn; asked and not heard from
	inDoubt, heard, turns := false, false, 0
	for hasAsked := false; ; hasAsked = true {
		// A node that has stood still would otherwise hand a new leader what its client has given up.
		if r.Command != nil && hasAsked && backend.IsGivenUp(ctx) {
			return reply{}, errUnknown
		}
		pause := hedgeAfter << len(silent)
		if node := c.nextReplica(topology.NodeID(first.Load()), turn, silent); node != 0 {
			turn, silent = append(turn, node), append(silent, node)
			go c.attempt(ctx, node, r, attempts)
		} else {
			turn, pause = nil, pauseAfter(turns, len(c.View().Nodes))
			turns++
		}
		select {
		case a := <-attempts:
			silent = slices.DeleteFunc(silent, func(node topology.NodeID) bool { return node == a.node })
			if a.err == nil && !a.reply.Declined {
				return a.reply, nil
			}
			inDoubt, heard = inDoubt || a.err != nil && !errors.Is(a.err, transport.ErrNotSent), heard || a.err == nil
		case <-time.After(pause):
		case <-ctx.Done():
			if !heard && time.Since(began) >= callTimeout {
				c.unheard.Store(true)
			}
			if r.Command != nil && (inDoubt || len(silent) > 0) {
				return reply{}, errUnknown
			}
			return reply{}, c.unanswered(ctx, began)
		}
	}
}

// unanswered returns the error for a wait that ctx has ended. The meta range is said to have no
// majority only if none of its replicas has long claimed to be part of one.
func (c *Client) unanswered(ctx context.Context, began time.Time) error {
	switch present := c.presentAt.Load(); {
	case !errors.Is(ctx.Err(), context.DeadlineExceeded):
		return context.Cause(ctx)
	case time.Since(began) < clock.MissingAfter, present != nil && time.Since(*present) < clock.MissingAfter/2:
		return errSlow
	}
	return errUnavailable
}

// nextReplica returns 0 if every replica is in one of the lists.
func (c *Client) nextReplica(first topology.NodeID, turn, silent []topology.NodeID) topology.NodeID {
	var others []topology.NodeID
	for _, member := range c.View().Meta.Replicas {
		others = append(others, member.Node)
	}
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	// This node comes last in case it has a replica that its View does not show yet.
	for _, node := range slices.Concat([]topology.NodeID{first}, others, []topology.NodeID{c.transport.Self()}) {
		if node != 0 && !slices.Contains(turn, node) && !slices.Contains(silent, node) {
			return node
		}
	}
	return 0
}

func (c *Client) attempt(ctx context.Context, node topology.NodeID, r request, attempts chan<- attempt) {
	kind := kindAsk
	if r.Events {
		kind |= transport.Bulk
	}
	answer, err := c.call(ctx, node, kind, r)
	if err == nil {
		c.leader.Store(uint32(answer.Leader))
		c.unheard.Store(false)
	}
	if err == nil && !answer.Absent {
		c.presentAt.Store(new(time.Now()))
	}
	// A replica that has no leader may be cut off, and falling behind.
	if err == nil && answer.Leader != 0 {
		c.reader.Store(uint32(node))
	} else {
		c.reader.CompareAndSwap(uint32(node), 0)
	}
	select {
	case attempts <- attempt{node, answer, err}:
	case <-ctx.Done():
	}
}

// call makes one request, and takes in what the reply has for the View.
func (c *Client) call(ctx context.Context, node topology.NodeID, kind transport.Kind, r request) (reply, error) {
	r.Revision = c.View().Revision
	answer, err := transport.CallValue[reply](ctx, c.transport, node, kind, r)
	if err != nil {
		return reply{}, err
	}
	return answer, c.absorb(answer.View)
}

// run commits a command. The View then shows its effect.
func (c *Client) run(ctx context.Context, change command) (outcome, error) {
	return c.runWithin(ctx, callTimeout, change)
}

func (c *Client) runWithin(ctx context.Context, limit time.Duration, change command) (outcome, error) {
	if change.ID == 0 {
		change.ID = rand.Uint64()
	}
	answer, err := c.askWithin(ctx, limit, request{Command: encodeCommand(change)})
	if err != nil {
		return outcome{}, err
	}
	result, err := wire.Decode[outcome](answer.Outcome)
	if err == nil && result.Refusal != nil {
		return result, result.Refusal
	}
	return result, err
}
