package transport

import (
	"cmp"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/network/pki"
	"shoal/internal/values/topology"
)

// history is the Members of a node that takes all others for outsiders once its era is not 0, or if it is hostile.
type history struct {
	folder  string
	era     atomic.Uint64
	hostile bool
	removed chan struct{}
	// revocation, if it is set, is that of every key. Each has a revision of its own.
	revocation atomic.Pointer[Revocation]
	revision   atomic.Uint64
}

func (h *history) revoke(learned time.Time) {
	h.revocation.Store(&Revocation{Owner: 2, Learned: learned})
	h.revision.Add(1)
}

func (h *history) Revocation(pki.Fingerprint) Revocation {
	return *cmp.Or(h.revocation.Load(), new(Revocation))
}

func (h *history) Eras() Eras {
	return Eras{Folder: h.folder, Era: h.era.Load(), Revision: h.revision.Load()}
}

func (h *history) Removed(id topology.NodeID) bool { return h.hostile && id != 0 }

func (h *history) Disowned(_ topology.NodeID, said Eras) bool { return said.Joined < h.era.Load() }

func (h *history) FolderOf(topology.NodeID) string { return "" }

func (h *history) setUp(t *Transport) {
	h.removed = make(chan struct{}, 16)
	t.config.Members, t.config.OnRemoved = h, func() { h.removed <- struct{}{} }
}

func TestANodeOfALostHistoryStopsWhenItIsDialledAndStopsNobody(t *testing.T) {
	// The lost node has the other's id and has run for longer, or takes the other for removed.
	for id, hostile := range map[topology.NodeID]bool{1: false, 2: true} {
		n, lost, recovered := newNetwork(t), &history{folder: "lost", hostile: hostile}, &history{folder: "recovered"}
		recovered.era.Store(1)
		address := n.start(id, lost.setUp).config.Address
		survivor := n.start(1, recovered.setUp)
		if _, err := survivor.Introduce(t.Context(), address); !errors.Is(err, ErrRefused) {
			t.Fatalf("greeting it gave %v", err)
		}
		<-lost.removed
		if len(recovered.removed) > 0 || survivor.Superseded().Err() != nil {
			t.Error("the recovered node was stopped")
		}
	}
}

func TestARecoveryEndsTheConnectionsOfALostHistory(t *testing.T) {
	n, recovered := newNetwork(t), &history{}
	n.start(1, recovered.setUp)
	lost := n.start(2)
	mustEcho(t, lost, 1, kindEcho, nil)
	recovered.era.Store(1)
	if _, err := lost.Call(t.Context(), 1, kindEcho, nil); err == nil {
		t.Error("a request was served")
	}
}

func TestARevokedKeyMakesNoConnectionAndSoonLosesItsOpenOnes(t *testing.T) {
	n, known := newNetwork(t), &history{}
	member := n.start(1, known.setUp)
	leaver := n.start(2)
	mustEcho(t, leaver, 1, kindEcho, nil)

	known.revoke(time.Now().Add(time.Hour))
	mustEcho(t, leaver, 1, kindEcho, nil)
	if _, err := leaver.CallAddress(t.Context(), member.config.Address, kindEcho, nil); !errors.Is(err, ErrRefused) {
		t.Errorf("a new connection from it gave %v", err)
	}
	if _, err := member.Introduce(t.Context(), leaver.config.Address); !errors.Is(err, ErrRefused) {
		t.Errorf("a new connection to it gave %v", err)
	}

	known.revoke(time.Now().Add(-revokedGrace))
	if _, err := leaver.Call(t.Context(), 1, kindEcho, nil); err == nil {
		t.Error("a request was served")
	}
}
