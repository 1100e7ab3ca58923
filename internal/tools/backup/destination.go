package backup

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"shoal/internal/storage/export"
	"shoal/internal/storage/segment"
	"shoal/internal/system/durable"
	"shoal/internal/system/objects"
	"shoal/internal/tools/client"
)

// All the backups in one place share its objects, whose names follow from their contents.
const (
	manifestsDir, partsDir, segmentsDir = "backups", "parts", "segments"
	// nameLayout gives a manifest its name. Some shared folders take no colon.
	nameLayout = "20060102T150405.000000Z"
	// oldManifest is that of a backup before format 4, which had a folder to itself.
	oldManifest = "manifest"
)

// listData returns the objects that manifests of this format may name.
func listData(ctx context.Context, store objects.Store) ([]objects.Info, error) {
	parts, err := store.List(ctx, partsDir)
	if err != nil {
		return nil, err
	}
	segments, err := store.List(ctx, segmentsDir)
	return append(parts, segments...), err
}

// listManifests returns their names, in the order in which their backups were taken.
func listManifests(ctx context.Context, store objects.Store) (names []string, hasOtherFiles bool, _ error) {
	top, err := store.List(ctx, "")
	if err != nil {
		return nil, false, err
	}
	listed, err := objects.ListTwice(ctx, store, manifestsDir)
	for _, info := range append(top, listed...) {
		if _, timed := namedFor(info.Name); timed || info.Name == oldManifest {
			names = append(names, info.Name)
		}
	}
	return inSuccession(ctx, store, names), len(top) > 0, err
}

// inSuccession moves behind the last of some names those that have come since. Release 0.4.0 gives them
// their own times, even after one in the future. A manifest that cannot be read stays last, and fails whoever needs it.
func inSuccession(ctx context.Context, store objects.Store, names []string) []string {
	if len(names) < 2 {
		return names
	}
	last, err := readManifest(ctx, store, names[len(names)-1])
	if err != nil || last.Follows == nil {
		return names
	}
	since := slices.DeleteFunc(namedFrom(last.TakenAt, names[:len(names)-1]), func(name string) bool { return slices.Contains(last.Follows, name) })
	return append(slices.DeleteFunc(names, func(name string) bool { return slices.Contains(since, name) }), since...)
}

func namedFrom(at time.Time, names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		named, _ := namedFor(name)
		return named.Before(at)
	})
}

// namedFor returns the time in a manifest's name. That is the backup's own, or a later one if the clocks have been put back.
func namedFor(name string) (time.Time, bool) {
	name, inPlace := strings.CutPrefix(name, manifestsDir+"/")
	at, err := time.Parse(nameLayout, name)
	return at, inPlace && err == nil
}

// openBackups fails unless there is at least one.
func (o Options) openBackups(ctx context.Context, address string) (_ objects.Store, manifests []string, _ error) {
	store, err := objects.Open(address, o.Env)
	if err == nil {
		manifests, _, err = listManifests(ctx, store)
	}
	if err == nil && len(manifests) == 0 {
		err = fmt.Errorf("%s has no manifest: it holds no backup, or the backup did not finish", address)
	}
	return store, manifests, err
}

func readManifest(ctx context.Context, store objects.Store, name string) (*Manifest, error) {
	manifest := &Manifest{name: name}
	text, err := objects.Read(ctx, store, name)
	if err == nil {
		text, manifest.version, err = durable.File{Path: name, Version: format}.Decode(text)
	}
	if err == nil {
		err = json.Unmarshal(text, manifest)
	}
	if err != nil {
		return nil, fmt.Errorf("a backup's manifest cannot be used: %w", err)
	}
	manifest.Definitions = slices.DeleteFunc(manifest.Definitions, func(d client.Definition) bool { return d == needsRevised })
	return manifest, checkKinds(manifest.Definitions)
}

