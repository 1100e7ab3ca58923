package backup

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/storage/export"
	"shoal/internal/system/durable"
	"shoal/internal/system/objects"
	"shoal/internal/tools/client"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
	"shoal/internal/values/version"
)

// momentOf returns one of a cluster with a single table, whose copy is of some stamp.
func momentOf(follower string, stamp, copied topology.Stamp) *Manifest {
	return &Manifest{Follower: follower, TakenAt: time.Unix(int64(stamp), 0), Copies: map[catalog.TableID]Copy{1: {Stamp: copied}},
		Moment: &export.Moment{Stamp: stamp, Tables: []export.LoggedTable{{Name: "t", ID: 1}}}}
}

// storeMoment adds a file to a log, which names its forerunner only if that is given.
func storeMoment(t *testing.T, l changeLog, m *Manifest, after topology.Stamp, follows string) logFile {
	t.Helper()
	var draft drafts
	defer draft.discard()
	encoded, _ := json.Marshal(m)
	if err := draft.write(Part{}, func(w *partWriter) error { return w.add(append([]byte{momentRecord}, encoded...), 0) }); err != nil {
		t.Fatal(err)
	}
	f := logFile{Part: draft[0].Part, after: after, through: m.Moment.Stamp, Stretch: Stretch{m.TakenAt, m.TakenAt}, follows: follows}
	if m.Copies[1].Stamp == m.Moment.Stamp {
		f.copies = 1
	}
	f.File = path.Join(logDir(l.base.name), strings.TrimSuffix(f.name(), "-"))
	if err := l.store.Put(t.Context(), f.File, draft[0].file, f.Bytes); err != nil {
		t.Fatal(err)
	}
	return f
}

// Two followers end a file at one stamp, where only one of them has copied the table again.
func TestAMomentFollowsTheFilesOfItsOwnFollowerOrFails(t *testing.T) {
	for _, isNamed := range []bool{true, false} {
		ctx := t.Context()
		store, _ := objects.Open(t.TempDir(), nil)
		l := changeLog{store: store, base: momentOf("", 10, 10)}
		l.base.name = "backups/base"
		link := func(name string) string { return map[bool]string{true: name}[isNamed] }
		first := []logFile{storeMoment(t, l, momentOf("a", 20, 10), 10, link(backupLink)), storeMoment(t, l, momentOf("b", 20, 20), 10, link(backupLink))}
		second := []logFile{storeMoment(t, l, momentOf("a", 30, 10), 20, link(first[0].link())), storeMoment(t, l, momentOf("b", 31, 20), 20, link(first[1].link()))}
		check := func(i int) (chain []logFile, restoring, verifying error) {
			l, err := openLog(ctx, store, l.base)
			var m *Manifest
			if err == nil {
				m, chain, err = l.lastUpTo(ctx, second[i].Last)
			}
			if err == nil {
				err = moment{m, l, chain}.findParts(ctx)
			}
			return chain, err, (&verifier{store: store, checked: map[string]error{}}).verifyWithLog(ctx, l.base)
		}
		for i := range second {
			if chain, restoring, verifying := check(i); restoring != nil || verifying != nil || chain[0].File != first[i].File {
				t.Fatalf("follower %d has the chain %v: %v, %v", i, chain, restoring, verifying)
			}
		}
		if err := store.Delete(ctx, first[0].File); err != nil {
			t.Fatal(err)
		}
		if _, restoring, verifying := check(0); !errors.Is(restoring, errDamaged) || !errors.Is(verifying, errDamaged) {
			t.Errorf("with only the other's file, a restore gives %v, and verifying %v", restoring, verifying)
		}
	}
}

func TestNoReleaseThatWouldMisreadABackupAcceptsIt(t *testing.T) {
	store, _ := objects.Open(t.TempDir(), nil)
	for cluster, want := range map[version.Cluster]uint32{0: formatOfVersion7, version.V8: 6} {
		text, err := (&Manifest{Revised: true, Moment: &export.Moment{Version: cluster}}).encode()
		body, stored, decodeErr := durable.File{Version: format}.Decode(text)
		var raw Manifest
		if err = errors.Join(err, decodeErr, json.Unmarshal(body, &raw), objects.Write(t.Context(), store, "m", text)); err != nil {
			t.Fatal(err)
		}
		// Release 0.5.0 has format 5, and knows no rules.
		hasRule := slices.ContainsFunc(raw.Definitions, func(d client.Definition) bool { return d.Kind == client.Rule })
		if read, err := readManifest(t.Context(), store, "m"); stored != want || stored == 5 && !hasRule || err != nil || len(read.Definitions) > 0 {
			t.Errorf("cluster version %d gives the format %d, with %v: %v", cluster, stored, raw.Definitions, err)
		}
	}
}

func TestAMinuteStandsForItsStartUnlessNoBackupIsThatOld(t *testing.T) {
	ctx, dir, minute := t.Context(), t.TempDir(), time.Date(2026, 3, 1, 14, 5, 0, 0, time.UTC)
	d, err := Options{}.openDestination(ctx, dir, false)
	if err != nil {
		t.Fatal(err)
	}
	defer d.lock.release()
	early, late := minute.Add(-time.Hour+3*time.Second), minute.Add(6500*time.Millisecond)
	if err := errors.Join(d.finish(ctx, &Manifest{TakenAt: early}), d.finish(ctx, &Manifest{TakenAt: late})); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		named  time.Time
		length time.Duration
		want   time.Time
	}{{minute, time.Minute, early}, {minute.Add(-time.Hour), time.Minute, early}, {late.Truncate(time.Second), time.Second, late}} {
		o := Options{Moment: c.named, At: c.named.Add(c.length - 1)}
		store, names, _ := o.openBackups(ctx, dir)
		if chosen, err := o.chooseMoment(ctx, store, names); err != nil || !chosen.TakenAt.Equal(c.want) {
			t.Errorf("the %v from %v gives %+v, %v", c.length, c.named, chosen.Manifest, err)
		}
	}
}

