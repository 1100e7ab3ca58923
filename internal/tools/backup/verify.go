package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"time"

	"shoal/internal/storage/corrections"
	"shoal/internal/storage/export"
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

// Verify checks every byte of the backups at an address or, if At is set, of one, and replays their changes. It returns how many are sound.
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
			if err = v.verifyWithLog(ctx, manifest); err == nil {
				sound++
			} else if !errors.Is(err, errDamaged) {
				return sound, errors.Join(failures, err)
			}
		}
		failures = errors.Join(failures, err)
	}
	return sound, failures
}

// verifyWithLog also checks a backup's later moments, as a restore would.
func (v *verifier) verifyWithLog(ctx context.Context, base *Manifest) error {
	log, err := openLog(ctx, v.store, base)
	if err != nil {
		return err
	}
	all := *base
	all.Parts = slices.Clone(base.Parts)
	for _, f := range log.files {
		all.Parts = append(all.Parts, f.Part)
	}
	// A file that cannot be read is named along with any other damage.
	all.Parts, err = log.appendCopies(ctx, all.Parts)
	if err = cmp.Or(v.verify(ctx, &all), err); err != nil {
		return err
	}
	for _, end := range log.ends() {
		if err := v.verifyBranch(ctx, log, end); err != nil {
			return err
		}
	}
	return nil
}

// verifyBranch finds the parts of each moment up to some file's last, and replays the changes of that one.
func (v *verifier) verifyBranch(ctx context.Context, log changeLog, end logFile) error {
	chain, err := log.leadingTo(ctx, end)
	if err != nil {
		return err
	}
	last, stored := moment{log: log, files: chain}, copies{}
	stored.note(log.base.asFirstMoment())
	err = last.eachFile(ctx, v.options.Streams, func(f logFile, file io.Reader) error {
		return f.eachMoment(file, nil, func(encoded []byte) (err error) {
			if last.Manifest, err = decodeMoment(encoded); err != nil {
				return err
			}
			stored.note(last.Manifest)
			if last.Parts, err = stored.partsFor(last.Manifest); err != nil {
				return log.base.damaged(err)
			}
			return nil
		})
	})
	if err != nil {
		return err
	}
	scratch := &staging{Store: v.store}
	defer scratch.discard()
	if err := last.replay(ctx, scratch, corrections.EveryTime, v.options.Streams); errors.Is(err, export.ErrMisfit) {
		return log.base.damaged(err)
	} else if err != nil {
		return fmt.Errorf("the changes after the backup of %s could not be checked: %w", log.base.TakenAt.UTC().Format(time.RFC3339), err)
	}
	return nil
}
