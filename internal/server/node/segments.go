package node

import (
	"cmp"

	"shoal/internal/control/gossip"
	"shoal/internal/control/segments"
	"shoal/internal/storage/archive"
	"shoal/internal/storage/segment"
	"shoal/internal/values/version"
)

// cacheName holds what has been read of the bucket.
const cacheName = "cache"

func (n *Node) openSegments(members func() []gossip.Member) error {
	held, err := segment.OpenFolder(n.folder.fs, n.folder.path(segmentsName))
	if err != nil {
		return err
	}
	n.segments = segments.New(segments.Config{
		Node: n.ID(), Folder: held, Transport: n.transport, Meta: n.meta, Members: members, CPU: n.config.scheduler, Memory: n.config.memory, Log: n.log,
		Tuning: cmp.Or(n.config.Segments, segments.DefaultTuning()), Room: n.roomForSegments, Fail: n.fail, Failure: n.Err, Site: n.token.name,
		Archive: archive.Config{Env: n.config.Env, FS: n.folder.fs, Dir: n.folder.path(cacheName)},
	})
	return nil
}

// roomForSegments takes a disk that cannot be measured for a very large one.
func (n *Node) roomForSegments() int64 {
	usage, err := n.folder.fs.GetDiskUsage(n.folder.dir)
	if err != nil {
		return 1 << 50
	}
	return int64(usage.AvailBytes) - diskMargin(usage)
}

func (n *Node) isUnfinalized() bool { return n.meta.Catalog().ClusterVersion < version.V7 }
