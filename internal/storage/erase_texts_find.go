package storage

import (
	"cmp"
	"context"
	"math"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
	"shoal/internal/storage/corrections"
	"shoal/internal/storage/group"
	"shoal/internal/storage/keyspace"
	"shoal/internal/system/cpu"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// A Redact names up to redactSensors, and under twice redactCodes, so that other writes do not wait for it.
const redactSensors, redactCodes = 128, 4096

// textSearch is how far a range has been searched for unused texts.
type textSearch struct {
	searchMark
	// again has the sensors in which the last search found some, or failed. A command may come to nothing.
	again map[namedSensor]bool
}

// EraseTexts finds the texts that deletions at or below a stamp have left with no reading, and hands propose the commands that empty them.
// propose must return nil only once this replica has applied the command. It is meant for the range's leader. Any one goroutine may call it.
func (r *Range) EraseTexts(ctx context.Context, through topology.Stamp, propose func(command []byte) error) error {
	// History that is still in Pebble may have a hole.
	if !r.Corrected() || !r.Sealed().Covers(r.span) {
		return nil
	}
	sensors, mark, err := r.deletedFrom(ctx, through)
	if err != nil {
		return err
	}
	f := textEraser{ctx: ctx, r: r, through: through, propose: propose, again: map[namedSensor]bool{}}
	for _, s := range sensors {
		if err := f.add(s); err != nil {
			return err
		}
	}
	if err := f.flush(); err != nil {
		return err
	}
	r.textsSearched = textSearch{mark, f.again}
	return f.unread
}

// deletedFrom returns the sensors that are to be searched, and how far that gets.
func (r *Range) deletedFrom(ctx context.Context, through topology.Stamp) (sensors []namedSensor, _ searchMark, _ error) {
	v, err := r.Open(Read{Span: r.span, Stamp: noStamp})
	if err != nil {
		return nil, searchMark{}, err
	}
	defer v.Close()
	last, mark := r.textsSearched, searchMark{through: r.textsSearched.through, correctedAt: r.correctedAt.Load()}
	if last.settled && last.correctedAt == mark.correctedAt && len(last.again) == 0 {
		return nil, last.searchMark, nil
	}
	mark.settled = mark.correctedAt <= v.contents.change
	for _, layers := range v.contents.tables {
		if table := keyspace.LayerOwner(layers); table != layers && err == nil {
			err = cmp.Or(cpu.Yield(ctx), eachCorrectedLayer(v, table, func(id layerID, row *corrections.Row, _ int) {
				if s, lost := (namedSensor{id.device, table, id.sensor}), row.LastLoss(); lost > last.through || last.again[s] {
					sensors, mark.settled = append(sensors, s), mark.settled && lost <= through
					// The log may yet bring another deletion at the same stamp, but none below it.
					mark.through = max(mark.through, min(through, max(lost, 1)-1))
				}
			}))
		}
	}
	return sensors, mark, err
}

// textEraser is one run of EraseTexts.
type textEraser struct {
	ctx     context.Context
	r       *Range
	through topology.Stamp
	propose func([]byte) error
	again   map[namedSensor]bool
	// unread is why some sensor has been left for the next run.
	unread error

	next  command.Redaction
	codes int
}

func (f *textEraser) add(s namedSensor) error {
	if f.next.Table != s.table || len(f.next.Sensors) >= redactSensors || f.codes >= redactCodes {
		if err := f.flush(); err != nil {
			return err
		}
		f.next, f.codes = command.Redaction{Omission: command.Omission{Table: s.table, Before: math.MinInt64}}, 0
	}
	if codes := f.search(s); len(codes) > 0 {
		found := command.UnusedTexts{Device: s.device, Sensor: s.name, Highest: codes[len(codes)-1]}
		f.next.Sensors, f.codes, f.again[s] = append(f.next.Sensors, found), f.codes+len(codes), true
	}
	return cpu.Yield(f.ctx)
}

// flush withdraws the codes that have been found, and then erases those that are still unused.
func (f *textEraser) flush() error {
	found, c := f.next.Sensors, &f.next
	c.Kind = command.Withdraw
	if err := f.send(); err != nil {
		return err
	}
	c.Kind = command.Redact
	for _, s := range found {
		sensor := namedSensor{s.Device, c.Table, s.Sensor}
		// If the Redact finds the stamp from before the search, the codes have meant the same throughout.
		if s.Withdrawn = f.withdrawnAt(sensor, s.Highest); s.Withdrawn == 0 {
			continue
		}
		still := slices.DeleteFunc(f.search(sensor), func(code int64) bool { return code > s.Highest })
		for s.Codes = range slices.Chunk(still, redactCodes) {
			if c.Sensors = append(c.Sensors, s); len(s.Codes) == redactCodes {
				if err := f.send(); err != nil {
					return err
				}
			}
		}
	}
	return f.send()
}

func (f *textEraser) send() error {
	if len(f.next.Sensors) == 0 {
		return nil
	}
	encoded := f.next.Encode(nil)
	f.next.Sensors = nil
	return f.propose(encoded)
}

// read visits a sensor's device as it is now, and reports whether that has worked. History that is out of reach must not hold up the other sensors.
func (f *textEraser) read(s namedSensor, visit func(*batch) error) bool {
	v, err := f.r.Open(Read{Span: keys.Point(s.device), Stamp: noStamp, Task: cpu.From(f.ctx)})
	if err == nil {
		defer v.Close()
		err = v.Batches(func(b scan.Batch) error { return visit(b.(*batch)) })
	}
	if err != nil {
		f.unread, f.again[s] = err, true
	}
	return err == nil
}

// withdrawnAt returns the stamp of the dictionary that holds a code, or 0.
func (f *textEraser) withdrawnAt(s namedSensor, code int64) (stamp topology.Stamp) {
	f.read(s, func(b *batch) error {
		return b.eachDictionary(b.group.SensorPrefix(s.table, b.Devices()[0], s.name), func(d *group.Dictionary) {
			if d.Holds(code) {
				stamp = d.Withdrawn
			}
		})
	})
	return stamp
}

// search returns the codes of a sensor's texts that no reading uses now.
func (f *textEraser) search(s namedSensor) (codes []int64) {
	if !f.read(s, func(b *batch) (err error) {
		codes, err = f.searchIn(b, s)
		return err
	}) {
		return nil
	}
	return codes
}

// searchIn is search for a batch of the sensor's device. It notes in the next command which readings it has not counted.
func (f *textEraser) searchIn(b *batch, s namedSensor) ([]int64, error) {
	unused, err := b.listTexts(s)
	if err != nil || unused.count == 0 {
		return nil, err
	}
	if _, exists := slices.BinarySearch(b.Sensors(s.table), s.name); !exists {
		return nil, nil
	}
	row, err := b.storedCorrections(s)
	if err != nil || row.LastLoss() == 0 {
		return nil, err
	}
	store, through := b.view.store, min(f.through, row.Deleted)
	window := scan.Window{From: max(store.Expired(s.table), corrections.Earliest), To: corrections.EveryTime.To}
	for layer := 0; layer < len(row.Layers) && unused.count > 0 && err == nil; layer++ {
		table, name := corrections.LayerColumn(s.table, s.name, layer)
		if column, exists := slices.BinarySearch(b.Sensors(table), name); exists {
			dead := row.Dead(layer, through)
			err = b.readPlain(table, column, 0, window, true, func(times []int64, codes []float64) bool {
				for _, codes := range dead.Outside(times, codes) {
					unused.remove(codes)
				}
				return unused.count > 0
			})
		}
	}
	// This replica may have purged or blanked later deletions, which others still show.
	gone := max(through, store.purgedThrough(s.table), store.erasableBelow(store.pins.floorOf(f.r)))
	f.next.Before, f.next.Deleted = max(f.next.Before, store.Expired(s.table)), max(f.next.Deleted, min(gone, row.Deleted))
	return unused.list(), err
}

// storedCorrections passes by the readers' cache, whose stamps of change may be old.
func (b *batch) storedCorrections(s namedSensor) (*corrections.Row, error) {
	row, key := corrections.New(), b.group.SensorPrefix(keyspace.LayerTable(s.table), b.Devices()[0], s.name)
	err := b.view.eachHidden(key, func(key, stored []byte) (err error) {
		row, err = corrections.Decode(b.view.rowAsOpened(key, stored))
		return err
	})
	return row, err
}

// listTexts returns the codes of a sensor's texts that are not empty.
func (b *batch) listTexts(s namedSensor) (*codeSet, error) {
	all := new(codeSet)
	return all, b.eachDictionary(b.group.SensorPrefix(s.table, b.Devices()[0], s.name), func(d *group.Dictionary) {
		all.end = max(all.end, d.Next().First)
		for i, text := range d.Texts {
			if text != "" {
				all.add(d.First + int64(i))
			}
		}
	})
}

// codeSet has a bit for each code below end, from the highest down.
type codeSet struct {
	end   int64
	words []uint64
	count int
}

// add takes a code that the set lacks.
func (s *codeSet) add(code int64) {
	i := s.end - 1 - code
	for i/64 >= int64(len(s.words)) {
		s.words = append(s.words, 0)
	}
	s.words[i/64] |= 1 << (i % 64)
	s.count++
}

func (s *codeSet) has(code int64) bool {
	i := s.end - 1 - code
	return i >= 0 && i/64 < int64(len(s.words)) && s.words[i/64]>>(i%64)&1 != 0
}

func (s *codeSet) remove(codes []float64) {
	for _, code := range codes {
		if i := s.end - 1 - int64(code); s.has(int64(code)) {
			s.words[i/64] &^= 1 << (i % 64)
			s.count--
		}
	}
}

// list returns the codes in order.
func (s *codeSet) list() (codes []int64) {
	for code := s.end - 64*int64(len(s.words)); code < s.end; code++ {
		if s.has(code) {
			codes = append(codes, code)
		}
	}
	return codes
}
