package backup

import (
	"context"
	"path"
	"regexp"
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
func Prune(ctx context.Context, address string, before time.Time, options Options) (done Pruned, _ error) {
	store, _, err := options.openBackups(ctx, address)
	if err != nil {
		return done, err
	}
	held, unneeded, err := lockForPruning(ctx, store)
	if err != nil {
		return done, err
	}
	defer held.endPruning(ctx)
	names, _, err := listManifests(ctx, store)
	if err != nil {
		return done, err
	}
	var old []string
	needed := map[string]bool{}
	var latest string
	for _, name := range names {
		if name != oldManifest {
			latest = max(latest, name)
		}
	}
	for i, name := range names {
		// The one with the latest name tells which is the newest.
		at, timed := namedFor(name)
		mayGo := i < len(names)-1 && (at.Before(before) || name != latest)
		if timed && at.Before(before) && mayGo {
			old = append(old, name)
			continue
		}
		manifest, err := readManifest(ctx, store, name)
		if err != nil {
			return done, err
		}
		isOld := manifest.TakenAt.Before(before) && mayGo
		if isOld && name != oldManifest {
			old = append(old, name)
			continue
		}
		log, err := openLog(ctx, store, manifest)
		if err == nil {
			manifest.Parts, err = log.appendCopies(ctx, manifest.Parts)
		}
		if err != nil {
			return done, err
		}
		for _, o := range manifest.objects() {
			needed[o.name] = true
		}
		// One of an earlier format shares nothing.
		if isOld {
			old = append(old, name)
			for _, part := range manifest.Parts {
				unneeded, done.Bytes = append(unneeded, part.File), done.Bytes+part.Bytes
			}
		}
	}
	for _, name := range old {
		files, err := store.List(ctx, logDir(name))
		if err != nil {
			return done, err
		}
		for _, info := range files {
			unneeded, done.Bytes = append(unneeded, info.Name), done.Bytes+info.Bytes
		}
	}
	listed, err := listData(ctx, store)
	for _, info := range listed {
		if !needed[info.Name] && ownNames.MatchString(path.Base(info.Name)) {
			unneeded, done.Bytes = append(unneeded, info.Name), done.Bytes+info.Bytes
		}
	}
	done.Removed, done.Kept = len(old), len(names)-len(old)
	// Manifests go first, so that every one that is left is whole.
	for _, doomed := range [][]string{old, unneeded} {
		if err == nil {
			err = options.each(ctx, len(doomed), func(ctx context.Context, i int) error {
				return held.whileHeld(ctx, func(ctx context.Context) error { return store.Delete(ctx, doomed[i]) })
			})
		}
	}
	if err == nil {
		for _, name := range old {
			objects.RemoveDir(store, logDir(name))
		}
	}
	return done, err
}