// choose returns the newest backup, or the newest up to Moment. One after that and up to At serves only if there is no other,
// or if those are within a second, to which the time of a backup is cut when it is shown.
func (o Options) choose(ctx context.Context, store objects.Store, manifests []string) (chosen *Manifest, err error) {
	if o.At.IsZero() {
		return readManifest(ctx, store, manifests[len(manifests)-1])
	}
	if !o.Moment.IsZero() && o.At.Sub(o.Moment) > time.Second {
		chosen, err = newestUpTo(ctx, store, manifests, o.Moment)
	}
	if chosen == nil && err == nil {
		chosen, err = newestUpTo(ctx, store, manifests, o.At)
	}
	if chosen == nil && err == nil {
		err = fmt.Errorf("%s has no backup from %s or earlier; see shoal backup list", store, o.At.UTC().Format(time.RFC3339))
	}
	return chosen, err
}

// newestUpTo returns nil if there is no backup from a time or earlier.
func newestUpTo(ctx context.Context, store objects.Store, manifests []string, at time.Time) (chosen *Manifest, _ error) {
	for _, name := range slices.Backward(manifests) {
		named, _ := namedFor(name)
		if chosen != nil && !named.After(chosen.TakenAt) {
			break
		}
		manifest, err := readManifest(ctx, store, name)
		if err != nil && !named.After(at) {
			return nil, err
		} else if err == nil && !manifest.TakenAt.After(at) && (chosen == nil || manifest.TakenAt.After(chosen.TakenAt)) {
			chosen = manifest
		}
	}
	return chosen, nil
}

// List visits the backups at an address, oldest first. It goes on past a manifest that cannot be read, and then fails.
func List(ctx context.Context, address string, options Options, visit func(*Manifest)) error {
	store, names, failures := options.openBackups(ctx, address)
	for _, name := range names {
		manifest, err := readManifest(ctx, store, name)
		if failures = errors.Join(failures, err); err == nil {
			log, err := openLog(ctx, store, manifest)
			if err == nil {
				manifest.Followed, err = log.stretches(ctx)
			}
			failures = errors.Join(failures, err)
			visit(manifest)
		}
	}
	return failures
}

// destination is where one backup is being written. Any goroutine may use it.
type destination struct {
	store objects.Store
	lock  *lock
	// cluster is the id of the one that is being backed up.
	cluster string
	// follows has the names of the manifests at the start.
	follows []string
	// present has the size of each object, by its name.
	present sync.Map
	// doubted has the last parts of the names that a pruning's requests may yet delete.
	doubted []string
	// segments has one of the ids that were present at the start, for each origin.
	segments map[segment.Origin]segment.ID
	added    atomic.Int64
	// earlier has those of the last backup's series parts that are there whole, by their outlines.
	earlier map[string]Part
}

// openDestination keeps others from pruning it, until its lock is released. Unless it may have some of the data, that is not looked for.
func (o Options) openDestination(ctx context.Context, address string, mayHaveData bool) (_ *destination, err error) {
	d := new(destination)
	if d.store, err = objects.Open(address, o.Env); err != nil {
		return nil, err
	}
	manifests, hasOtherFiles, err := listManifests(ctx, d.store)
	if err != nil {
		return nil, err
	} else if hasOtherFiles && len(manifests) == 0 {
		return nil, fmt.Errorf("%s has other files, and no backup; backups need a place of their own", address)
	}
	if d.lock, err = lockForBackup(ctx, d.store); err != nil {
		return nil, err
	}
	// A lock that lapses in between must not hide a deletion.
	d.doubted, _, err = d.lock.others(ctx, deletingKind)
	var listed []objects.Info
	if err == nil && mayHaveData {
		listed, err = listData(ctx, d.store)
	}
	if err != nil {
		d.lock.release()
		return nil, err
	}
	d.segments = map[segment.Origin]segment.ID{}
	for _, info := range listed {
		if slices.Contains(d.doubted, path.Base(info.Name)) {
			continue
		}
		d.present.Store(info.Name, info.Bytes)
		if id, err := hex.DecodeString(path.Base(info.Name)); err == nil && len(id) == len(segment.ID{}) {
			d.segments[segment.ID(id).Origin()] = segment.ID(id)
		}
	}
	if len(manifests) > 0 {
		d.follows = manifests
		d.noteEarlier(ctx, manifests[len(manifests)-1])
	}
	return d, nil
}

