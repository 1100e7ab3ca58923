package transport

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"shoal/internal/network/pki"
	"shoal/internal/values/topology"
	"shoal/internal/values/version"
)

// Eras say of which history a node is. A recovery of the meta range gives up one history, whose nodes may
// return with ids that the cluster has never heard of, or has since given to others. It starts a higher era.
type Eras struct {
	// Folder is the random name of the node's data folder.
	Folder string
	// Joined is the era in which the node joined, and Era the newest that it knows of.
	Joined, Era uint64
	// ClusterVersion is the newest that it knows of.
	ClusterVersion version.Cluster
	// Revision is that of its list of members.
	Revision uint64 `json:",omitzero"`
}

// Members is what a node knows of who belongs to its cluster. Its methods must be quick.
type Members interface {
	// Eras returns the node's own.
	Eras() Eras
	// Removed reports whether a node has left the cluster for good.
	Removed(topology.NodeID) bool
	// Disowned reports whether a node joined in a history that has been given up.
	Disowned(topology.NodeID, Eras) bool
	// FolderOf returns the folder that has an id, or "" if none is known to.
	FolderOf(topology.NodeID) string
	// Revocation is zero for a key that may prove membership.
	Revocation(pki.Fingerprint) Revocation
}

// Revocation says with which node a key has left the cluster, and when this node first knew of that.
type Revocation struct {
	Owner   topology.NodeID
	Learned time.Time
}

// revokedGrace is how long the open connections of a revoked key last. A drained node needs them to finish its clients' statements.
const revokedGrace = 30 * time.Second

func (r Revocation) err() error {
	if r.Owner == 0 {
		return nil
	}
	return fmt.Errorf("the key was revoked when node %d was removed; make a new keys folder with `shoal certify`", r.Owner)
}

// revocationOf returns that of the key at the other end of a connection, whose TLS handshake is done.
func (t *Transport) revocationOf(c *connection) Revocation {
	if t.config.Members == nil {
		return Revocation{}
	}
	if c.key == "" {
		c.key = pki.FingerprintOf(c.secure.ConnectionState().PeerCertificates[0])
	}
	return t.config.Members.Revocation(c.key)
}

// standing is what a connection's reader last found out about the other end.
type standing struct {
	era, revision uint64
	revocation    Revocation
}

// checkStanding fails once the other end of an open connection is no member any more.
func (t *Transport) checkStanding(c *connection, last *standing) error {
	now := t.eras()
	if now.Era != last.era {
		if err := t.checkMember(c.peer, c.eras); err != nil {
			return err
		}
	}
	if now.Revision != last.revision {
		last.revocation = t.revocationOf(c)
	}
	last.era, last.revision = now.Era, now.Revision
	if last.revocation.Owner != 0 && time.Since(last.revocation.Learned) >= revokedGrace {
		return last.revocation.err()
	}
	return nil
}

// errIDTaken is no proof that a node is not a member: of two histories that gave out its id, this node may know only the lost one.
var errIDTaken = errors.New("another data folder has its id")

func (t *Transport) eras() Eras {
	if t.config.Members == nil {
		return Eras{}
	}
	return t.config.Members.Eras()
}

// checkMember fails for a node that is known to be no member. One that has no id yet passes.
func (t *Transport) checkMember(node topology.NodeID, said Eras) error {
	switch members := t.config.Members; {
	case members == nil || node == 0:
	case members.Removed(node):
		return fmt.Errorf("node %d has been removed from the cluster", node)
	case members.Disowned(node, said):
		return fmt.Errorf("node %d joined in a history that a recovery has given up", node)
	case said.Folder != "" && !slices.Contains([]string{"", said.Folder}, members.FolderOf(node)):
		return fmt.Errorf("node %d joined in another history: %w", node, errIDTaken)
	}
	return nil
}

// mismatchWarningPause spaces the warnings of checkProgram, since peers dial again and again.
const mismatchWarningPause = 10 * time.Second

// checkProgram fails, and warns, if a node's release cannot work with this one. A joining node knows no version of the cluster.
func (t *Transport) checkProgram(node topology.NodeID, program version.Program, said Eras) error {
	err := version.Own().CheckPeer(program, max(said.ClusterVersion, t.eras().ClusterVersion))
	if now, last := time.Now().UnixNano(), t.warnedOfMismatch.Load(); err != nil && now-last > int64(mismatchWarningPause) && t.warnedOfMismatch.CompareAndSwap(last, now) {
		t.config.Logger.Warn("a peer runs the wrong release", "peer", node, "error", err)
	}
	return err
}

// askEras greets a node that knows of a newer recovery, since only a dialler is told that it is no member.
func (t *Transport) askEras(address string) {
	t.spawn(func() { _, _ = t.Introduce(t.lifetime, address) }) // Its next dial brings another try.
}
