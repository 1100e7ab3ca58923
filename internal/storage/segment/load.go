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

// table returns one that has its own devices. wide says that those of the next runs will likely be read too.
func (f Files) table(ref Ref, at extent, l layout, wide bool) (*table, error) {
	return cached(f, cacheKey{id: ref.ID, offset: at.offset}, func() (*table, error) {
		if wide && at.size < tablePieceBytes/2 {
			return loadTable(Buffered{f, f.Cache, tablePieceBytes}, ref, at, l)
		}
		return loadTable(f, ref, at, l)
	})
}

// topTable returns a run's days or, if it has none, its chunks.
func (f Files) topTable(ref Ref, r *run, wide bool) (*table, error) {
	if r.days.size > 0 {
		return f.table(ref, r.days, r.daysLayout(), wide)
	}
	return f.table(ref, r.chunks, layout{start: r.start}, wide)
}

// leaves fills the gaps in the tables of some neighbouring leaves, with one read.
func (f Files) leaves(ref Ref, leaves []leaf, devices []keys.Key, tables []*table) error {
	keyOf := func(i int) cacheKey { return cacheKey{id: ref.ID, offset: leaves[i].table.offset} }
	first, last := len(leaves), -1
	for i := range leaves {
		if tables[i] == nil {
			tables[i], _ = f.Cache.get(keyOf(i)).(*table)
		}
		if tables[i] == nil {
			first, last = min(first, i), i
		}
	}
	if last < 0 {
		return nil
	}
	start := leaves[first].table.offset
	return decodeTables(f, ref, extent{start, leaves[last].table.end() - start}, func(d *tableDecoder, encoded []byte) error {
		for i := first; i <= last; i++ {
			if l := &leaves[i]; tables[i] == nil {
				t, err := d.decode(encoded[l.table.offset-start:][:l.table.size], layout{start: l.chunks.offset, devices: devices})
				if err != nil {
					return err
				}
				tables[i] = t
				f.Cache.put(keyOf(i), t, t.bytes())
			}
		}
		return nil
	})
}

// mergedTable returns a run's days of a calendar that the file has no table of.
func (f Files) mergedTable(ref Ref, r *run, c calendar, wide bool) (*table, error) {
	return cached(f, cacheKey{id: ref.ID, offset: r.chunks.offset, variant: [4]int64{c.length, c.phase}}, func() (days *table, err error) {
		whole, devices := r.chunks, []keys.Key(nil)
		if last := len(r.leaves) - 1; last >= 0 {
			top, err := f.topTable(ref, r, wide)
			if err != nil {
				return nil, err
			}
			whole, devices = extent{r.leaves[0].table.offset, r.leaves[last].table.end() - r.leaves[0].table.offset}, top.devices
		}
		// A year has millions of chunks, so each table is merged while the processor's cache still holds it.
		err = decodeTables(f, ref, whole, func(d *tableDecoder, encoded []byte) error {
			d.merger.begin(c)
			if len(r.leaves) == 0 {
				if err := d.merge(encoded, layout{start: r.start}); err != nil {
					return err
				}
			}
			for i := range r.leaves {
				l := &r.leaves[i]
				if err := d.merge(encoded[l.table.offset-whole.offset:][:l.table.size], layout{start: l.chunks.offset, devices: devices}); err != nil {
					return err
				}
			}
			days = d.merger.table()
			return nil
		})
		return days, err
	})
}

// openPart is a part, with what has been loaded of the run that was read last.
type openPart struct {
	Part
	index *index
	// run is the first of the sensor that ends at or after the devices from from on, or nil.
	run  *run
	from keys.Key
	// chunks has a place for each of the run's leaves, or for its one table. devices are those of any of its tables.
	chunks  []*table
	days    heldDays
	devices []keys.Key
	// position is that of the last device that was found in the run.
	position int
	// wide says that the next runs will likely be read too.
	wide bool
}

func (p *openPart) isAt(device keys.Key) bool {
	return p.index != nil && p.from <= device && (p.run == nil || device <= p.run.last)
}

func (p *openPart) moveTo(files Files, sensor string, device keys.Key) (err error) {
	if p.isAt(device) {
		return nil
	}
	if p.index == nil {
		if p.index, err = files.index(p.Ref); err != nil {
			return err
		}
	}
	p.run, p.from, p.chunks, p.days, p.devices, p.position = nil, device, nil, heldDays{}, nil, 0
	if runs := p.index.from(sensor, device); len(runs) > 0 {
		p.run, p.from = &runs[0], min(device, runs[0].first)
	}
	return nil
}

// has reports whether the run may have readings for a query. The part must be at its device.
func (p *openPart) has(q *Query) bool {
	return p.run != nil && p.run.first <= q.Device && overlap(p.run.window, q.Window)
}

// tablesOf returns where the run's tables of chunks in a window belong, and the position of the first.
func (p *openPart) tablesOf(window scan.Window) (_ []*table, first int) {
	if p.chunks == nil {
		p.chunks = make([]*table, max(len(p.run.leaves), 1))
	}
	if len(p.run.leaves) == 0 {
		return p.chunks, 0
	}
	first, end := p.run.leavesIn(window)
	return p.chunks[first:end], first
}

