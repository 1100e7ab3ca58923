package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"time"

	"shoal/internal/system/durable"
	"shoal/internal/system/objects"
)

// verifier reads each object once, however many backups share it.
type verifier struct {
	store   objects.Store
	options Options
	checked map[string]error
}

// verify checks every byte of a backup.
func (v *verifier) verify(ctx context.Context, manifest *Manifest) error {
	all := manifest.objects()
	var unchecked []object
	for _, o := range all {
		if _, done := v.checked[o.name]; !done && (!v.options.SkipVerify || path.Dir(o.name) != segmentsDir) {
			unchecked, v.checked[o.name] = append(unchecked, o), nil
		}
	}
	results := make([]error, len(unchecked))
	err := v.options.each(ctx, len(unchecked), func(ctx context.Context, i int) error {
		body, err := v.store.Get(ctx, unchecked[i].name, 0, -1)
		if err == nil {
			defer body.Close()
			download := watchedReader{Reader: body}
			if results[i] = unchecked[i].check(&download); download.failure != nil {
				return fmt.Errorf("%s could not be read: %w", unchecked[i].name, download.failure)
			}
		} else if results[i] = err; !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	for i, o := range unchecked {
		v.checked[o.name] = results[i]
	}
	var failures []error
	for _, o := range all {
		if err := v.checked[o.name]; err != nil {
			failures = append(failures, err)
		}
	}
	if failures == nil {
		return nil
	}
	return manifest.damaged(errors.Join(failures...))
}

func (m *Manifest) damaged(cause error) error {
	return fmt.Errorf("the backup of %s is %w: %w", m.TakenAt.UTC().Format(time.RFC3339), errDamaged, cause)
}

// watchedReader remembers a failure to read, which says nothing of the bytes.
type watchedReader struct {
	io.Reader
	failure error
}

func (w *watchedReader) Read(data []byte) (int, error) {
	n, err := w.Reader.Read(data)
	if err != nil && err != io.EOF && !durable.IsFailing(err) {
		w.failure = err
	}
	return n, err
}

var errDamaged = errors.New("damaged or incomplete")

// Verify checks every byte of the backups at an address or, if At is set, of one. It returns how many are sound.
func Verify(ctx context.Context, address string, options Options) (sound int, failures error) {
	store, names, err := options.openBackups(ctx, address)
	if err != nil {
		return 0, err
	}
	if !options.At.IsZero() {
		chosen, err := options.choose(ctx, store, names)
		if err != nil {
			return 0, err
		}
		names = []string{chosen.name}
	}
	v := verifier{store, options, map[string]error{}}
	for _, name := range slices.Backward(names) {
		manifest, err := readManifest(ctx, store, name)
		if err == nil {
			err = manifest.addLog(ctx, store)
		}
		if err == nil {
			if err = v.verify(ctx, manifest); err == nil {
				sound++
			} else if !errors.Is(err, errDamaged) {
				return sound, errors.Join(failures, err)
			}
		}
		failures = errors.Join(failures, err)
	}
	return sound, failures
}
