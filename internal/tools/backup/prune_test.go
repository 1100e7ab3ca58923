package backup

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"shoal/internal/system/objects"
)

// forgetful leaves an object out of its lists, so many times.
type forgetful struct {
	objects.Store
	hidden string
	times  int
}

func (f *forgetful) List(ctx context.Context, dir string) ([]objects.Info, error) {
	listed, err := f.Store.List(ctx, dir)
	return slices.DeleteFunc(listed, func(info objects.Info) bool {
		if info.Name != f.hidden || f.times == 0 {
			return false
		}
		f.times--
		return true
	}), err
}

func TestAPruningDeletesNothingOfABackupThatIsNotListed(t *testing.T) {
	ctx, dir, now := t.Context(), t.TempDir(), time.Now()
	var manifests []string
	for i := range 3 {
		d, err := Options{}.openDestination(ctx, dir, true)
		if err != nil {
			t.Fatal(err)
		}
		m := &Manifest{TakenAt: now.Add(time.Duration(i-3) * time.Hour), Parts: []Part{{File: fmt.Sprintf("%s/%064d", partsDir, i), Bytes: 1}}}
		for _, err := range []error{
			d.put(ctx, m.Parts[0].File, strings.NewReader("x"), 1), d.finish(ctx, m),
			os.Chtimes(filepath.Join(dir, m.Parts[0].File), m.TakenAt, m.TakenAt), os.Chtimes(filepath.Join(dir, m.name), m.TakenAt, m.TakenAt),
		} {
			if err != nil {
				t.Fatal(err)
			}
		}
		d.lock.release()
		manifests = append(manifests, m.name)
	}
	store, _ := objects.Open(dir, nil)
	for _, hidden := range manifests {
		for _, times := range []int{1, 100} {
			p := pruning{store: &forgetful{store, hidden, times}, needed: map[string]bool{}, released: map[string]bool{}}
			err := p.sortBackups(ctx, nil, now.AddDate(0, 0, -1))
			if err == nil {
				err = p.findUnneeded(ctx)
			}
			if p.unneeded != nil || p.old != nil || times == 1 && err != nil {
				t.Errorf("with %s unlisted %d times, it would delete %q and %q: %v", hidden, times, p.old, p.unneeded, err)
			}
		}
	}
}
