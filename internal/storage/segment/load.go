package segment

import (
	"slices"
	"sync"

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
	run          *run
	from         keys.Key
	chunks, days *table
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

// isLoaded reports whether a query can start on the part without reading.
func (p *openPart) isLoaded(q *Query) bool {
	switch {
	case !p.isAt(q.Device):
		return false
	case !p.has(q):
		return true
	case q.suitsDays(p.run):
		return p.days != nil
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
		p.run, p.from, p.chunks, p.days, p.position = nil, q.Device, nil, nil, 0
		if runs := p.index.from(sensor, q.Device); len(runs) > 0 {
			p.run, p.from = &runs[0], min(q.Device, runs[0].first)
		}
	}
	if !p.has(q) {
		return nil, 0, nil
	}
	held, at, level := &p.chunks, p.run.chunks, chunkLevel
	if coarse && q.suitsDays(p.run) {
		held, at, level = &p.days, p.run.days, dayLevel
	}
	if *held == nil {
		source := files
		if p.wide && at.size < tablePieceBytes/2 {
			source = Files{Source: Buffered{files, files.Cache, tablePieceBytes}, Cache: files.Cache}
		}
		if *held, err = source.table(p.Ref, at); err != nil {
			return nil, 0, err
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

// loadAhead loads the last few parts of some items side by side. It takes more each time, as a query that has gone
// far will likely go on. A part that fails does so again once it is needed.
func (r *Reader) loadAhead(pending []item) {
	const mostAhead, growth = 32, 4
	var loading sync.WaitGroup
	count, files := r.ahead, Files{Source: r.files.Source, Cache: r.files.Cache}
	r.ahead = min(growth*count, mostAhead)
	if count == 1 {
		return
	}
	defer r.files.pause(slices.ContainsFunc(r.parts, func(p openPart) bool { return p.Bin.IsArchive() }))()
	for i, started := len(pending)-1, 0; i >= 0 && started < count; i-- {
		if p := &r.parts[pending[i].part]; pending[i].level == partLevel && !p.isLoaded(&r.query) {
			loading.Go(func() { _, _, _ = p.rows(files, r.sensor, &r.query, true) })
			started++
		}
	}
	loading.Wait()
}
