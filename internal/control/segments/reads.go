package segments

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"shoal/internal/network/transport"
	"shoal/internal/storage/archive"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/segment"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// reader gives the bytes of a segment: from the node's disk, the bucket or other nodes.
type reader struct {
	*env
	archive *archive.Archive
	// likely has the nodes to ask first for each file that has lately been read from others. It may be wrong, and be cleared at any time.
	likely sync.Map
}

func framesRequest(ref segment.Ref, offset int64, bytes int) []byte {
	return wire.AppendUint(wire.AppendInt(ref.Append(nil), offset), bytes)
}

func (rd *reader) serveFrames(_ context.Context, _ topology.NodeID, request []byte) ([]byte, error) {
	in := wire.NewReader(request)
	ref, offset, bytes := segment.ReadRef(&in), in.Int(), in.Uint()
	if in.Err() != nil || bytes > transport.MaxPayload/2 {
		return nil, wire.ErrMalformed
	}
	var frames []byte
	if bytes == segment.TransferBytes {
		frames = pieces.Get().(*piece)[:]
	} else {
		frames = make([]byte, bytes)
	}
	return frames, rd.config.Folder.ReadFrames(ref, frames, offset)
}

// piece is what copying a file asks for at once.
type piece [segment.TransferBytes]byte

var pieces = sync.Pool{New: func() any { return new(piece) }}

func recycleFrames(frames []byte) {
	if len(frames) == segment.TransferBytes {
		pieces.Put((*piece)(frames))
	}
}

// holders is a segment.Source that asks some nodes in turn, and the next also while one is slow.
type holders struct {
	ctx       context.Context
	transport *transport.Transport
	nodes     []topology.NodeID
	// hedge is how long a node has before the next is asked, and patience how long they have in all.
	hedge, patience time.Duration
	// gave, if set, is told whose answer is taken.
	gave func(topology.NodeID)
}

func (h holders) ReadFrames(ref segment.Ref, frames []byte, offset int64) error {
	// A request of this size leaves other messages room on the link.
	const mostBytes = 1024 * segment.FrameBytes
	for some := range slices.Chunk(frames, mostBytes) {
		if err := h.readPiece(ref, some, offset); err != nil {
			return err
		}
		offset += mostBytes
	}
	return nil
}

func (h holders) readPiece(ref segment.Ref, frames []byte, offset int64) error {
	ctx, cancel := context.WithTimeout(h.ctx, h.patience)
	defer cancel()
	// Only the first sound answer is copied, and none after the return.
	var copying sync.Once
	defer copying.Do(func() {})
	answers, failures := make(chan error, len(h.nodes)), []error{segment.ErrAbsent}
	for asked := 0; len(failures) <= len(h.nodes); {
		var next <-chan time.Time
		if asked < len(h.nodes) {
			node := h.nodes[asked]
			asked, next = asked+1, time.After(h.hedge)
			take := func(got []byte, err error) {
				if err != nil || len(got) != len(frames) || ref.CheckFrames(got, offset) != nil {
					answers <- fmt.Errorf("node %d: %w", node, cmp.Or(err, segment.ErrDamaged))
					return
				}
				copying.Do(func() {
					if copy(frames, got); h.gave != nil {
						h.gave(node)
					}
				})
				answers <- nil
			}
			pending, err := h.transport.Go(node, kindFrames|transport.Bulk, framesRequest(ref, offset, len(frames)), take)
			if err != nil {
				take(nil, err)
			}
			defer pending.Cancel()
		}
		select {
		case err := <-answers:
			if err == nil {
				return nil
			}
			failures = append(failures, err)
		case <-ctx.Done():
			return errors.Join(append(failures[1:], fmt.Errorf("nodes %v: %w", h.nodes[:asked], ctx.Err()))...)
		case <-next:
		}
	}
	return errors.Join(failures[min(1, len(h.nodes)):]...)
}

// upFirst returns the other nodes among some, starting at a place of its own, and with those that are down last.
func (en *env) upFirst(nodes []topology.NodeID, choice uint64) []topology.NodeID {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(id topology.NodeID) bool { return id == en.config.Node })
	members := en.knownMembers()
	rank := func(id topology.NodeID) uint64 {
		if m, _ := find(members, id); m.Up {
			return scramble(choice, uint64(id)) >> 1
		}
		return 1 << 63
	}
	slices.SortFunc(nodes, func(a, b topology.NodeID) int { return cmp.Compare(rank(a), rank(b)) })
	return nodes
}

// ReadFrames implements segment.Source, for queries and merges.
func (rd *reader) ReadFrames(ref segment.Ref, frames []byte, offset int64) error {
	err := rd.config.Folder.ReadFrames(ref, frames, offset)
	if err == nil {
		return nil
	}
	if ref.Bin.IsArchive() {
		if err = rd.archive.ReadFrames(ref, frames, offset); err != nil {
			return fmt.Errorf("node %d cannot read segment %s from the archive: %w", rd.config.Node, ref.ID, err)
		}
		return nil
	}
	var up, down, others []topology.NodeID
	likely := rd.likelyHolders(ref.ID)
	for _, m := range rd.knownMembers() {
		switch own := slices.Contains(likely, m.ID); {
		case own && m.Up:
			up = append(up, m.ID)
		case own:
			down = append(down, m.ID)
		case m.Up:
			others = append(others, m.ID)
		}
	}
	// A holder that is up may only be overloaded. The range may have moved, or its voters not have the file yet.
	const hedge, patience, briefly = 30 * time.Millisecond, 5 * time.Second, 500 * time.Millisecond
	ask := func(nodes []topology.NodeID, patience time.Duration) error {
		return holders{context.Background(), rd.config.Transport, rd.upFirst(nodes, uint64(ref.ID[0])), hedge, patience, func(node topology.NodeID) {
			if !slices.Contains(likely, node) {
				rd.likely.Store(ref.ID, []topology.NodeID{node})
			}
		}}.ReadFrames(ref, frames, offset)
	}
	if ask(up, briefly) == nil {
		return nil
	}
	if err = ask(slices.Concat(up, others), patience); err == nil || ask(down, briefly) == nil {
		return nil
	}
	return fmt.Errorf("no node gives segment %s: %w", ref.ID, err)
}

// likelyHolders returns the node that last gave a file, or the voters of a range here that names it. A backup reads through nodes that know neither.
func (rd *reader) likelyHolders(id segment.ID) (nodes []topology.NodeID) {
	if known, found := rd.likely.Load(id); found {
		return known.([]topology.NodeID)
	}
	if rd.serving.Load() && rd.replicas.Readable != nil {
		if r := namer(rd.replicas.Readable(keyspace.Everything, nil), id); r != nil {
			nodes = votersOf(r)
		}
	}
	rd.likely.Store(id, nodes)
	return nodes
}

// Holds implements segment.Remote.
func (rd *reader) Holds(id segment.ID) bool {
	held, found := rd.config.Folder.Find(id)
	return found && !held.Damaged
}

var _ segment.Local = (*reader)(nil)

// ReadResident implements segment.Local.
func (rd *reader) ReadResident(ref segment.Ref, frames []byte, offset int64) error {
	return rd.config.Folder.ReadResident(ref, frames, offset)
}

// Prefetch implements segment.Local.
func (rd *reader) Prefetch(ref segment.Ref, offset, bytes int64) {
	rd.config.Folder.Prefetch(ref, offset, bytes)
}
