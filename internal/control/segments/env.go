package segments

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/network/transport"
	"shoal/internal/replication/replica"
	"shoal/internal/storage"
	"shoal/internal/storage/command"
	"shoal/internal/storage/keyspace"
	"shoal/internal/system/cpu"
	"shoal/internal/system/wait"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// env is what every part of a Service knows: its node, the node's replicas, and the cluster's members.
type env struct {
	config Config
	// replicas is set once, before serving. Only reads can come earlier.
	replicas Replicas
	// serving says that Serve has been called, and stopped that Shed has.
	serving, stopped atomic.Bool
	// listed has the members in order of id, or is nil until they are asked for in a step.
	listed atomic.Pointer[[]Member]

	mu sync.Mutex
	// through is a stamp that no snapshot in use is below.
	through topology.Stamp
}

// signal wakes whoever waits on a channel with room for one.
func signal(to chan struct{}) {
	select {
	case to <- struct{}{}:
	default:
	}
}

// followSnapshots keeps through up to date.
func (en *env) followSnapshots(ctx context.Context) {
	for ctx.Err() == nil {
		stamp, err := en.replicas.Stamp(ctx)
		for since := time.Now(); time.Since(since) < cmp.Or(en.config.Tuning.KeepRetired, en.replicas.Kept()) && wait.Tick(ctx, en.config.Tuning.Step); {
		}
		if err == nil && ctx.Err() == nil {
			en.mu.Lock()
			en.through = stamp
			en.mu.Unlock()
		}
	}
}

func (en *env) unusedThrough() topology.Stamp {
	en.mu.Lock()
	defer en.mu.Unlock()
	return en.through
}

// led is a range of data that the node leads.
type led struct {
	*topology.Range
	data *storage.Range
}

func (en *env) ledRanges(ctx context.Context) (all []led) {
	if en.replicas.Host == nil {
		return nil
	}
	status, _ := en.replicas.Host.Status(ctx) // A host that has stopped leads nothing.
	for _, r := range status.Ranges {
		if data, ok := r.Data.(*storage.Range); ok && r.Leader == en.config.Node {
			all = append(all, led{r.Range, data})
		}
	}
	return all
}

// callTimeout bounds a call that moves no file, and quickCall one that is answered from memory.
const callTimeout, quickCall = 10 * time.Second, 2 * time.Second

var errNoEffect = errors.New("the range has changed meanwhile")

// propose returns nil once the node's own replica has applied a command, with a stamp above floor.
func (en *env) propose(ctx context.Context, id topology.RangeID, floor topology.Stamp, c *command.Sealing) error {
	return en.proposeEncoded(ctx, id, floor, c.Span, c.Encode(nil))
}

func (en *env) proposeEncoded(ctx context.Context, id topology.RangeID, floor topology.Stamp, span keys.Span, c []byte) error {
	return en.write(ctx, replica.Proposal{Range: id, Floor: floor, Command: c, Span: span})
}

func (en *env) write(ctx context.Context, p replica.Proposal) error {
	_, err := en.writeStamped(ctx, p)
	return err
}

func (en *env) writeStamped(ctx context.Context, p replica.Proposal) (topology.Stamp, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	stamp, encoded, err := en.replicas.Host.Write(ctx, p)
	if err != nil {
		return 0, err
	}
	result, err := command.DecodeResult(encoded)
	if err == nil && result.Status != command.Done {
		err = errNoEffect
	}
	return stamp, err
}

// Now implements serve.Sealer.
func (en *env) Now() int64 { return en.config.Meta.Now() }

func (en *env) note(ctx context.Context, what string, id topology.RangeID, err error) {
	if err != nil && ctx.Err() == nil && !errors.Is(err, errNoEffect) && !errors.Is(err, storage.ErrRetired) {
		en.config.Log.Info(what+" is put off", "range", id, "error", err)
	}
}

// task takes what clients leave, unless a backlog is outrunning the seals. It then competes as a user does.
func (en *env) task(ctx context.Context, urgent bool) *cpu.Task {
	if urgent {
		return en.config.CPU.Start(ctx, "")
	}
	return en.config.CPU.Background(ctx)
}

// lifetime is how long the files of a step can be named after they are written. A busy node writes a megabyte a second or more.
func (en *env) lifetime(bytes int64) time.Duration {
	return en.config.Tuning.Lifetime + min(time.Duration(bytes>>20)*time.Second, listingTime/2)
}

func (en *env) leadsMeta() bool {
	if en.replicas.Host == nil {
		return false
	}
	local := en.replicas.Host.LookupID(topology.MetaRange)
	return local != nil && local.Leader() == en.config.Node
}

func eachUp(ctx context.Context, members []Member, call func(context.Context, topology.NodeID)) {
	eachUpApart(ctx, members, 0, func(topology.NodeID) bool { return true }, call)
}

// eachUpApart is eachUp with a gap before each call that needs a new link, but the first few.
func eachUpApart(ctx context.Context, members []Member, gap time.Duration, isLinked func(topology.NodeID) bool, call func(context.Context, topology.NodeID)) {
	const atOnce, unpaced = 32, 16
	var calling errgroup.Group
	calling.SetLimit(atOnce)
	dialled := 0
	for _, m := range members {
		if m.Up {
			if !isLinked(m.ID) {
				if dialled++; dialled > unpaced {
					wait.Sleep(ctx, gap)
				}
			}
			calling.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, callTimeout)
				defer cancel()
				call(ctx, m.ID)
				return nil
			})
		}
	}
	_ = calling.Wait() // None fails.
}

// gather gives one node's answer at a time to take, and leaves out those that are slow.
func gather[Item any](ctx context.Context, en *env, members []Member, kind transport.Kind, take func(topology.NodeID, Item)) {
	var mu sync.Mutex
	eachUp(ctx, members, func(ctx context.Context, node topology.NodeID) {
		ctx, cancel := context.WithTimeout(ctx, quickCall)
		defer cancel()
		items, _ := transport.CallValue[[]Item](ctx, en.config.Transport, node, kind|transport.Bulk, struct{}{})
		mu.Lock()
		defer mu.Unlock()
		for _, item := range items {
			take(node, item)
		}
	})
}

// Bytes returns the size of the node's copies.
func (en *env) Bytes() int64 { return en.config.Folder.Bytes() }

func (en *env) ownReplicas() []*replica.Local {
	if en.replicas.Host == nil {
		return nil
	}
	return en.replicas.Host.Overlapping(keyspace.Everything, nil)
}