// noteEarlier ignores a manifest that cannot be read, which only makes the backup larger.
func (d *destination) noteEarlier(ctx context.Context, name string) {
	manifest, err := readManifest(ctx, d.store, name)
	if err != nil {
		return
	}
	d.earlier = map[string]Part{}
	for _, part := range manifest.Parts {
		if part.Outline != "" && !slices.ContainsFunc(part.objects(), func(o object) bool { return !d.has(o.name, o.bytes) }) {
			d.earlier[part.Outline] = part
		}
	}
}

var errForeign = errors.New("of another cluster, or another copy of this one; choose another place, or give --take-over if this cluster has replaced that one")

// claim refuses to follow another cluster's backup. A restore would take this one for it, and a pruning would let it go.
func (d *destination) claim(ctx context.Context, target client.Target, takeOver bool) error {
	err := target.Retry(ctx, 0, func(connection *pgx.Conn) error {
		return connection.QueryRow(ctx, "SELECT cluster_id FROM shoal.cluster").Scan(&d.cluster)
	})
	if err != nil || takeOver {
		return err
	}
	names, _, err := listManifests(ctx, d.store)
	for _, name := range slices.Backward(names) {
		newest, err := readManifest(ctx, d.store, name)
		if err != nil {
			continue
		}
		isOwn := newest.Cluster == "" || newest.Cluster == d.cluster
		if isOwn {
			isOwn, err = ownsBackup(ctx, target, newest)
		}
		if !isOwn && err == nil {
			return fmt.Errorf("the newest backup in %s is %w", d.store, errForeign)
		}
		return err
	}
	return err
}

// ownsBackup reports false if the cluster is a copy from before a backup.
func ownsBackup(ctx context.Context, target client.Target, m *Manifest) (isOwn bool, _ error) {
	if !m.Noted {
		return true, nil
	}
	err := target.Retry(ctx, 0, func(connection *pgx.Conn) error {
		return connection.QueryRow(ctx, "SELECT shoal.owns_backup($1)", m.TakenAt).Scan(&isOwn)
	})
	return isOwn, err
}

func (d *destination) has(name string, size int64) bool {
	known, _ := d.present.Load(name)
	return known == size
}

// renameSegments points a page at the files that its cluster was restored from, where those are present.
func (d *destination) renameSegments(page *export.Page) {
	for i, part := range page.Segments {
		if id, found := d.segments[part.ID.Origin()]; found && d.has(segmentObject(id.String()), part.Bytes) {
			page.Segments[i].ID = id
		}
	}
}

// put skips an object that is there already.
func (d *destination) put(ctx context.Context, name string, data io.ReaderAt, size int64) error {
	if d.has(name, size) {
		return nil
	}
	if slices.Contains(d.doubted, path.Base(name)) {
		if err := d.lock.outwait(ctx, deletingKind+path.Base(name)); err != nil {
			return fmt.Errorf("waiting until no request of a pruning can still delete %s: %w", name, err)
		}
	}
	if err := d.store.Put(ctx, name, data, size); err != nil {
		return err
	}
	d.present.Store(name, size)
	d.added.Add(size)
	return nil
}

// finish makes the backup count.
func (d *destination) finish(ctx context.Context, manifest *Manifest) error {
	if len(d.follows) > 0 {
		manifest.Previous = d.follows[len(d.follows)-1]
	}
	manifest.Follows = namedFrom(manifest.TakenAt, d.follows)
	text, err := manifest.encode()
	if err != nil {
		return err
	}
	if err := objects.Sync(d.store, partsDir, segmentsDir); err != nil {
		return err
	}
	manifest.Added = d.added.Load() + int64(len(text)+len(manifest.auditLog))
	named := manifest.TakenAt
	if len(manifest.Follows) > 0 {
		named, _ = namedFor(slices.Max(manifest.Follows))
		// Two backups that run at once must not take one name.
		named = named.Add(time.Microsecond + rand.N(time.Second))
	}
	manifest.name = path.Join(manifestsDir, named.UTC().Format(nameLayout))
	if manifest.auditLog != nil {
		if err := objects.Write(ctx, d.store, auditObject(manifest.name), manifest.auditLog); err != nil {
			return err
		}
	}
	return d.lock.whileHeld(ctx, func(ctx context.Context) error { return objects.Write(ctx, d.store, manifest.name, text) })
}
