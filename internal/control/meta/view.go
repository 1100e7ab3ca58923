// Package meta keeps what a cluster knows about itself: its nodes, the clock's
// keepers, the catalog, the directory of ranges, and a log of events.
//
// All of it lives in the meta range, an ordinary Raft group whose state machine is
// here. Nothing that a query or write touches asks that range. Every node holds a
// View, which it brings up to date from any peer that has a newer one, and any
// replica of the range answers for the directory, which is only a hint.
//
// A View is immutable, and any goroutine may call a Client.
package meta

import (
	"fmt"
	"slices"
	"sort"

	"shoal/internal/clock"
	"shoal/internal/network/pki"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

// NodeState is what the operator wants of a node.
type NodeState uint8

// The states of a node. A removed node never comes back.
const (
	Active NodeState = iota
	Draining
	Removed
)

// Node is a member of the cluster, past or present.
type Node struct {
	topology.Node
	State NodeState
	// Displaced says that another node has since started at the same address.
	Displaced bool
	// Folder is the random name of the node's data folder. It makes joining twice
	// give the same id.
	Folder string
	// Repeated says that the folder has been registered more than once.
	Repeated bool
	// Revision is that of the View in which the node last changed.
	Revision uint64
	// Keys are the last few that the node has proved its membership with, the newest last. They need cluster version 8.
	Keys []pki.Fingerprint `cbor:",omitzero"`
}

// View is the part of the meta range that every node holds.
type View struct {
	// Revision rises with every change.
	Revision uint64
	// Era is the Revision at which the meta range was last recovered, or 0.
	Era uint64
	// Nodes[i] has id i+1.
	Nodes   []Node
	Keepers clock.Set
	// NextKeepers is set from the decision to seal Keepers until they are replaced.
	NextKeepers []topology.NodeID
	// Meta is the meta range itself.
	Meta    *topology.Range
	Catalog *catalog.Catalog
	// Roles is nil until a large cluster of version 7 has been dealt. It last changed at rolesRevision.
	Roles         *topology.Roles
	rolesRevision uint64

	// The catalog was last stored whole at catalogRevision, and has had some patches since.
	catalogJSON     []byte
	catalogRevision uint64
	patches         []patch
}

// patch is a change to the catalog, as catalog.PatchFrom gives it.
type patch struct {
	Revision uint64
	JSON     []byte
}

func emptyView() *View {
	return &View{Meta: &topology.Range{ID: topology.MetaRange}, Catalog: &catalog.Catalog{Settings: catalog.DefaultSettings()}}
}

// Node returns the node with the given id.
func (v *View) Node(id topology.NodeID) (Node, bool) {
	if id == 0 || int(id) > len(v.Nodes) {
		return Node{}, false
	}
	return v.Nodes[id-1], true
}

// Disowns reports whether a node, which joined in the given era, is of a history that a recovery has given up.
// A View lists every member that joined before its own era. Of later ones it may have yet to hear.
func (v *View) Disowns(id topology.NodeID, folder string, joined uint64) bool {
	listed, found := v.Node(id)
	return joined < v.Era && (!found || listed.Folder != folder)
}

// ownerOf returns the node whose data folder has the given name.
func (v *View) ownerOf(folder string) (Node, bool) {
	for i := range v.Nodes {
		if v.Nodes[i].Folder == folder {
			return v.Nodes[i], true
		}
	}
	return Node{}, false
}

// delta is what changed in a View after some revision.
type delta struct {
	Revision, Era   uint64
	Nodes           []Node
	Keepers         clock.Set
	NextKeepers     []topology.NodeID
	Meta            topology.Range
	Catalog         []byte
	CatalogRevision uint64
	Patches         []patch
	Roles           *topology.Roles `cbor:",omitzero"`
	RolesRevision   uint64          `cbor:",omitzero"`
}

// since returns nil if v holds nothing newer than revision.
func (v *View) since(revision uint64) *delta {
	if v.Revision <= revision {
		return nil
	}
	d := &delta{Revision: v.Revision, Era: v.Era, Keepers: v.Keepers, NextKeepers: v.NextKeepers, Meta: *v.Meta}
	for _, node := range v.Nodes {
		if node.Revision > revision {
			d.Nodes = append(d.Nodes, node)
		}
	}
	if v.rolesRevision > revision {
		d.Roles, d.RolesRevision = v.Roles, v.rolesRevision
	}
	if v.catalogRevision > revision {
		d.Catalog, d.CatalogRevision, d.Patches = v.catalogJSON, v.catalogRevision, v.patches
	} else {
		d.Patches = patchesAfter(v.patches, revision)
	}
	return d
}

func patchesAfter(patches []patch, revision uint64) []patch {
	return patches[sort.Search(len(patches), func(i int) bool { return patches[i].Revision > revision }):]
}

// with returns v after d, which must be since v's revision or an earlier one.
func (v *View) with(d *delta) (*View, error) {
	if d == nil || d.Revision <= v.Revision {
		return v, nil
	}
	next := *v
	next.Revision, next.Keepers, next.NextKeepers, next.Meta = d.Revision, d.Keepers, d.NextKeepers, &d.Meta
	next.Nodes = slices.Clone(v.Nodes)
	if d.Era != v.Era {
		// A recovery marks every node as changed, and v may list others of the history that it gave up.
		next.Era, next.Nodes = d.Era, nil
	}
	for _, node := range d.Nodes {
		if int(node.ID) > len(next.Nodes) {
			next.Nodes = append(next.Nodes, make([]Node, int(node.ID)-len(next.Nodes))...)
		}
		next.Nodes[node.ID-1] = node
	}
	if d.RolesRevision > v.rolesRevision {
		next.Roles, next.rolesRevision = d.Roles, d.RolesRevision
	}
	var err error
	if d.CatalogRevision > v.catalogRevision {
		err = next.setCatalog(d.Catalog, d.CatalogRevision, d.Patches)
	} else if fresh := patchesAfter(d.Patches, v.Revision); len(fresh) > 0 {
		err = next.patchCatalog(fresh)
	}
	if err != nil {
		return nil, err
	}
	return &next, nil
}

func (v *View) setCatalog(encoded []byte, revision uint64, patches []patch) error {
	decoded, err := catalog.Decode(encoded)
	if err != nil {
		return fmt.Errorf("cannot read the catalog: %w", err)
	}
	v.Catalog, v.catalogJSON, v.catalogRevision, v.patches = decoded, encoded, revision, nil
	return v.patchCatalog(patches)
}

func (v *View) patchCatalog(patches []patch) error {
	encoded := make([][]byte, len(patches))
	for i := range patches {
		encoded[i] = patches[i].JSON
	}
	patched, err := v.Catalog.Patched(encoded...)
	if err != nil {
		return fmt.Errorf("cannot read a change to the catalog: %w", err)
	}
	v.Catalog, v.patches = patched, slices.Concat(v.patches, patches)
	return nil
}

// catalogBytes returns the size of the catalog as it is stored.
func (v *View) catalogBytes() int {
	size := len(v.catalogJSON)
	for _, p := range v.patches {
		size += len(p.JSON)
	}
	return size
}
