package segments

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/network/transport"
	"shoal/internal/values/topology"
)

// summary is what a census says to one node.
type summary struct {
	// Own counts the files that are short until the node has fetched them, and All is the same for all nodes.
	Own, All       int
	Lost, Unplaced int
}

type censusRequest struct {
	Node topology.NodeID
	// Fresh asks for a new census, which has the node's report. Otherwise the last will do.
	Fresh bool
}

// askCensus asks all the meta range's voters at once, since any may be paused.
func (en *env) askCensus(ctx context.Context, fresh bool) (summary, error) {
	type answer struct {
		summary
		err error
	}
	ctx, cancel := context.WithTimeout(ctx, 3*callTimeout)
	defer cancel()
	en.noteMembers()
	voters := slices.DeleteFunc(slices.Clone(en.config.Meta.View().Meta.Replicas), func(r topology.Replica) bool {
		m, _ := find(en.knownMembers(), r.Node)
		return !r.Role.Votes() || !m.Up && !en.stopped.Load()
	})
	answers, last := make(chan answer, len(voters)), answer{err: errors.New("no voter of the meta range is up")}
	for _, voter := range voters {
		go func() {
			count, err := transport.CallValue[summary](ctx, en.config.Transport, voter.Node, kindCensus, censusRequest{en.config.Node, fresh})
			answers <- answer{count, err}
		}()
	}
	for i := 0; i < len(voters) && last.err != nil; i++ {
		last = <-answers
	}
	return last.summary, last.err
}

// Shed is for a node that has stopped for want of room, and so counts as down. It deletes the copies that a census finds to be
// of no use, and returns their size.
func (s *Service) Shed(ctx context.Context) (bytes int64, err error) {
	s.stopped.Store(true)
	s.archive.TrimCache()
	if bytes = s.Bytes(); bytes > 0 {
		_, err = s.askCensus(ctx, true)
	}
	return bytes - s.Bytes(), err
}

// Relieved reports whether a draining node may be removed. It fails while waiting will not bring that about.
func (s *Service) Relieved(ctx context.Context, node topology.NodeID) (bool, error) {
	if m, _ := find(s.knownMembers(), node); !m.Up {
		return s.canSpare(ctx, node)
	}
	brief, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if needed, err := transport.CallValue[int](brief, s.config.Transport, node, kindNeeded, struct{}{}); err == nil && needed == 0 {
		return true, nil
	}
	count, _ := s.askCensus(ctx, false) // The drain asks again.
	if count.Lost > 0 {
		files, _ := s.List(ctx, true) // Likewise.
		if i := slices.IndexFunc(files, func(f backend.SegmentStatus) bool { return len(f.Holders) == 0 && slices.Contains(f.Damaged, node) }); i >= 0 {
			return false, fmt.Errorf("node %d cannot hand over segment %s, since every copy is damaged; put back a sound one, or give it up with shoal recover", node, files[i].ID)
		}
	}
	return false, count.checkRoom()
}

// canSpare is Relieved for a node that cannot say what it has. The others must have all that reads need, with no copy still being made.
func (s *Service) canSpare(ctx context.Context, node topology.NodeID) (bool, error) {
	files, err := s.List(ctx, false)
	if err != nil {
		return false, err
	}
	if lost := len(slices.DeleteFunc(files, func(f backend.SegmentStatus) bool { return f.Object != "" || len(f.Holders) > 0 })); lost > 0 {
		return false, fmt.Errorf("node %d may have the last copy of %d segments; start it, or give them up with shoal recover", node, lost)
	}
	count, err := s.askCensus(ctx, true)
	return err == nil && count.All+count.Unplaced == 0, count.checkRoom()
}

func (count summary) checkRoom() error {
	if count.Unplaced > 0 {
		return fmt.Errorf("no other node has room for %d copies of segments; add a node, or free some disk first", count.Unplaced)
	}
	return nil
}

// Ready fails while the node's voters lack history that they can get. A node that is new may have taken the place of a
// lost one, and the next may then be replaced too, so it also waits for the other nodes' repairs.
func (s *Service) Ready(ctx context.Context, isNew bool) error {
	if err := s.checkOwnHistory(); err != nil || !isNew || s.repaired.Load() {
		return err
	}
	// Censuses follow each other soon during a repair, however often the node is asked.
	count, err := s.askCensus(ctx, !s.counted.Load())
	s.counted.Store(err == nil)
	if left := count.All + count.Unplaced; left > 0 {
		err = fmt.Errorf("%d copies of segments have yet to be made", left)
	}
	s.repaired.Store(err == nil)
	return err
}
