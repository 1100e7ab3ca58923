package meta

import (
	"fmt"
	"strings"

	"github.com/jackc/pgerrcode"

	"shoal/internal/values/sqlstate"
	"shoal/internal/values/version"
)

// CheckVersion lets a catalog set the cluster's version, if that does not lower it and every member supports it.
// It goes by what nodes have registered, never by this program, so that all replicas agree.
func (v *View) CheckVersion(next version.Cluster) *sqlstate.Error {
	active := v.Catalog.ClusterVersion
	if next < active {
		return sqlstate.Errorf(pgerrcode.ObjectNotInPrerequisiteState, "the cluster is at version %d, and cannot go back to %d", active, next)
	}
	// The first catalog sets the version that the founder runs.
	if next == active || active == 0 {
		return nil
	}
	var behind []string
	for _, node := range v.Nodes {
		if node.State != Removed && node.Program.Newest < next {
			behind = append(behind, fmt.Sprintf("node %d runs shoal %v", node.ID, node.Program))
		}
	}
	const mostNamed = 10
	if len(behind) > mostNamed {
		behind = append(behind[:mostNamed], fmt.Sprintf("so do %d more", len(behind)-mostNamed))
	}
	if behind != nil {
		return sqlstate.Errorf(pgerrcode.ObjectNotInPrerequisiteState, "cluster version %d needs a newer program on every node, but %s; upgrade or drain those first",
			next, strings.Join(behind, ", "))
	}
	return nil
}
