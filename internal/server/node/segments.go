package node

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/control/gossip"
	"shoal/internal/control/segments"
	"shoal/internal/storage/archive"
	"shoal/internal/storage/segment"
	"shoal/internal/system/shm"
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
		Tuning: cmp.Or(n.config.Segments, segments.DefaultTuning()), Room: n.roomForSegments, Site: n.site(),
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

// site joins the identity of a file to a random text in shared memory, which no copy of a disk has. When in doubt it returns a new one.
func (n *Node) site() string {
	if n.config.FS != vfs.Default {
		return cmp.Or(n.config.Site, rand.Text())
	}
	path, fresh := n.folder.path(siteName), rand.Text()
	file, err := os.OpenFile(path, os.O_CREATE, 0o600)
	if err != nil {
		return fresh
	}
	identity, err := n.config.Identify(path)
	if errors.Join(err, file.Close()) != nil {
		return fresh
	}
	memory, err := shm.Open(shm.Root, path)
	if err != nil {
		return fresh
	}
	defer memory.Close()
	token := memory.Bytes()[:len(fresh)]
	if token[0] == 0 {
		copy(token, fresh)
	}
	return fmt.Sprintf("%s-%x-%x", token, identity.Inode, identity.Changed)
}
