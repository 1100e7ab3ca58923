package segments

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"shoal/internal/network/transport"
	"shoal/internal/replication/replica"
	"shoal/internal/storage/command"
	"shoal/internal/storage/sealed"
	"shoal/internal/storage/segment"
	"shoal/internal/system/wait"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// placer keeps files with their ranges' voters. A file is to a range what an entry of its log is: it counts once a
// majority of the voters have synced it, and a node becomes a voter once it has them all.
type placer struct {
	*env
	rolls rangeRolls
}

func votersOf(r *topology.Range) (nodes []topology.NodeID) {
	for _, member := range r.Replicas {
		if member.Role.Votes() {
			nodes = append(nodes, member.Node)
		}
	}
	slices.Sort(nodes)
	return nodes
}

// membersOf returns the nodes of a range's replicas.
func (en *env) membersOf(r *topology.Range) []Member {
	return slices.DeleteFunc(slices.Clone(en.knownMembers()), func(m Member) bool {
		_, isMember := r.ReplicaOn(m.ID)
		return !isMember
	})
}

// filesOnDisk returns those of some entries that reads need, and that lie in no bucket.
func filesOnDisk(entries []sealed.Entry) (files []segment.File) {
	for i := range entries {
		if e := &entries[i]; e.NeedsDisk() {
			files = append(files, e.File)
		}
	}
	return slices.Compact(files)
}

var errNoHolders = errors.New("too few of the range's voters can take a segment")

// name proposes a command that adds files of the node's own, once a majority of the range's voters have them.
func (pl *placer) name(ctx context.Context, r led, floor topology.Stamp, c *command.Sealing) error {
	// A move changes a range four times.
	const tries, pause = 8, 20 * time.Millisecond
	files, err := filesOnDisk(c.Added), errNoEffect
	if len(files) == 0 {
		return pl.propose(ctx, r.ID, floor, c)
	}
	for range tries {
		local := pl.replicas.Host.LookupID(r.ID)
		if local == nil || local.Data != r.data {
			break
		}
		if failure := pl.spread(ctx, local.Range, files, []topology.NodeID{pl.config.Node}); failure != nil {
			err = failure
			break
		}
		outcome := pl.write(ctx, replica.Proposal{Range: r.ID, Floor: floor, Command: c.Encode(nil), Span: c.Span, PlacedFor: local.Range})
		if refusal, refused := errors.AsType[*replica.Refusal](outcome); !refused || refusal.Reason != replica.Stale || !wait.Sleep(ctx, pause) {
			return outcome
		}
	}
	// No command has named them, and none will.
	for _, file := range files {
		err = errors.Join(err, pl.config.Folder.Remove(file.ID))
	}
	return err
}

// Spread implements serve.Sealer.
func (pl *placer) Spread(ctx context.Context, r *topology.Range, entries []sealed.Entry) error {
	files := filesOnDisk(entries)
	found := pl.locate(ctx, pl.membersOf(r), files)
	for _, file := range files {
		if err := pl.spread(ctx, r, []segment.File{file}, found.holders[file.ID]); err != nil {
			return sqlstate.Errorf(sqlstate.Unavailable, "range %d cannot take its history yet: %v", r.ID, err)
		}
	}
	return nil
}

// spread has a range's members fetch some files, and fails unless a majority of its voters do. The others get a little longer,
// and are then left to catch up.
func (pl *placer) spread(ctx context.Context, r *topology.Range, files []segment.File, sources []topology.NodeID) error {
	var bytes int64
	for _, file := range files {
		bytes += file.Bytes
	}
	ctx, cancel := context.WithTimeout(ctx, pl.lifetime(bytes))
	defer cancel()
	type answer struct {
		node topology.NodeID
		err  error
	}
	takers, began := pl.takers(r), time.Now()
	answers := make(chan answer, len(takers))
	for _, node := range takers {
		go func() {
			var err error
			for i := 0; i < len(files) && err == nil; i++ {
				_, err = transport.WhileAnswering(ctx, func(context.Context) bool { return pl.isUp(node) }, func(ctx context.Context) (struct{}, error) {
					return transport.CallValue[struct{}](ctx, pl.config.Transport, node, kindFetch, Transfer{files[i], sources})
				})
			}
			answers <- answer{node, err}
		}()
	}
	var failures error
	var grace *time.Timer
	has := map[topology.NodeID]bool{}
	for range takers {
		a := <-answers
		has[a.node], failures = a.err == nil, errors.Join(failures, a.err)
		if grace == nil && r.HasMajority(func(node topology.NodeID) bool { return has[node] }) {
			grace = time.AfterFunc(max(time.Second, time.Since(began)), cancel)
			defer grace.Stop()
		}
	}
	if grace == nil {
		return fmt.Errorf("%w: %w", errNoHolders, cmp.Or(failures, errors.New("the others are down")))
	}
	return nil
}

// takers returns the members of a range that are up, and that have room if most of its voters do. Otherwise writes have stopped,
// so a new file only replaces something that is no smaller. That is how deleted readings make room.
func (pl *placer) takers(r *topology.Range) []topology.NodeID {
	up := slices.DeleteFunc(pl.membersOf(r), func(m Member) bool { return !m.Up })
	roomy := ids(slices.DeleteFunc(slices.Clone(up), func(m Member) bool { return m.Full }))
	if r.HasMajority(func(node topology.NodeID) bool { return slices.Contains(roomy, node) }) {
		return roomy
	}
	return ids(up)
}

func (pl *placer) proposeNow(ctx context.Context, r led, replace *command.Sealing) error {
	stamp, err := pl.replicas.Stamp(ctx)
	if err != nil {
		return err
	}
	return pl.name(ctx, r, stamp, replace)
}

// Deliver takes some uploaded files to the voters of the ranges that are about to adopt them. That may take longer than a write can wait.
func (pl *placer) Deliver(ctx context.Context, entries []sealed.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	ranges, err := pl.replicas.Ranges(ctx)
	if err != nil {
		return err
	}
	for _, r := range ranges {
		own := (&sealed.State{Entries: entries}).Within(r.Range.Span).Entries
		if len(own) == 0 {
			continue
		}
		for _, m := range pl.membersOf(r.Range) {
			if m.Up && m.Full {
				return errNoRoom(m.ID)
			}
		}
		if err := pl.Spread(ctx, r.Range, own); err != nil {
			return err
		}
	}
	return nil
}
