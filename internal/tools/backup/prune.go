package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"time"

	"shoal/internal/system/objects"
)

// ownNames matches the objects that backups make, and what a folder has left of one that was cut short.
var ownNames = regexp.MustCompile(`^([0-9a-f]{32,64}|[0-9]+\.part)$`)

// Pruned says what Prune has done.
type Pruned struct {
	Removed, Kept int
	Bytes         int64
}

// Prune deletes the backups from before a time, but never the newest, and then the objects that no other needs.
// It deletes nothing unless it can read the manifest of every backup that stays.
func Prune(ctx context.Context, address string, before time.Time, options Options) (Pruned, error) {
	store, seen, err := options.openBackups(ctx, address)
	if err != nil {
		return Pruned{}, err
	}
	held, lapsed, err := lockForPruning(ctx, store)
	if err != nil {
		return Pruned{}, err
	}
	defer held.endPruning(ctx)
	p := pruning{store: store, unneeded: lapsed, needed: map[string]bool{}, released: map[string]bool{}}
	if err := p.sortBackups(ctx, seen, before); err != nil {
		return Pruned{}, err
	}
	if err := p.findUnneeded(ctx); err != nil {
		return Pruned{}, err
	}
	// Manifests go first, so that every one that is left is whole.
	for _, doomed := range [][]string{p.old, p.unneeded} {
		err := options.each(ctx, len(doomed), func(ctx context.Context, i int) error {
			return held.whileHeld(ctx, func(ctx context.Context) error { return store.Delete(ctx, doomed[i]) })
		})
		if err != nil {
			return Pruned{}, err
		}
	}
	for _, name := range p.old {
		objects.RemoveDir(store, logDir(name))
	}
	return Pruned{Removed: len(p.old), Kept: len(p.listed) - len(p.old), Bytes: p.bytes}, nil
}

// pruning works out what Prune deletes.
type pruning struct {
	store objects.Store
	// listed has all manifests, and old those that go.
	listed, old []string
	// needed has the objects of the backups that stay, and released those of the others.
	needed, released map[string]bool
	unneeded         []string
	bytes            int64
}

// sortBackups is given the manifests that were listed before the lock was taken.
func (p *pruning) sortBackups(ctx context.Context, seen []string, before time.Time) (err error) {
	if p.listed, _, err = listManifests(ctx, p.store); err != nil {
		return err
	}
	var latest string
	for _, name := range p.listed {
		if name != oldManifest {
			latest = max(latest, name)
		}
	}
	for i, name := range p.listed {
		// The one with the latest name tells which is the newest.
		at, timed := namedFor(name)
		mayGo := i < len(p.listed)-1 && (at.Before(before) || name != latest)
		manifest, err := readManifest(ctx, p.store, name)
		switch {
		case mayGo && (timed && at.Before(before) || err == nil && manifest.TakenAt.Before(before)):
			p.release(name, manifest)
			continue
		case err == nil:
			seen, err = append(seen, manifest.Previous), p.keep(ctx, manifest)
		}
		if err != nil {
			return err
		}
	}
	return p.checkListed(ctx, seen)
}

// checkListed fails unless each of some manifests is listed, or the store says that it is gone.
func (p *pruning) checkListed(ctx context.Context, names []string) error {
	for _, name := range names {
		if name == "" || slices.Contains(p.listed, name) {
			continue
		}
		if _, err := objects.Read(ctx, p.store, name); err == nil {
			return fmt.Errorf("%s has the backup %s, and does not list it; nothing was deleted", p.store, name)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (p *pruning) keep(ctx context.Context, manifest *Manifest) error {
	log, err := openLog(ctx, p.store, manifest)
	if err == nil {
		manifest.Parts, err = log.appendCopies(ctx, manifest.Parts)
	}
	for _, o := range manifest.objects() {
		p.needed[o.name] = true
	}
	return err
}

// release takes a nil manifest if that cannot be read.
func (p *pruning) release(name string, manifest *Manifest) {
	if p.old = append(p.old, name); manifest == nil {
		return
	}
	for _, o := range manifest.objects() {
		// One of an earlier format shares nothing.
		if p.released[o.name] = true; name == oldManifest {
			p.drop(o.name, o.bytes)
		}
	}
}

func (p *pruning) drop(name string, bytes int64) {
	p.unneeded, p.bytes = append(p.unneeded, name), p.bytes+bytes
}

// findUnneeded spares an object that nothing names, if it is newer than every manifest. It may be of one that is not listed yet.
func (p *pruning) findUnneeded(ctx context.Context) error {
	for _, name := range p.old {
		files, err := p.store.List(ctx, logDir(name))
		if err != nil {
			return err
		}
		for _, info := range files {
			p.drop(info.Name, info.Bytes)
		}
	}
	if err := p.dropAuditLogs(ctx); err != nil {
		return err
	}
	manifests, err := p.store.List(ctx, manifestsDir)
	if err != nil {
		return err
	}
	var newest time.Time
	for _, info := range manifests {
		if slices.Contains(p.listed, info.Name) && info.Modified.After(newest) {
			newest = info.Modified
		}
	}
	data, err := listData(ctx, p.store)
	for _, info := range data {
		isAccountedFor := p.released[info.Name] || !info.Modified.After(newest)
		if isAccountedFor && !p.needed[info.Name] && ownNames.MatchString(path.Base(info.Name)) {
			p.drop(info.Name, info.Bytes)
		}
	}
	return err
}
