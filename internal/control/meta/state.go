package meta

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/jackc/pgerrcode"

	"shoal/internal/clock"
	"shoal/internal/contract/backend"
	"shoal/internal/router/directory"
	"shoal/internal/router/verdicts"
	rangecommand "shoal/internal/storage/command"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

const (
	// rememberedCommands is how long a retry of a command is recognised. Retries end
	// within seconds, and the meta range is written only when something changes.
	rememberedCommands = 8192
)

// command is an entry of the meta range's log. Each part that is set takes effect.
type command struct {
	// ID makes a retry return the first outcome.
	ID uint64

	// Restore replaces the View with a newer one, after the range has lost entries.
	Restore *delta
	// Leap has Restore move the View's counters past any that the lost entries reached.
	Leap bool
	// Recovery goes with Leap.
	Recovery Recovery
	// Register adds nodes, or updates where they are. The first one founds the cluster,
	// one that has been removed stays as it is, and a new one with a revoked key is left out.
	Register []Node
	SetState *stateChange
	// Catalog, or else Patch, is stored if its version is the next.
	Catalog, Patch []byte
	Keepers        *keeperChange
	// AllocateRanges is a number of range ids.
	AllocateRanges int
	Ranges         []*topology.Range
	Events         []backend.Event
	// Propose and VerdictFloor are for the verdicts.Ledger. Propose comes alone.
	Propose      *proposal
	VerdictFloor topology.Stamp
	Roles        *topology.Roles `cbor:",omitzero"`
}

type stateChange struct {
	Node  topology.NodeID
	State NodeState
	// Seen, unless it is 0, is the revision of the View that allowed the change. It is stale if a node has changed since.
	Seen uint64
}

// keeperChange is one of the two steps that replace the set of the given epoch:
// first the intent, and then, once that set is sealed, where it stopped.
type keeperChange struct {
	Epoch   uint64
	Intent  []topology.NodeID
	Handoff clock.Handoff
	// Skip is how many epochs the next set leaves out.
	Skip uint64
}

// outcome is a command's result.
type outcome struct {
	Command    uint64
	FirstRange topology.RangeID
	// Stale says that the catalog, keepers or nodes were no longer as the command expected.
	Stale   bool
	Refusal *sqlstate.Error
	Verdict rangecommand.Decision
}

// state is the meta range's contents. Only apply changes it.
type state struct {
	directory *directory.Directory

	mu        sync.Mutex
	view      *View
	nextRange topology.RangeID
	ledger    verdicts.Ledger
	// The logs and outcomes only grow at the end and shrink at the start, so a copy of
	// such a slice stays valid.
	logs     map[backend.Log]eventLog
	outcomes []outcome
}

// image is a state as it is saved and sent.
type image struct {
	View      *delta
	NextRange topology.RangeID
	Ranges    []*topology.Range
	Events    []backend.Event
	Outcomes  []outcome
	Ledger    verdicts.Ledger
}

func newState() *state {
	return &state{directory: directory.New(nil), view: emptyView(), logs: map[backend.Log]eventLog{}, nextRange: topology.FirstDeviceRange + 1}
}

func restore(saved image) (*state, error) {
	s := newState()
	view, err := s.view.with(saved.View)
	if err != nil {
		return nil, err
	}
	s.view, s.nextRange, s.outcomes, s.ledger = view, saved.NextRange, saved.Outcomes, saved.Ledger
	s.record(saved.Events)
	for _, described := range saved.Ranges {
		s.directory.Learn(described, 0)
	}
	return s, nil
}

func (s *state) capture() image {
	s.mu.Lock()
	defer s.mu.Unlock()
	var events []backend.Event
	for _, log := range slices.Sorted(maps.Keys(s.logs)) {
		events = append(events, s.logs[log].events...)
	}
	return image{s.view.since(0), s.nextRange, s.ranges(keys.Span{Start: keys.Min, End: keys.Max}, -1), events, s.outcomes, s.ledger.Clone()}
}

// ranges returns the ranges that overlap span. A negative limit is none.
func (s *state) ranges(span keys.Span, limit int) []*topology.Range {
	var found []*topology.Range
	for entry := range s.directory.Overlapping(span) {
		if len(found) == limit {
			break
		}
		found = append(found, entry.Range)
	}
	return found
}

func (s *state) currentView() *View {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.view
}

func (s *state) currentEvents(log backend.Log) []backend.Event {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.logs[log].events
}

