package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"shoal/internal/storage"
	"shoal/internal/system/durable"
	"shoal/internal/system/durable/reserve"
	"shoal/internal/system/wait"
)

// rescueInterval is how often a node that has no room to mend its store tries again.
const rescueInterval = 10 * time.Second

// isDamage reports whether err calls for mend.
func isDamage(err error) bool {
	return errors.Is(err, storage.ErrDamaged) || errors.Is(err, durable.ErrDamaged)
}

// isPassing reports whether err is of a disk that is full, or fails as a whole.
func isPassing(err error) bool {
	return reserve.IsFull(err) || !isDamage(err) && durable.IsFailing(err)
}

// mend readies the folder of a node that has stopped for damage. All that can be read stays in use,
// and nothing is deleted, since other nodes may be damaged too.
func mend(ctx context.Context, config Config, damage error) (err error) {
	f, err := openFolder(config.disk(), config.Dir)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.lock.Close()) }()
	log := config.Logger.With("folder", f.path(damagedName))
	if !errors.Is(damage, storage.ErrDamaged) {
		log.Error("both copies of the node's identity are damaged; setting everything aside, to join as a new node", "error", damage)
		return f.setAside(dataName, metaName, logName, clockName, frozenName, viewName, spareName, identityName)
	}
	log.Error("the store is damaged; copying all that can be read, and setting the old files aside", "error", damage)
	for err = f.rescue(ctx, config); isPassing(err); err = f.rescue(ctx, config) {
		log.Error("this node starts once its disk works, and has room to mend its store; if other nodes have all its ranges, its folder may be emptied instead", "error", err)
		if !wait.Sleep(ctx, rescueInterval) {
			return ctx.Err()
		}
	}
	if errors.Is(err, storage.ErrDamaged) {
		log.Error("no range can be read from the store; setting it aside, to be rebuilt from other nodes", "error", err)
		return f.setAside(dataName)
	}
	return err
}

func (f *folder) rescue(ctx context.Context, config Config) error {
	aside, err := f.placeAside(dataName)
	if err != nil {
		return err
	}
	return storage.Rescue(ctx, storage.Options{FS: f.fs, Dir: f.path(dataName), Logger: config.Logger, Memory: config.memory}, aside)
}

// placeAside returns a path at which to set an entry aside. Those from before stay where they are.
func (f *folder) placeAside(name string) (string, error) {
	aside := f.path(damagedName)
	if err := errors.Join(f.fs.MkdirAll(aside, 0o700), durable.SyncDir(f.fs, f.dir)); err != nil {
		return "", err
	}
	taken, err := f.fs.List(aside)
	free := name
	for number := 2; slices.Contains(taken, free); number++ {
		free = fmt.Sprintf("%s.%d", name, number)
	}
	return f.fs.PathJoin(aside, free), err
}

// setAside moves entries out of use, with their detours. A file with a damaged inode stays where it is.
func (f *folder) setAside(names ...string) error {
	for _, name := range names {
		paths, stuck, err := f.movablePaths(name)
		for i := 0; i < len(paths) && err == nil; i++ {
			err = f.moveAside(paths[i])
		}
		if err == nil && stuck {
			err = durable.File{FS: f.fs, Path: f.path(name)}.Disown()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// movablePaths returns an entry's path and detours, less those with damaged inodes, and whether there are any such. A folder takes no detour.
func (f *folder) movablePaths(name string) (paths []string, stuck bool, _ error) {
	all, err := durable.File{FS: f.fs, Path: f.path(name)}.Paths()
	paths = slices.DeleteFunc(all, func(path string) bool { return durable.HasDamagedInode(f.fs, path) })
	if stuck = len(paths) < len(all); stuck && slices.Contains([]string{dataName, logName, copiesName}, name) {
		err = fmt.Errorf("%s has a damaged inode; repair the file system, or replace the node", f.path(name))
	}
	return paths, stuck, err
}

func (f *folder) moveAside(path string) error {
	if _, err := f.fs.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	target, err := f.placeAside(f.fs.PathBase(path))
	if err != nil {
		return err
	}
	return errors.Join(f.fs.Rename(path, target), durable.SyncDir(f.fs, f.path(damagedName)), durable.SyncDir(f.fs, f.dir))
}