// calendarOf returns that of the rows within an item, or the zero calendar if those are chunks.
func (p *openPart) calendarOf(q *Query, x *item) calendar {
	if x.level == partLevel {
		return q.calendarFor(p.run)
	}
	return calendar{}
}

// isLoaded reports whether the part has the tables of the rows within an item.
func (p *openPart) isLoaded(q *Query, x *item) bool {
	switch {
	case !p.isAt(q.Device):
		return false
	case !p.has(q):
		return true
	}
	if c := p.calendarOf(q, x); c.length > 0 {
		return p.days.find(c) != nil
	}
	tables, _ := p.tablesOf(intersect(x.Window, q.Window))
	return !slices.Contains(tables, nil)
}

// load makes that so.
func (p *openPart) load(files Files, sensor string, q *Query, x *item) (err error) {
	if err := p.moveTo(files, sensor, q.Device); err != nil || p.isLoaded(q, x) {
		return err
	}
	if c := p.calendarOf(q, x); c.length > 0 {
		var t *table
		if c == utcDays {
			t, err = files.topTable(p.Ref, p.run, p.wide)
		} else {
			t, err = files.mergedTable(p.Ref, p.run, c, p.wide)
		}
		if err == nil {
			p.days.keep(c, t)
			p.devices = t.devices
		}
		return err
	}
	tables, first := p.tablesOf(intersect(x.Window, q.Window))
	if len(p.run.leaves) > 0 {
		return files.leaves(p.Ref, p.run.leaves[first:][:len(tables)], p.devices, tables)
	}
	tables[0], err = files.table(p.Ref, p.run.chunks, layout{start: p.run.start}, p.wide)
	return err
}

// loadAll loads the days and all the chunks of a device's run.
func (p *openPart) loadAll(files Files, sensor string, device keys.Key) error {
	all := Query{Device: device, Window: everyTime, Summaries: true, calendar: utcDays}
	if err := p.load(files, sensor, &all, &item{Window: everyTime, level: partLevel}); err != nil {
		return err
	}
	return p.load(files, sensor, &all, &item{Window: everyTime, level: dayLevel})
}

// rowsOf returns a device's in a table of the run, which may be nil.
func (p *openPart) rowsOf(t *table, device keys.Key) []row {
	if t == nil {
		return nil
	}
	found := true
	if p.position >= len(t.devices) || t.devices[p.position] != device {
		if p.position++; p.position >= len(t.devices) || t.devices[p.position] != device {
			p.position, found = slices.BinarySearch(t.devices, device)
		}
	}
	if !found {
		return nil
	}
	// A reader of many tables comes back to each only after all the others.
	if next := int(t.starts[p.position+1]); next < len(t.rows) {
		prefetch.Slice(t.rows[next : next+1])
	}
	return t.of(p.position)
}

// appendItems appends the query's days or chunks within an item, oldest first. They must be loaded.
func (p *openPart) appendItems(dst []item, q *Query, x *item) []item {
	if !p.has(q) {
		return dst
	}
	var tables []*table
	if c := p.calendarOf(q, x); c.length > 0 {
		tables = []*table{p.days.find(c)}
	} else {
		tables, _ = p.tablesOf(intersect(x.Window, q.Window))
	}
	for _, t := range tables {
		rows := rowsWithin(p.rowsOf(t, q.Device), x.Window, q.Window)
		for i := range rows {
			own := item{rows[i].window(), &rows[i], x.part, chunkLevel}
			if x.level == dayLevel {
				own.Window = intersect(own.Window, x.Window)
			} else if rows[i].chunk.size == 0 && p.run.days.size > 0 {
				own.level = dayLevel
			}
			dst = append(dst, own)
		}
	}
	return dst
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

// loadAhead loads the last few parts of some items side by side. It takes more each time, as a query that has gone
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
	var resume func()
	var started []int32
	for i := len(pending) - 1; i >= 0 && len(started) < count; i-- {
		x := pending[i]
		if x.level <= chunkLevel || slices.Contains(started, x.part) {
			continue
		}
		if !coarse {
			x.Window, x.level = r.chunksNeeded(x), dayLevel
		}
		if p := &r.parts[x.part]; x.From <= x.To && p.load(files.cachedOnly(), r.sensor, &r.query, &x) != nil {
			if resume == nil {
				resume = r.files.pause(inBucket)
			}
			loading.Go(func() {
				// A query that takes no summaries is sure to need the leaves below its days.
				if q := &r.query; p.load(files, r.sensor, q, &x) == nil && inBucket && !q.Summaries && q.Settles == nil {
					_ = p.load(files, r.sensor, q, &item{Window: x.Window, level: dayLevel})
				}
			})
			started = append(started, x.part)
		}
	}
	if loading.Wait(); resume != nil {
		resume()
	}
}

// chunksNeeded covers the days of an item for which the query may need the chunks. It is empty for a part whose days are not loaded yet.
func (r *Reader) chunksNeeded(x item) scan.Window {
	p, needed, days := &r.parts[x.part], noTimes, []item{x}
	if x.level == partLevel && !p.isLoaded(&r.query, &x) {
		return needed
	} else if x.level == partLevel {
		days = p.appendItems(nil, &r.query, &x)
	}
	for _, day := range days {
		if day.level == dayLevel && (!r.query.Summaries || !r.summarizes(&day) && !r.suitsCells(&day)) {
			widen(&needed, day.From, day.To)
		}
	}
	return needed
}
