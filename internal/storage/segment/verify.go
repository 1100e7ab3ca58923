package segment

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/values/keys"
)

// verifier makes a segment's summaries again from its readings.
type verifier struct {
	reader Reader
	digest Digest
	coder  chunkCoder
	chunks []placedRow
	own    cellsBuilder
	cells  []byte
	// totals is being made for the roster at totalsOf.
	totals   totalsBuilder
	totalsOf extent
}

// Verify reads a whole segment, and fails unless it has the readings that were added, and summaries that are theirs.
// pace is called between sensors, and stops it with an error.
func Verify(source Source, info Info, pace func() error) error {
	cache, v := new(Cache), verifier{}
	cache.SetLimit(maxRunBytes)
	err := Scan{Files: Files{Source: source, Cache: cache}, Parts: []Part{info.Part()}, Span: info.Span, Window: everyTime}.eachSensor(&v.reader, func(sensor string, device keys.Key) error {
		if right, err := v.checkSensor(sensor, device); err != nil {
			return err
		} else if !right {
			return fmt.Errorf("segment %s has wrong summaries of sensor %q of %s", info.ID, sensor, device)
		}
		return pace()
	})
	if err == nil && v.digest != info.Digest {
		err = fmt.Errorf("segment %s has the readings %v, and should have %v", info.ID, v.digest, info.Digest)
	}
	return err
}

func (v *verifier) checkSensor(sensor string, device keys.Key) (right bool, _ error) {
	p, q := &v.reader.parts[0], Query{Device: device, Window: everyTime}
	if err := p.loadAll(v.reader.files, sensor, device); err != nil || !p.has(&q) {
		return false, err
	}
	hasTotals := p.run.roster.size > 0
	if hasTotals && v.totalsOf != p.run.roster {
		v.totalsOf = p.run.roster
		v.totals.start(p.chunks[0].devices)
		for _, t := range p.chunks {
			for device := range t.devices {
				for i := t.starts[device]; i < t.starts[device+1]; i++ {
					v.totals.foresee(device, &t.rows[i])
				}
			}
		}
	}
	v.chunks = v.chunks[:0]
	for _, t := range p.chunks {
		for _, r := range p.rowsOf(t, device) {
			v.chunks = append(v.chunks, placedRow{row: r})
		}
	}
	days := p.rowsOf(p.days.find(utcDays), device)
	if len(v.chunks) == 0 || p.run.days.size > 0 && !slices.EqualFunc(days, mergeDays(v.chunks), func(stored row, made placedRow) bool { return bitsOf(stored.Summary) == bitsOf(made.Summary) }) {
		return false, nil
	}
	withCells := days
	if len(p.run.leaves) == 0 {
		withCells = p.rowsOf(p.chunks[0], device)
	}
	v.reader.Seek(q)
	for i := range withCells {
		if right, err := v.checkRow(p, sensor, &withCells[i], hasTotals); !right {
			return false, err
		}
	}
	if hasTotals && device == p.run.last {
		return v.checkTotals(p)
	}
	return len(v.chunks) == 0, nil
}

// checkRow checks a row's cells, and those of the next chunks that it stands for. The chunks of one segment never overlap, so each is a piece.
func (v *verifier) checkRow(p *openPart, sensor string, owner *row, hasTotals bool) (right bool, _ error) {
	hasCells := owner.cells.size > 0 && v.own.start(owner)
	for ; len(v.chunks) > 0 && v.chunks[0].LastTime <= owner.LastTime; v.chunks = v.chunks[1:] {
		piece, err := v.reader.Next()
		if piece.Done() {
			return false, err
		}
		v.digest.Add(sensor, v.reader.query.Device, piece.Times, piece.Values)
		integers, scale := v.coder.encoder.Integers(piece.Values)
		if bitsOf(summarize(piece.Times, piece.Values, integers, scale)) != bitsOf(v.chunks[0].Summary) || !slices.IsSorted(piece.Times) {
			return false, nil
		}
		if hasTotals {
			v.totals.add(piece.Times, piece.Values, scale)
		}
		if hasCells {
			v.own.add(piece.Times, piece.Values, scale)
		}
	}
	if !hasCells {
		return owner.cells.size == 0, nil
	}
	v.cells = v.own.append(v.cells[:0], &v.coder)
	cells, err := v.reader.pages.bytesAt(v.reader.files, p, owner, true)
	return err == nil && bytes.Equal(cells, v.cells), err
}

func (v *verifier) checkTotals(p *openPart) (right bool, _ error) {
	made := v.totals.finish(&v.coder)
	t, err := v.reader.files.roster(p.Ref, p.run.roster)
	if err != nil {
		return false, err
	}
	var offsets [len(totalsWidths)]int64
	has := func(at extent, want []byte) bool {
		var got []byte
		got, _, err = read(v.reader.files, p.Ref, at, nil)
		return err == nil && bytes.Equal(got, want)
	}
	for i, level := range t.levels {
		if level.count > 0 {
			if offsets[i] = level.pages[0]; !has(extent{offsets[i], int64(len(made.levels[i]))}, made.levels[i]) {
				return false, err
			}
		}
	}
	right = has(p.run.roster, made.placed(offsets))
	return right, err
}

func bitsOf(s scan.Summary) (bits [9]uint64) {
	for i, value := range [...]float64{s.Sum, s.Spread, s.Min, s.Max, s.First, s.Last} {
		// Arithmetic may give any NaN.
		if bits[i] = math.Float64bits(value); math.IsNaN(value) {
			bits[i] = math.MaxUint64
		}
	}
	bits[6], bits[7], bits[8] = uint64(s.Count), uint64(s.FirstTime), uint64(s.LastTime)
	return bits
}
