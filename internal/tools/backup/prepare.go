package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"shoal/internal/storage/corrections"
	"shoal/internal/system/objects"
	"shoal/internal/tools/client"
)

// A later moment, or a choice of rows, is first made into a backup like any other. Its new parts are temporary files, and its
// segments are the stored ones. So all of it has been checked before the cluster is given anything.

// staging is a place of backups, and some parts that were made of its own.
type staging struct {
	objects.Store
	drafts
}

// Get implements objects.Store.
func (s *staging) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	i := slices.IndexFunc(s.drafts, func(w *partWriter) bool { return w.File == name })
	if i < 0 {
		return s.Store.Get(ctx, name, offset, length)
	} else if length < 0 {
		length = s.drafts[i].Bytes - offset
	}
	return io.NopCloser(io.NewSectionReader(s.drafts[i].file, offset, length)), nil
}

// add makes a part.
func (s *staging) add(part Part, fill func(*partWriter) error) (Part, error) {
	if err := s.write(part, fill); err != nil {
		return Part{}, err
	}
	return s.drafts[len(s.drafts)-1].Part, nil
}

// prepare returns what is to be restored, having checked every byte of it.
func (o Options) prepare(ctx context.Context, target client.Target, address string, store *staging) (_ *Manifest, err error) {
	if o.As != "" && len(o.Tables) != 1 || o.Where != "" && o.As == "" {
		return nil, errors.New("--as needs one --table, and --where needs both")
	}
	var names []string
	if store.Store, names, err = o.openBackups(ctx, address); err != nil {
		return nil, err
	}
	chosen, err := o.chooseMoment(ctx, store, names)
	if err != nil {
		return nil, err
	}
	manifest := chosen.Manifest
	if err := chosen.findParts(ctx); err != nil {
		return nil, err
	}
	if o.Tables != nil {
		if err := manifest.narrow(o.Tables); err != nil {
			return nil, err
		}
	}
	var aside *excerpt
	wanted := corrections.EveryTime
	if o.As != "" {
		target.Await(ctx)
		if aside, err = o.newExcerpt(ctx, target, manifest); err != nil {
			return nil, err
		} else if aside.readings != nil {
			wanted = aside.readings.window
		}
	}
	// The edits may leave few of the segments.
	check := verifier{store, Options{Streams: o.Streams, SkipVerify: true}, map[string]error{}}
	if err = check.verify(ctx, manifest); err == nil {
		err = chosen.replay(ctx, store, wanted, o.Streams)
	}
	if err == nil {
		err = manifest.admitNulls(ctx, store)
	}
	if err == nil && aside != nil {
		err = aside.take(ctx, store, manifest)
	}
	if check.options.SkipVerify = o.SkipVerify; err == nil {
		err = check.verify(ctx, manifest)
	}
	if err == nil {
		err = nameVectors(ctx, store, manifest)
	}
	return manifest, err
}

// chooseMoment returns the newest backup up to At, or the newest later moment up to Moment.
func (o Options) chooseMoment(ctx context.Context, store objects.Store, names []string) (moment, error) {
	chosen, err := o.choose(ctx, store, names)
	if err != nil || chosen.Moment == nil {
		return moment{Manifest: chosen}, err
	}
	at := o.Moment
	if at.IsZero() {
		at = o.At
	}
	// At may reach to the end of a second or a minute whose start is wanted.
	isTooLate := !at.IsZero() && chosen.TakenAt.After(at)
	// A backup is still followed until the next one's log has caught up.
	for _, name := range slices.Backward(names[:slices.Index(names, chosen.name)+1]) {
		if files, err := objects.ListTwice(ctx, store, logDir(name)); err != nil {
			return moment{}, err
		} else if len(files) == 0 {
			continue
		}
		base, err := readManifest(ctx, store, name)
		if err != nil {
			return moment{}, err
		}
		log, err := openLog(ctx, store, base)
		if err != nil {
			return moment{}, err
		}
		last := log.lastFile(at)
		if last == nil {
			continue
		} else if name != chosen.name && (base.Cluster != chosen.Cluster || !isTooLate && last.through <= chosen.Moment.Stamp) {
			break
		}
		m, files, err := log.lastUpTo(ctx, at)
		if err != nil {
			return moment{}, fmt.Errorf("%w; an earlier --at may still work", err)
		} else if isNear := isTooLate && at.Sub(m.TakenAt) <= LongestPause; name != chosen.name && !isNear && !m.TakenAt.After(chosen.TakenAt) {
			break
		}
		m.Claims, m.IsLater = base.Claims, true
		return moment{m, log, files}, nil
	}
	return moment{Manifest: chosen}, nil
}

// Lacks returns by how much a restored moment is earlier than the one that was asked for, if the log has a gap there or has ended.
func (o Options) Lacks(restored *Manifest) time.Duration {
	if gap := o.Moment.Sub(restored.TakenAt); restored.IsLater && !o.Moment.IsZero() && gap > LongestPause {
		return gap
	}
	return 0
}

// Overshoots returns by how much a restored backup is later than the time that was asked for.
func (o Options) Overshoots(restored *Manifest) time.Duration {
	if o.Moment.IsZero() {
		return 0
	}
	return max(restored.TakenAt.Sub(o.Moment), 0)
}
