package segment

import (
	"errors"
	"slices"
	"sort"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sync/errgroup"

	"shoal/internal/contract/scan"
	"shoal/internal/values/keys"
)

// This file loads what Across reads. A long window has many parts, each of which may be in a bucket, so it waits for them together.

// sideBySide loads something of each of some segments. A few that lie on this machine take turns, unless cores are spare.
func (f Files) sideBySide(refs []Ref, load func(files Files, i int) error) error {
	const fewLocal, mostLocal, mostInBucket = 16, 32, 128
	var loading errgroup.Group
	loading.SetLimit(mostLocal)
	inBucket := slices.ContainsFunc(refs, func(ref Ref) bool { return ref.Bin.IsArchive() })
	switch {
	case inBucket:
		loading.SetLimit(mostInBucket)
	case len(refs) <= fewLocal && (len(refs) <= 2 || f.Task.SpareCores() <= 0) && !slices.ContainsFunc(refs, func(ref Ref) bool { return !f.holds(ref.ID) }):
		for i := range refs {
			if err := load(f, i); err != nil {
				return err
			}
		}
		return nil
	}
	defer f.pause(inBucket)()
	var failed atomic.Bool
	for i := 0; i < len(refs) && !failed.Load(); i++ {
		loading.Go(func() error {
			err := load(Files{Source: f.Source, Cache: f.Cache}, i)
			failed.CompareAndSwap(false, err != nil)
			return err
		})
	}
	return loading.Wait()
}

var errNotHeld = errors.New("some frames of a segment have not been read")

// ReadFrames implements Source.
func (held heldSpans) ReadFrames(ref Ref, frames []byte, offset int64) error {
	if copy(frames, held.find(frameSpan{Ref: ref, from: offset, to: offset + int64(len(frames))})) < len(frames) {
		return errNotHeld
	}
	return nil
}

// cachedOnly returns Files in which all that is not in the cache fails to load at once.
func (f Files) cachedOnly() Files {
	return Files{Source: heldSpans(nil), Cache: f.Cache, isProbe: true}
}

// loadedRun has no roster if the run has no totals.
type loadedRun struct {
	*run
	roster *roster
}

// loadRuns returns for each part at most so many of a sensor name's runs that overlap a span and a window.
func (f Files) loadRuns(sensor string, parts []Part, span keys.Span, window scan.Window, most int) ([][]loadedRun, error) {
	loaded := make([][]loadedRun, len(parts))
	load := func(files Files, i int) error {
		x, err := files.index(parts[i].Ref)
		if err != nil {
			return err
		}
		own := parts[i].Span.Intersect(span)
		runs := x.from(sensor, own.Start)
		loaded[i] = loaded[i][:0]
		for k := 0; k < len(runs) && runs[k].first < own.End && len(loaded[i]) < most && err == nil; k++ {
			if r := (loadedRun{run: &runs[k]}); overlap(r.window, window) {
				if r.run.roster.size > 0 {
					r.roster, err = files.roster(parts[i].Ref, r.run.roster)
				}
				loaded[i] = append(loaded[i], r)
			}
		}
		return err
	}
	var uncached []int
	var refs []Ref
	for i := range parts {
		if load(f.cachedOnly(), i) != nil {
			uncached, refs = append(uncached, i), append(refs, parts[i].Ref)
		}
	}
	return loaded, f.sideBySide(refs, func(files Files, i int) error { return load(files, uncached[i]) })
}

// HasTotals guesses, from each part's first run in a span, whether totals would serve most of a query's window.
func (f Files) HasTotals(sensor string, parts []Part, span keys.Span, q Query) (bool, error) {
	loaded, err := f.loadRuns(sensor, parts, span, q.Window, 1)
	if err != nil {
		return false, err
	}
	var with, without float64
	for _, r := range slices.Concat(loaded...) {
		w, sum := intersect(r.window, q.Window), &without
		if r.roster != nil && slices.ContainsFunc(r.roster.levels[:], func(l totalsLevel) bool { return l.count > 0 && q.takesCells(l.width) }) {
			sum = &with
		}
		*sum += float64(uint64(w.To - w.From))
	}
	return with > without, nil
}

// wantedPage is a page of a run's totals, of which the cells in a window are wanted.
type wantedPage struct {
	ref Ref
	// run is a position among those of an Across.
	run    int
	at     extent
	grid   grid
	window scan.Window
}

func (p *wantedPage) key() cacheKey {
	return cacheKey{id: p.ref.ID, offset: p.at.offset, size: cellPageSize}
}

// cellPage is those of a page's cells that have readings. It is immutable.
type cellPage []scan.Summary

func (p cellPage) within(window scan.Window) []scan.Summary {
	p = p[sort.Search(len(p), func(i int) bool { return p[i].FirstTime >= window.From }):]
	return p[:sort.Search(len(p), func(i int) bool { return p[i].LastTime > window.To })]
}

// readPages visits the wanted cells. Those of a line's runs lie together, and so share their reads.
func (a *Across) readPages(files Files, need scan.Need, visit func(uint8, []scan.Summary) error) error {
	missing := a.pages[:0]
	for _, p := range a.pages {
		if kept, found := files.Cache.get(p.key()).(cellPage); !found {
			missing = append(missing, p)
		} else if err := visit(a.runs[p.run].classes[0], kept.within(p.window)); err != nil {
			return err
		}
	}
	if a.Keeps {
		need = cellFields
	}
	for len(missing) > 0 {
		count, held, err := files.fetchPages(missing)
		for i := 0; i < count && err == nil; i++ {
			var cells cellPage
			if cells, err = a.decode(held, files.Cache, &missing[i], need); err == nil {
				err = visit(a.runs[missing[i].run].classes[0], cells.within(missing[i].window))
			}
		}
		if err != nil {
			return err
		}
		missing = missing[count:]
	}
	return nil
}

// fetchPages reads the first few of some pages.
func (f Files) fetchPages(pages []wantedPage) (count int, held heldSpans, _ error) {
	for bytes := int64(0); count < len(pages) && bytes < mostAheadBytes/2; count++ {
		p := &pages[count]
		from, to := p.ref.framesOf(p.at)
		held, bytes = append(held, frameSpan{Ref: p.ref, from: from, to: to}), bytes+p.at.size
	}
	held = joinSpans(held)
	refs := make([]Ref, len(held))
	for i := range held {
		refs[i] = held[i].Ref
	}
	return count, held, f.sideBySide(refs, func(files Files, i int) error {
		held[i].data = make([]byte, max(held[i].to-held[i].from, 0))
		return files.ReadFrames(refs[i], held[i].data, held[i].from)
	})
}

// decode returns cells that are valid until the next call.
func (a *Across) decode(held heldSpans, cache *Cache, p *wantedPage, need scan.Need) (cellPage, error) {
	encoded, frames, err := read(held, p.ref, p.at, a.frames)
	if a.frames = frames; err != nil {
		return nil, err
	}
	cells, err := a.coder.readCells(encoded, p.grid, need)
	if err != nil {
		return nil, errMalformed(p.ref)
	}
	if a.Keeps {
		cache.put(p.key(), cellPage(slices.Clone(cells)), int64(len(cells))*int64(unsafe.Sizeof(cells[0])))
	}
	return cells, nil
}
