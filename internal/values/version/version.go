// Package version names the release that this source builds, and says with which others it can run.
//
// A cluster has a version too, which `shoal upgrade finalize` raises. A node sends and stores nothing that
// is newer than the cluster's version, and accepts all that its program knows. So until then any node can go back.
package version

import "fmt"

// Cluster numbers what nodes may send each other and store. Each release that adds to that has the next number.
type Cluster uint32

// The versions. Below V6 a node serves no client, and package migrate raises the cluster to it.
const (
	// V5 is that of release 0.4.0, and of the data of all earlier ones.
	V5 Cluster = 5
	// V6 is the version that release 0.5.0 adds.
	V6 Cluster = 6
	// V7 is the version that release 0.6.0 adds.
	V7 Cluster = 7
	// V8 is the version that release 0.7.0 adds.
	V8 Cluster = 8
)

// Program describes one build of the program.
type Program struct {
	// Release has a section in CHANGELOG.md.
	Release string
	// Oldest and Newest are the cluster versions at which it can run beside another release.
	Oldest, Newest Cluster
}

// String is for messages. The releases up to 0.3.0 do not name themselves.
func (p Program) String() string {
	if p.Release == "" {
		return "0.3.0 or earlier"
	}
	return p.Release
}

// CheckCluster fails if a cluster has been upgraded past the program.
func (p Program) CheckCluster(active Cluster) error {
	if active > p.Newest {
		return fmt.Errorf("the cluster has been upgraded to version %d, and shoal %v supports up to %d; run a newer shoal", active, p, p.Newest)
	}
	return nil
}

// CheckPeer fails unless two programs can run together in a cluster of the given version.
func (p Program) CheckPeer(other Program, active Cluster) error {
	var remedy string
	switch newest, oldest := min(p.Newest, other.Newest), max(p.Oldest, other.Oldest); {
	case newest < oldest:
		remedy = "stop all nodes to upgrade, or go through the releases between them"
	case active > newest:
		remedy = "upgrade the older"
	case p.Newest == other.Newest || active >= oldest:
		return nil
	default:
		remedy = "run the older on all nodes and `shoal upgrade finalize` first, or stop all nodes to upgrade"
	}
	return fmt.Errorf("shoal %v and shoal %v cannot run together at cluster version %d; %s", p, other, active, remedy)
}
