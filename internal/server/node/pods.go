package node

import (
	"errors"
	"fmt"

	"shoal/internal/system/durable"
)

// A StatefulSet keeps a pod's volumes when it is scaled down, and gives them to the next pod of that name. That pod is meant to
// be a node, though its folder is a removed one's. The pod in which the node was removed is about to go, and must not join again.

// noteRemoval keeps the pod of a node that has just been removed. One that has never heard the clock was removed before it started.
func (n *Node) noteRemoval() {
	if n.config.Pod == "" || n.meta.Now() == 0 {
		return
	}
	removed, err := n.folder.identity()
	if removed.RemovedIn = n.config.Pod; err == nil {
		err = n.folder.saveIdentity(removed)
	}
	if err != nil {
		n.log.Warn("cannot record in which pod this node was removed, so the pod may join again", "error", err)
	}
}

// makeWayForNewNode moves a removed node's folder aside, whole. It returns ErrRemoved in the pod where that node was removed.
func makeWayForNewNode(config Config) error {
	f, err := openFolder(config.disk(), config.Dir)
	if err != nil {
		return err
	}
	defer f.lock.Close()
	removed, err := f.identity()
	if err != nil {
		return err
	}
	if removed.RemovedIn == config.Pod {
		return fmt.Errorf("%w; or scale this pod away, or delete it to have it join as a new node", ErrRemoved)
	}
	aside := fmt.Sprintf("%s.removed-%s", f.fs.PathJoin(f.dir), removed.Folder)
	if err := f.fs.Rename(f.dir, aside); err != nil {
		return errors.Join(ErrRemoved, err)
	}
	config.Logger.Warn("the data folder was that of a removed node, so this pod joins as a new one; delete the old folder unless you need it", "node", removed.Node, "folder", aside)
	return durable.SyncDir(f.fs, f.fs.PathDir(aside))
}
