package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"

	"shoal/internal/contract/backend"
	"shoal/internal/control/balance"
	"shoal/internal/control/gossip"
	"shoal/internal/control/segments"
	"shoal/internal/replication/replica"
	"shoal/internal/system/durable"
)

// A node with no room cannot run, and so cannot apply the deletions that would give it room. Deleting files needs none.
// So once its ranges would fit again, and other nodes hold all of them, it discards its replicas, and is rebuilt like any disk that forgot.

// replicaNames are the entries of a folder that peers can replace. A start copes with the loss of any of them.
var replicaNames = []string{logName, metaName, dataName, copiesName}

// checkDiscard returns nil if discarding the replicas is safe, and would bring the node back. They must have stopped.
// It first deletes the segments that are of no use, which may be enough.
func (n *Node) checkDiscard(ctx context.Context) error {
	// With no census, the checks below say what is missing.
	if bytes, _ := n.segments.Shed(ctx); bytes > 0 {
		return fmt.Errorf("it has first deleted %d MiB of segments that it need not hold", bytes>>20)
	}
	usage, err := n.folder.fs.GetDiskUsage(n.folder.dir)
	if err != nil {
		return err
	}
	room := backend.Room{Measured: true, Bytes: -diskMargin(usage), Sensors: math.MaxInt64}
	if int64(usage.AvailBytes) >= diskMargin(usage) {
		return errors.New("the disk has free space, and yet takes no writes")
	}
	for _, name := range replicaNames {
		room.Bytes += n.folder.size(n.folder.path(name))
	}
	if room.Bytes <= 0 {
		return fmt.Errorf("other files fill the disk, of which %d MiB are its history; expire some, add nodes, or enlarge the disk", n.segments.Bytes()>>20)
	}
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	ranges, err := balance.HeldElsewhere(ctx, n.transport, n.meta)
	var bytes, sensors int64
	for _, r := range ranges {
		bytes, sensors = bytes+r.Bytes, sensors+r.Sensors
	}
	if !room.Holds(bytes, sensors) {
		return fmt.Errorf("its ranges hold %d MiB, and would not fit; drop or expire data, or enlarge the disk", bytes>>20)
	}
	return err
}

// checkDiscardUnstarted is checkDiscard for a node that cannot start. It takes no part in gossip or the clock, so it still counts as down.
func checkDiscardUnstarted(ctx context.Context, config Config) (err error) {
	n := newNode(config)
	defer func() { _ = n.Abort() }() // It has nothing to save.
	if err := n.claimResources(); err != nil {
		return err
	}
	if n.identity, err = n.folder.identity(); err != nil || n.identity.Node == 0 {
		return cmp.Or(err, errors.New("it has yet to join a cluster"))
	}
	if err := n.startMembership(false); err != nil {
		return err
	}
	n.clock.Stop()
	if err := n.openSegments(func() []gossip.Member { return nil }); err != nil {
		return err
	}
	n.segments.Serve(segments.Replicas{})
	n.transport.Listen(n.peerPort.open())
	n.background(ctx, n.meta.Run)
	n.greetSeeds(ctx)
	return n.checkDiscard(ctx)
}

// discardReplicas follows a checkDiscard that has passed. It keeps what no peer has.
func discardReplicas(config Config) error {
	f, err := openFolder(config.disk(), config.Dir)
	if err != nil {
		return err
	}
	defer f.lock.Close()
	diverged, err := replica.LogHasDiverged(f.fs, f.path(logName))
	if err != nil {
		return err
	}
	if diverged {
		return errors.New("a replica holds committed writes that its range has lost; choose a history with shoal recover")
	}
	if _, err := f.fs.Stat(f.fs.PathJoin(f.path(dataName), uncomparedName)); !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(err, fmt.Errorf("%s/%s may hold readings that no other node has; move or delete it", dataName, uncomparedName))
	}
	config.Logger.Warn("this node's own data has filled its disk; other nodes hold all of it, and it would now fit, so the node discards its replicas to be rebuilt")
	// Each entry goes whole, since half of one would look damaged, and mending takes room.
	for _, name := range replicaNames {
		paths, _, err := f.movablePaths(name)
		if err != nil {
			return err
		}
		for _, path := range paths {
			if err := f.fs.Rename(path, f.path(name+discardedSuffix)); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		if err := durable.SyncDir(f.fs, f.dir); err != nil {
			return err
		}
	}
	return f.removeDiscarded()
}

func (f *folder) removeDiscarded() (err error) {
	for _, name := range replicaNames {
		err = errors.Join(err, durable.DiscardFolder(f.fs, f.path(name+discardedSuffix)))
	}
	return err
}

// size returns the bytes of a file or a tree, leaving out what cannot be read.
func (f *folder) size(path string) (bytes int64) {
	info, err := f.fs.Stat(path)
	if err != nil {
		return 0
	}
	if !info.IsDir() {
		return info.Size()
	}
	names, _ := f.fs.List(path)
	for _, name := range names {
		bytes += f.size(f.fs.PathJoin(path, name))
	}
	return bytes
}
