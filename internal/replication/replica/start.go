package replica

import (
	"fmt"

	"shoal/internal/contract/statemachine"
	"shoal/internal/storage/wal"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// readStore returns the replicas as they were last saved.
func (h *Host) readStore() ([]*replica, error) {
	recovered, err := h.config.Store.Recover()
	if err != nil {
		return nil, err
	}
	saved := make([]*replica, len(recovered))
	for i, part := range recovered {
		s, err := decodeState(part.State)
		if err != nil {
			return nil, fmt.Errorf("range %d: %w", part.ID, err)
		}
		if s.members.on(h.node) == nil {
			return nil, fmt.Errorf("range %d: the stored replica does not belong to node %d", part.ID, h.node)
		}
		saved[i] = h.newReplica(s, part.Data)
		saved[i].damage = part.Damage
	}
	return saved, nil
}

func (h *Host) start(findings wal.Findings, saved []*replica) {
	h.identity.startedAt = h.now
	proven := h.resumeLife()
	h.held.restore(h.identity.startRun(findings, h.config.TrustFiles), proven)
	h.identity.checkAnchors(h.config.Anchors.Found)
	if h.identity.moved != 0 {
		h.logger.Warn("the data folder is a copy, and may be out of date; its replicas will be rebuilt from peers. " +
			"If it was moved whole while the node was stopped, restart with --trust-files")
	}
	for _, r := range saved {
		if r.isLeftover() {
			h.leftovers.add(r)
		} else {
			h.add(r)
		}
	}
	for _, r := range h.ordered {
		r.launch()
	}
	h.liveness.review(h.ordered)
	h.disk.recordSummary()
	h.identity.muteUntilSynced()
	h.beat.wakeIn(tickInterval)
	h.tickQuickly()
}

// bootstrap creates the ranges of a new cluster.
func (h *Host) bootstrap() {
	for _, desc := range []*topology.Range{
		{ID: topology.MetaRange},
		{ID: topology.GlobalRange, Span: keys.Span{Start: keys.Min, End: keys.FirstDevice}},
		{ID: topology.FirstDeviceRange, Span: keys.Span{Start: keys.FirstDevice, End: keys.Max}},
	} {
		if h.disk.logs[desc.ID] != nil || h.replicas[desc.ID] != nil {
			continue
		}
		s := state{desc: desc, index: initialIndex, term: initialTerm}
		s.setMembers(members{{Replica: topology.Replica{ID: 1, Node: h.node}, epoch: h.identity.epoch}})
		r := h.newReplica(s, nil)
		r.data = h.config.Store.Create(s.part(), h.whenStored(func() { r.finishInstall() }))
		h.add(r)
	}
}

func (s *state) part() statemachine.Part {
	return statemachine.Part{ID: s.desc.ID, Span: s.desc.Span, State: s.encode()}
}