func (s *state) apply(c command) outcome {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c.Propose != nil {
		// It is safe to repeat, and a fault can bring enough of them to push out the outcomes that are needed.
		return outcome{Command: c.ID, Verdict: s.ledger.Verdict(c.Propose.Commit, c.Propose.Decision)}
	}
	if i := slices.IndexFunc(s.outcomes, func(o outcome) bool { return o.Command == c.ID }); i >= 0 {
		return s.outcomes[i]
	}
	result := outcome{Command: c.ID, FirstRange: s.nextRange}
	if c.Restore != nil {
		result.Refusal = s.restoreView(c.Restore, c.Leap, c.Recovery)
	}
	if len(c.Register) > 0 {
		view := s.reviseNodes()
		for _, node := range c.Register {
			view.register(node)
		}
	}
	if c.SetState != nil {
		seen := c.SetState.Seen
		if result.Stale = seen != 0 && slices.ContainsFunc(s.view.Nodes, func(node Node) bool { return node.Revision > seen }); !result.Stale {
			result.Refusal = s.setState(*c.SetState)
		}
	}
	if c.Catalog != nil || c.Patch != nil {
		result.Stale, result.Refusal = s.storeCatalog(c)
	}
	if c.Keepers != nil {
		result.Stale = !s.changeKeepers(*c.Keepers)
	}
	if c.Roles != nil {
		s.setRoles(c.Roles)
	}
	if c.VerdictFloor != 0 {
		s.ledger.Forget(c.VerdictFloor)
	}
	s.nextRange += topology.RangeID(c.AllocateRanges)
	for _, described := range c.Ranges {
		s.publish(described)
	}
	if !result.Stale && result.Refusal == nil {
		s.record(c.Events)
		if len(c.Events) > 0 {
			s.expire(c.Events[0].At)
		}
	}
	s.outcomes = keepLast(append(s.outcomes, result), rememberedCommands)
	return result
}

func keepLast[T any](items []T, n int) []T { return items[max(len(items)-n, 0):] }

// revise starts the next View, which the caller may change until it unlocks.
func (s *state) revise() *View {
	next := *s.view
	next.Revision++
	s.view = &next
	return s.view
}

// reviseNodes is revise for a caller that will store nodes.
func (s *state) reviseNodes() *View {
	view := s.revise()
	view.Nodes = slices.Clone(view.Nodes)
	return view
}

func (v *View) store(node Node) {
	node.Revision = v.Revision
	if int(node.ID) > len(v.Nodes) {
		v.Nodes = append(v.Nodes, node)
	}
	v.Nodes[node.ID-1] = node
}

func (v *View) register(node Node) {
	node.ID = topology.NodeID(len(v.Nodes) + 1)
	if known, found := v.ownerOf(node.Folder); found {
		node.ID, node.State, node.Repeated = known.ID, known.State, true
		node.Keys = withKeys(known.Keys, node.Keys)
	} else if v.RevokedKeys()[node.Key()] != 0 {
		// It asked before the key was revoked, and as a member it would make that valid again.
		return
	}
	if node.State == Removed {
		return
	}
	for i := range v.Nodes {
		if other := &v.Nodes[i]; other.ID != node.ID && other.PeerAddress == node.PeerAddress && !other.Displaced {
			other.Displaced, other.Revision = true, v.Revision
		}
	}
	v.store(node)
	if v.Keepers.Epoch == 0 {
		v.Keepers = clock.FirstSet(node.ID)
	}
}

func errRemoved(id topology.NodeID) *sqlstate.Error {
	return sqlstate.Errorf(pgerrcode.ObjectNotInPrerequisiteState, "node %d has been removed from the cluster; empty its data folder to start a new node", id)
}

func (s *state) setState(change stateChange) *sqlstate.Error {
	node, ok := s.view.Node(change.Node)
	switch {
	case !ok:
		return sqlstate.Errorf(pgerrcode.UndefinedObject, "node %d does not exist", change.Node)
	case node.State == change.State:
		return nil
	case node.State == Removed:
		return errRemoved(node.ID)
	}
	node.State = change.State
	s.reviseNodes().store(node)
	return nil
}

func (s *state) storeCatalog(c command) (stale bool, refusal *sqlstate.Error) {
	next := *s.view
	next.Revision++
	var err error
	if c.Catalog != nil {
		err = next.setCatalog(c.Catalog, next.Revision, nil)
	} else {
		err = next.patchCatalog([]patch{{next.Revision, c.Patch}})
	}
	if errors.Is(err, catalog.ErrUnknown) {
		panic(fmt.Sprintf("FATAL: cannot apply an entry of the meta range: %v", err))
	}
	if err != nil {
		return false, sqlstate.From(err)
	}
	if next.Catalog.Version != s.view.Catalog.Version+1 {
		return true, nil
	}
	if refusal := s.view.CheckVersion(next.Catalog.ClusterVersion); refusal != nil {
		return false, refusal
	}
	s.view = &next
	return false, nil
}

// changeKeepers reports whether the change still applied. An intent may be replaced
// by another, but not withdrawn, since sealing may have begun.
func (s *state) changeKeepers(change keeperChange) bool {
	switch {
	case change.Epoch != s.view.Keepers.Epoch:
		return false
	case len(change.Intent) > 0:
		s.revise().NextKeepers = change.Intent
	case len(s.view.NextKeepers) > 0:
		view := s.revise()
		view.Keepers, view.NextKeepers = view.Keepers.Next(change.Handoff, view.NextKeepers), nil
		view.Keepers.Epoch += change.Skip
	default:
		return false
	}
	return true
}

func (s *state) publish(described *topology.Range) {
	switch {
	case described.ID != topology.MetaRange:
		s.directory.Learn(described, 0)
	case described.Generation > s.view.Meta.Generation || len(s.view.Meta.Replicas) == 0:
		s.revise().Meta = described
	}
}
