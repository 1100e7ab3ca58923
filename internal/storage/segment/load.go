package segment

import (
	"slices"
	"sort"
	"sync"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/prefetch"
	"shoal/internal/values/keys"
)

// tablePieceBytes is how much is read at once of neighbouring runs' small tables.
const tablePieceBytes = 8 * FrameBytes

// openPart is a part, with what has been loaded of the run that was read last.
type openPart struct {
	Part
	index *index
	// run is the first of the sensor that ends at or after the devices from from on, or nil.
	run    *run
	from   keys.Key
	chunks *table
	days   heldDays
	// pages is that of the chunks' table, once that or one made from it is loaded.
	pages []int64
	// position is that of the last device that was found in the run.
	position int
	// wide says that the next runs will likely be read too.
	wide bool
}

func (p *openPart) isAt(device keys.Key) bool {
	return p.index != nil && p.from <= device && (p.run == nil || device <= p.run.last)
}

// has reports whether the run may have readings for a query. The part must be at its device.
func (p *openPart) has(q *Query) bool {
	return p.run != nil && p.run.first <= q.Device && overlap(p.run.window, q.Window)
}

// isLoaded reports whether rows would read nothing.
func (p *openPart) isLoaded(q *Query, coarse bool) bool {
	switch {
	case !p.isAt(q.Device):
		return false
	case !p.has(q):
		return true
	case coarse && q.suitsDays(p.run):
		return p.days.find(q.calendar) != nil
	}
	return p.chunks != nil
}

// rows returns the query's device's chunks or, if coarse is set and they suit it, its days.
func (p *openPart) rows(files Files, sensor string, q *Query, coarse bool) (_ []row, _ level, err error) {
	if !p.isAt(q.Device) {
		if p.index == nil {
			if p.index, err = files.index(p.Ref); err != nil {
				return nil, 0, err
			}
		}
		p.run, p.from, p.chunks, p.days, p.position = nil, q.Device, nil, heldDays{}, 0
		if runs := p.index.from(sensor, q.Device); len(runs) > 0 {
			p.run, p.from = &runs[0], min(q.Device, runs[0].first)
		}
	}
	if !p.has(q) {
		return nil, 0, nil
	}
	held, at, level, merged := &p.chunks, p.run.chunks, chunkLevel, calendar{}
	if coarse && q.suitsDays(p.run) {
		if held, level = p.days.place(q.calendar), dayLevel; q.calendar == utcDays {
			at = p.run.days
		} else {
			merged = q.calendar
		}
	}
	if *held == nil {
		source := files
		if p.wide && at.size < tablePieceBytes/2 {
			source = Files{Source: Buffered{files, files.Cache, tablePieceBytes}, Cache: files.Cache}
		}
		if *held, err = source.table(p.Ref, at, merged); err != nil {
			return nil, 0, err
		}
		if at == p.run.chunks {
			p.pages = (*held).pages
		}
	}
	t, found := *held, true
	if next := p.position + 1; next < len(t.devices) && t.devices[next] == q.Device {
		p.position = next
	} else if p.position >= len(t.devices) || t.devices[p.position] != q.Device {
		p.position, found = slices.BinarySearch(t.devices, q.Device)
	}
	if !found {
		return nil, 0, nil
	}
	// A reader of many parts comes back to each only after all the others.
	if next := int(t.starts[p.position+1]); next < len(t.rows) {
		prefetch.Slice(t.rows[next : next+1])
	}
	return t.rows[t.starts[p.position]:t.starts[p.position+1]], level, nil
}

// rowsWithin returns those of one device's that overlap both of two windows.
func rowsWithin(rows []row, a, b scan.Window) []row {
	rows = rows[sort.Search(len(rows), func(k int) bool { return rows[k].LastTime >= max(a.From, b.From) }):]
	for i := range rows {
		if rows[i].FirstTime > min(a.To, b.To) {
			return rows[:i]
		}
	}
	return rows
}

// loadAhead loads the last few parts of some items side by side, as rows does. It takes more each time, as a query that has gone
// far will likely go on. A part that fails does so again once it is needed.
func (r *Reader) loadAhead(pending []item, coarse bool) {
	mostAhead, growth := 32, 4
	inBucket := slices.ContainsFunc(pending, func(x item) bool { return r.parts[x.part].Bin.IsArchive() })
	if inBucket {
		mostAhead, growth = 128, 16
	}
	var loading sync.WaitGroup
	count, files := r.ahead, Files{Source: r.files.Source, Cache: r.files.Cache}
	if r.query.Summaries {
		// It has no limit that could end it early.
		count = mostAhead
	}
	if r.ahead = min(growth*count, mostAhead); count == 1 || len(pending) == 1 {
		return
	}
	defer r.files.pause(inBucket)()
	var started []int32
	for i := len(pending) - 1; i >= 0 && len(started) < count; i-- {
		x := pending[i]
		if p := &r.parts[x.part]; x.level > chunkLevel && !slices.Contains(started, x.part) && !p.isLoaded(&r.query, coarse) && (coarse || r.mayNeedChunks(x)) {
			loading.Go(func() { _, _, _ = p.rows(files, r.sensor, &r.query, coarse) })
			started = append(started, x.part)
		}
	}
	loading.Wait()
}

// mayNeedChunks is false for a part whose days are not loaded yet.
func (r *Reader) mayNeedChunks(x item) bool {
	p := &r.parts[x.part]
	if !p.isLoaded(&r.query, true) {
		return false
	}
	days, level, _ := p.rows(r.files, r.sensor, &r.query, true) // It reads nothing.
	return slices.ContainsFunc(rowsWithin(days, x.Window, r.query.Window), func(day row) bool {
		own := r.query.itemOf(&day, x.part, level)
		return own.level == dayLevel && (!r.query.Summaries || !r.summarizes(&own))
	})
}
