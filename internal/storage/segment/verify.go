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
	info   Info
	reader Reader
	digest Digest
	coder  chunkCoder
	chunks []placedRow
	cells  []byte
	// totals is being made for the roster at totalsOf.
	totals   totalsBuilder
	totalsOf extent
}

// Verify reads a whole segment, and fails unless it has the readings that were added, and summaries that are theirs.
// pace is called between sensors, and stops it with an error.
func Verify(source Source, info Info, pace func() error) error {
	cache, v := new(Cache), verifier{info: info}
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
	p, q := &v.reader.parts[0], Query{Device: device, Window: everyTime, Summaries: true, calendar: utcDays}
	rows, _, err := p.rows(v.reader.files, sensor, &q, false)
	if err != nil || len(rows) == 0 {
		return false, err
	}
	hasTotals := p.run.roster.size > 0
	if t := p.chunks; hasTotals && v.totalsOf != p.run.roster {
		v.totalsOf = p.run.roster
		v.totals.start(t.devices)
		for device := range t.devices {
			for i := t.starts[device]; i < t.starts[device+1]; i++ {
				v.totals.foresee(device, &t.rows[i])
			}
		}
	}
	// The chunks of one segment never overlap, so each is a piece.
	v.reader.Seek(Query{Device: device, Window: everyTime})
	v.chunks = v.chunks[:0]
	for i := range rows {
		piece, err := v.reader.Next()
		if piece.Done() {
			return false, err
		}
		v.digest.Add(sensor, device, piece.Times, piece.Values)
		if right, err := v.checkChunk(p, &rows[i], piece, hasTotals); !right {
			return false, err
		}
	}
	days, level, err := p.rows(v.reader.files, sensor, &q, true)
	if err != nil || level == dayLevel && !slices.EqualFunc(days, mergeDays(v.chunks), func(stored row, made placedRow) bool { return bitsOf(stored.Summary) == bitsOf(made.Summary) }) {
		return false, err
	}
	if hasTotals && device == p.run.last {
		return v.checkTotals(p)
	}
	return true, nil
}

func (v *verifier) checkChunk(p *openPart, stored *row, piece Piece, hasTotals bool) (right bool, _ error) {
	integers, scale := v.coder.encoder.Integers(piece.Values)
	made := summarize(piece.Times, piece.Values, integers, scale)
	if v.chunks = append(v.chunks, placedRow{row: row{Summary: made}}); bitsOf(made) != bitsOf(stored.Summary) || !slices.IsSorted(piece.Times) {
		return false, nil
	}
	if hasTotals {
		v.totals.add(piece.Times, piece.Values, scale)
	}
	if stored.cellsSize == 0 {
		return true, nil
	}
	v.cells = v.coder.appendChunkCells(v.cells[:0], piece.Times, piece.Values, scale)
	cells, err := v.reader.pages.bytesAt(v.reader.files, p, stored.cells(p.pages))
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
