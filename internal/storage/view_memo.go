package storage

import (
	"cmp"
	"crypto/sha256"
	"math"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/corrections"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/sealed"
	"shoal/internal/storage/segment"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/wire"
)

// sealedReadings implements scan.Sealed. Outside of unsealed, a view shows just what the entries have of the sensors that it knows, less
// what is deleted. So a digest of those needs no one to invalidate it.
type sealedReadings struct {
	names    [sha256.Size]byte
	entries  []sealed.Entry
	layers   []numberedLayer
	unsealed corrections.DeadTimes
	// scratch is what Digest hashes.
	scratch []byte
}

// numberedLayer is one of a corrected sensor.
type numberedLayer struct {
	layer
	owner, device int32
}

func overlap(a, b scan.Window) bool { return a.From <= b.To && b.From <= a.To }

// Sealed implements scan.Memo.
func (b *batch) Sealed(table catalog.TableID, sensors, devices []int32, window scan.Window) (scan.Sealed, error) {
	v, s, names := b.view, new(sealedReadings), b.Devices()
	span := keys.Span{Start: b.group.Line.Device(names[0]), End: b.group.Line.Device(names[len(names)-1]).Next()}
	if s.entries = entriesOf(v.contents.sealed, table, span, window); len(s.entries) == 0 || !v.contents.sealed.Covers(span) {
		return new(sealedReadings), nil
	}
	known := wire.AppendBytes(wire.AppendUint(wire.AppendUint(nil, table), len(devices)), b.group.Line.Prefix)
	for _, device := range devices {
		known = wire.AppendBytes(known, names[device])
	}
	for _, sensor := range sensors {
		known = wire.AppendBytes(known, b.Sensors(table)[sensor])
		for _, device := range devices {
			isSealed, err := s.addSensor(b, table, sensor, device, window)
			if known = wire.AppendBool(known, isSealed); err != nil {
				return nil, err
			}
		}
		s.unsealed = s.unsealed.Joined()
	}
	// The columns may be newer than the view's own list.
	if newest, end := v.sealedFrom(span.Start); end < span.End || !slices.Equal(entriesOf(newest, table, span, window), s.entries) {
		return new(sealedReadings), nil
	}
	s.names, v.from = sha256.Sum256(known), window.From
	return s, cmp.Or(v.checkUnexpired(table), v.task.Yield())
}

func entriesOf(state *sealed.State, table catalog.TableID, span keys.Span, window scan.Window) []sealed.Entry {
	all := state.Live(keyspace.LayerTable(table), span, state.Live(table, span, nil))
	for i := range all {
		all[i].Span = all[i].Span.Intersect(span)
	}
	return slices.DeleteFunc(all, func(e sealed.Entry) bool { return !overlap(e.Window, window) })
}

// addSensor reports whether layer 0 has any sealed reading.
func (s *sealedReadings) addSensor(b *batch, table catalog.TableID, sensor, device int32, window scan.Window) (isSealed bool, _ error) {
	layers, err := b.correctedSensor(table, int(sensor), device, window)
	for _, l := range layers {
		s.layers = append(s.layers, numberedLayer{l, sensor, device})
	}
	if layers == nil {
		layers = []layer{{table: table, sensor: int(sensor)}}
	}
	for i := 0; i < len(layers) && err == nil; i++ {
		l, slot := layers[i], b.slot(device)
		column := b.layout.Table(l.table).Columns[l.sensor].Snapshot()
		through, visible := column.Sealed(slot), column.VisibleThrough(slot, b.view.stamp)
		isSealed = isSealed || l.number == 0 && through != math.MinInt64
		var rest [1]scan.Summary
		if after := (scan.Window{From: max(window.From, through+1), To: window.To}); after.From <= after.To {
			err = b.summarizePlain(l.table, l.sensor, []int32{device}, after, scan.NeedCount|scan.NeedEnds, rest[:])
		}
		if rest[0].Count > 0 {
			s.unsealed = append(s.unsealed, scan.Window{From: rest[0].FirstTime, To: rest[0].LastTime})
		}
		// The segments may have readings that are too new for the view.
		if visible != math.MaxInt64 {
			s.unsealed = append(s.unsealed, scan.Window{From: visible + 1, To: corrections.EveryTime.To})
		}
	}
	return isSealed, err
}

func (s *sealedReadings) Extent() scan.Window {
	extent := corrections.NoTimes
	for _, e := range s.entries {
		extent = scan.Window{From: min(extent.From, e.Window.From), To: max(extent.To, e.Window.To)}
	}
	return extent
}

func (s *sealedReadings) Digest(label []byte, within scan.Window) (scan.Digest, bool) {
	if s.unsealed.Count(within) > 0 {
		return scan.Digest{}, false
	}
	text, layered := wire.AppendInt(wire.AppendInt(wire.AppendBytes(append(s.scratch[:0], s.names[:]...), label), within.From), within.To), false
	for i := range s.entries {
		if e := &s.entries[i]; overlap(e.Window, within) {
			text, layered = keys.AppendSpan(append(wire.AppendBool(text, true), e.ID[:]...), e.Span), layered || keyspace.IsLayerTable(e.Table)
		}
	}
	text = wire.AppendBool(text, false)
	for _, l := range s.layers {
		if count := l.dead.Count(within); count > 0 || layered && l.number > 0 {
			text = wire.AppendUint(wire.AppendUint(wire.AppendUint(wire.AppendUint(text, int(l.owner)), int(l.device)), l.number), count)
			for _, w := range l.dead {
				if overlap(w, within) {
					text = wire.AppendInt(wire.AppendInt(text, max(w.From, within.From)), min(w.To, within.To))
				}
			}
		}
	}
	s.scratch = text
	sum := sha256.Sum256(text)
	return scan.Digest(sum[:]), true
}

// Recall implements scan.Memo.
func (b *batch) Recall(key scan.Digest) any { return b.view.store.memo.Recall(segment.ID(key)) }

// Remember implements scan.Memo.
func (b *batch) Remember(key scan.Digest, value any, bytes int64) {
	b.view.store.memo.Remember(segment.ID(key), value, bytes)
}
