package gossip

import (
	"cmp"
	"slices"

	"shoal/internal/control/meta"
	"shoal/internal/values/topology"
)

// Each message acknowledges those that its sender has just heard. So a node knows which of its links work both ways.

const (
	// A link is lost after lostAfter rounds with no acknowledgement.
	lostAfter = 10
	// In a ring, most of a sound node's neighbours may be among the faulty. So one that has lost doubtfulLinks
	// polls a sample of the others, pollsPerRound at a time. Each poll counts for pollWeight rounds.
	doubtfulLinks, sampleSize = 3, 32
	pollsPerRound, pollWeight = 4, 3
)

// noteSpeaker takes the sender of a message. A stranger that only answers is not answered again.
func (t *table) noteSpeaker(from topology.NodeID, onlyAnswers bool) {
	t.unanswered = 0
	if !slices.Contains(t.speakers, from) && (slices.Contains(t.neighbours, from) || !onlyAnswers && len(t.speakers) < maxSpeakers) {
		t.speakers = append(t.speakers, from)
	}
}

// askForAcknowledgements returns the neighbours, and those of the sample whose turn it is.
func (t *table) askForAcknowledgements() []topology.NodeID {
	asked := slices.Clone(t.neighbours)
	for _, id := range asked {
		if e := t.entry(id); !e.down {
			e.unacknowledged++
		}
	}
	const turns = sampleSize / pollsPerRound
	for i, id := range t.sample {
		if i%turns == t.rounds%turns && !slices.Contains(t.neighbours, id) {
			t.entry(id).unacknowledged += pollWeight
			asked = append(asked, id)
		}
	}
	return asked
}

// cutOff reports whether this node is no part of a majority whose nodes all reach each other: it hears nobody, though
// it keeps finding new neighbours, or has lost its links to half of all members, or to three quarters of a full sample.
func (t *table) cutOff(view *meta.View) bool {
	if t.unanswered < lostAfter && t.live > meshLimit && max(t.countLost(t.neighbours), t.countLost(t.sample)) < doubtfulLinks {
		t.sample = nil
		return false
	}
	members := 0
	t.sample = t.sample[:0]
	for i := range view.Nodes {
		node := &view.Nodes[i]
		if node.State != meta.Removed && !node.Displaced {
			members++
		}
		if node.ID != t.self && t.up(node) {
			t.sample = append(t.sample, node.ID)
		}
	}
	if len(t.sample) > sampleSize {
		origin := t.self.Hash(0)
		slices.SortFunc(t.sample, func(a, b topology.NodeID) int { return cmp.Compare(a.Hash(0)-origin, b.Hash(0)-origin) })
		t.sample = t.sample[:sampleSize]
	}
	patience, lost := lostAfter, t.countLost(t.sample)
	if members > meshLimit {
		patience *= 2
	}
	return members > 1 && (t.unanswered >= patience || 2*lost >= members || 4*lost >= 3*sampleSize)
}

func (t *table) countLost(among []topology.NodeID) (lost int) {
	for _, id := range among {
		if e := t.entry(id); !e.down && e.unacknowledged >= lostAfter {
			lost++
		}
	}
	return lost
}
