package storage

import (
	"bytes"
	"slices"

	"shoal/internal/catalog"
	"shoal/internal/scan"
	"shoal/internal/sqlstate"
	"shoal/internal/storage/command"
	"shoal/internal/storage/rows"
)

const (
	// pieceBytes bounds a group's table in the cache, and a piece of a larger one.
	pieceBytes = 8 << 20
	// wholeBytes bounds what Rows returns.
	wholeBytes = 256 << 20
)

func (b *batch) Rows(table catalog.TableID) (scan.Rows, error) {
	cached, err := b.cached(table)
	if err != nil {
		return scan.Rows{}, err
	}
	if cached != nil {
		return cached.Slice(b.first, b.end, &scan.Rows{}), nil
	}
	whole, resume, err := b.build(table, nil, b.view.known, wholeBytes)
	if err != nil {
		return scan.Rows{}, err
	}
	if resume != nil {
		return scan.Rows{}, sqlstate.Errorf(sqlstate.PastLimit, "the rows of %d devices take more than %d MiB", b.end-b.first, wholeBytes>>20)
	}
	return whole.Rows, unknownIntents(whole.Intents, nil)
}

func (b *batch) ScanRows(table catalog.TableID, visit func(scan.Rows) bool) error {
	cached, err := b.cached(table)
	if err != nil {
		return err
	}
	if v := b.view; cached != nil {
		scratch := take(&v.spareRows)
		if part := cached.Slice(b.first, b.end, scratch); len(part.Device) > 0 {
			visit(part)
		}
		v.spareRows = append(v.spareRows, scratch)
		return nil
	}
	for from := []byte(nil); ; {
		piece, resume, err := b.build(table, from, b.view.known, pieceBytes)
		if err == nil {
			err = unknownIntents(piece.Intents, nil)
		}
		if err != nil {
			return err
		}
		if from == nil && resume == nil && b.end-b.first == len(b.layout.names) {
			b.group.rows.SetLarge(table, false)
		}
		if len(piece.Device) > 0 && !visit(piece.Rows) || resume == nil {
			return nil
		}
		from = resume
	}
}

// cached returns the whole group's table, if that shows the batch rightly.
func (b *batch) cached(table catalog.TableID) (*rows.Table, error) {
	v, cache, devices := b.view, &b.group.rows, len(b.layout.names)
	if err := v.checkTable(table); err != nil {
		return nil, err
	}
	b.reading.rows = true
	t := cache.Get(table, v.stamp, devices)
	if t == nil {
		if cache.Large(table) {
			return nil, nil
		}
		built, resume, err := b.buildGroup(table)
		if err != nil {
			return nil, err
		}
		if resume != nil {
			cache.SetLarge(table, true)
			return nil, nil
		}
		v.store.rowCache.Put(cache, built, v.contents.change)
		t = built
	}
	if len(t.Intents) == 0 {
		return t, nil
	}
	own := slices.DeleteFunc(slices.Clone(t.Intents), func(intent rows.Intent) bool {
		return int(intent.Device) < b.first || int(intent.Device) >= b.end
	})
	if err := unknownIntents(own, v.known); err != nil {
		return nil, err
	}
	if slices.ContainsFunc(own, func(intent rows.Intent) bool { return v.known[intent.Request.ID].Outcome == command.Committed }) {
		return nil, nil
	}
	return t, nil
}

// unknownIntents returns an error if there are intents whose requests are not known.
func unknownIntents(intents []rows.Intent, known map[command.RequestID]command.Decision) error {
	var requests []command.Request
	for _, intent := range intents {
		if _, ok := known[intent.Request.ID]; !ok {
			requests = union(requests, intent.Request)
		}
	}
	if requests == nil {
		return nil
	}
	return &command.IntentError{Requests: requests}
}

// buildGroup is build for the whole group. Where it can, it reads only the devices that
// have changed since the cached table.
func (b *batch) buildGroup(table catalog.TableID) (t *rows.Table, resume []byte, err error) {
	whole := batch{view: b.view, group: b.group, layout: b.layout, end: len(b.layout.names)}
	base, stale := b.group.rows.Base(table, b.view.stamp, whole.end)
	if base == nil {
		return whole.build(table, nil, nil, pieceBytes)
	}
	builder, copied := rows.NewBuilder(table, b.view.stamp, nil), 0
	builder.Rebase(base)
	for device := range whole.end {
		if stale.Has(device) {
			builder.Copy(copied, device)
			if resume, err = whole.addRows(builder, table, device, device+1, nil, pieceBytes); err != nil || resume != nil {
				return nil, resume, err
			}
			copied = device + 1
		}
	}
	builder.Copy(copied, whole.end)
	return builder.Finish(whole.end), nil, nil
}

// build reads the batch's rows from key from on, or from their start if that is nil.
// If they pass limitBytes, it stops and returns the key at which to resume.
func (b *batch) build(table catalog.TableID, from []byte, known map[command.RequestID]command.Decision, limitBytes int) (t *rows.Table, resume []byte, err error) {
	builder := rows.NewBuilder(table, b.view.stamp, known)
	resume, err = b.addRows(builder, table, 0, b.end-b.first, from, limitBytes)
	return builder.Finish(b.end - b.first), resume, err
}

// addRows does the reading for build, for the devices from device up to endDevice.
func (b *batch) addRows(builder *rows.Builder, table catalog.TableID, device, endDevice int, from []byte, limitBytes int) (resume []byte, err error) {
	if !slices.Contains(b.view.contents.tables, table) {
		return nil, nil
	}
	l, names := b.group.line, b.Devices()[:endDevice]
	prefix := slices.Clip(rowPrefix(b.group.shelf, table))
	if from == nil {
		from = l.appendDevice(prefix, names[device])
	}
	end := appendBound(prefix, l.device(names[len(names)-1]).Next())
	err = b.view.scanChains(from, end, func(key, chain []byte) (bool, error) {
		if builder.Bytes() > limitBytes {
			resume = bytes.Clone(key)
			return false, nil
		}
		if !l.global() {
			name, _, _ := bytes.Cut(key[rowPrefixLength+len(l.prefix):], []byte{0})
			for names[device] < string(name) {
				device++
			}
			// The disk may hold a device that was added after the view's stamp.
			if names[device] != string(name) {
				return true, nil
			}
		}
		return true, builder.Add(int32(device), chain)
	})
	return resume, err
}