func TestAFollowerThatSavesNothingStillTakesItsBackupsOnTime(t *testing.T) {
	f := following{Follower: &Follower{progress: new(progress)}, base: momentOf("", 10, 10)}
	f.progress.noteSample(momentOf("a", 10+3600, 10))
	if !f.isSpent(time.Hour) || f.isSpent(2*time.Hour) {
		t.Error("the time for a backup does not go by the cluster's clock")
	}
}

func TestAFollowerNoticesThatOneOfItsFilesHasGone(t *testing.T) {
	for lost := range 2 {
		store, _ := objects.Open(t.TempDir(), nil)
		l := changeLog{store: store, base: momentOf("", 10, 10)}
		files := []logFile{storeMoment(t, l, momentOf("a", 20, 10), 10, backupLink)}
		files = append(files, storeMoment(t, l, momentOf("a", 30, 10), 20, files[0].link()))
		check := func() error {
			return (&logWriter{Follower: &Follower{store: store}, base: l.base, savedFile: files[1].link()}).checkSaved(t.Context())
		}
		if err := errors.Join(check(), store.Delete(t.Context(), files[lost].File)); err != nil {
			t.Fatal(err)
		}
		if err := check(); !errors.Is(err, errDamaged) {
			t.Errorf("with file %d gone, it gives %v", lost, err)
		}
	}
}

func TestAnUnmarkedLogCallsForANewBackupOnlyIfItWasThereAtTheStart(t *testing.T) {
	for inherited, want := range map[string]error{"backups/base": errUnmarked, "backups/earlier": nil} {
		w := logWriter{Follower: &Follower{inherited: inherited}, base: momentOf("", 10, 10), last: momentOf("other", 20, 10), sampler: &sampler{follower: "own"}}
		w.base.name = "backups/base"
		if err := w.checkStart(t.Context()); !errors.Is(err, want) {
			t.Errorf("a follower that started on %s gives %v", inherited, err)
		}
	}
}

func TestAClusterWithNoMarksIsInDoubtOnceItReturnsUnseen(t *testing.T) {
	var w watch
	first, second, began := map[string]any{}, map[string]any{}, time.Unix(1000, 0)
	for i, step := range []struct {
		connection map[string]any
		after      time.Duration
		want       error
	}{{first, 0, nil}, {first, time.Minute, nil}, {second, time.Minute + time.Second, nil}, {map[string]any{}, 2 * time.Minute, errUnmarked}, {second, 2 * time.Minute, errUnmarked}} {
		if err := w.note(step.connection, began.Add(step.after)); !errors.Is(err, step.want) {
			t.Errorf("snapshot %d gives %v", i, err)
		}
	}
}

func TestAFollowerTakesOneBackupForANewClusterVersion(t *testing.T) {
	f, newer := following{Follower: &Follower{progress: new(progress)}, base: momentOf("", 10, 10)}, momentOf("a", 11, 10)
	newer.Moment.Version = version.V8
	f.progress.noteSample(newer)
	before := f.isSpent(time.Hour)
	if f.ownVersion = version.V8; !before || f.isSpent(time.Hour) {
		t.Error("it takes none, or answers each backup of the release before with another")
	}
}

// This is a known issue, so the test is expected to fail. A node of release 0.6.0 takes no marks, which leaves only the watch.
func TestAClusterWithNoMarksIsInDoubtHoweverSoonItReturns(t *testing.T) {
	var w watch
	began := time.Unix(1000, 0)
	if w.note(map[string]any{}, began) == nil && w.note(map[string]any{}, began.Add(3*time.Second)) == nil {
		t.Skip("expected to fail: the follower goes on")
	}
	t.Error("this now passes: make it a plain test, and remove the known issue")
}

func TestAnUnfinalizedClusterIsKnownToBePutBackHoweverSoonItReturns(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1, nodetest.Unfinalized)
	store, err := objects.Open(t.TempDir(), os.Getenv)
	if err != nil {
		t.Fatal(err)
	}
	w := logWriter{Follower: &Follower{store: store}, last: momentOf("", 10, 10), sampler: &sampler{follower: "own"}}
	wentBack := func(stamp topology.Stamp) (isKnown bool) {
		next := momentOf("own", stamp, 10)
		c.Eventually(func(ctx context.Context) error {
			err := w.leaveMark(ctx, c.Connect(0), next)
			if isKnown = errors.Is(err, errWentBack); isKnown {
				return nil
			}
			return err
		})
		w.last = next
		return isKnown
	}
	first := wentBack(20)
	c.Crash(0)
	image := c.CopyDisk(0)
	c.Restart(0)
	if first || wentBack(30) {
		t.Fatal("a restart is taken for a return to an image")
	}
	c.Crash(0)
	c.RollBackVolume(0, image)
	c.Restart(0)
	if !wentBack(40) {
		t.Error("the follower goes on")
	}
}
