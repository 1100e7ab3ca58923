package command

import (
	"encoding/binary"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/system/cpu"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// DeletionMemory is for how many stamps a sensor's deletions are kept apart. A Write whose Since is further
// behind the last one cannot be told which times were deleted after it.
const DeletionMemory topology.Stamp = 30_000

// Unchecked is the Checked of a Write that takes its readings to be their sensors' newest, and leaves a device alone if one is not.
const Unchecked topology.Stamp = 1

// Terms is what a Write says beside its readings.
type Terms struct {
	// Since is the stamp of the writer's snapshot. A deletion after it keeps the command from
	// filling the times that it freed, so no repeat of the command undoes one.
	Since topology.Stamp
	// Checked is 0 except in a backfill. Its readings' times were then vacant at that stamp.
	Checked topology.Stamp
	// Whole says that what comes after those stamps holds back all of a device's readings, or none.
	// Without it, as in the logs of earlier releases, only the readings concerned are skipped.
	Whole bool
	// Replaced has Deletes that were worked out at Checked. They free the times of some of the late readings.
	Replaced [][]byte
	// Kept has Deletes that are never applied. Their windows hold the stored readings that the writer found
	// at Checked, and left as they were. A device is held if one of those may have gone since. An empty
	// window stands for a reading that is left out as late, and holds the device if nothing is left from its start on.
	Kept [][]byte
	// PassesOverwrites says that Since concerns only the times that a DELETE has barred.
	PassesOverwrites bool
	// PassesLate says that Since does not concern the late readings, as none has a time that a DELETE had freed at Checked.
	PassesLate bool
	// Notes has a whole Write tell later Checked Deletes of the stored readings that it skips or keeps, and wait for their turns. Kept implies it.
	Notes bool
	// Fixed lets the readings take the form that is quickest to apply, which needs version.V7.
	Fixed bool
	Guard Guard
	// Statuses has a Write with Notes hold a device if a reading that it would add is not newer than its sensor's statuses, or a status than its values.
	// It needs version.V8, and no Deletes unless it is a backfill's.
	Statuses []StatusTable
	// Partners exempts some of a backfill's times from that, unless they may have been filled since Checked.
	Partners []Partner
}

// Partner is the sensor with another's statuses, or with its values. At a backfill's check it had a reading as new as Through.
type Partner struct {
	Device  keys.Key
	Table   catalog.TableID
	Sensor  string
	Through int64
}

// StatusTable says which table of text keeps the statuses of a table's readings.
type StatusTable struct{ Values, Statuses catalog.TableID }

// kind returns the earliest kind byte that can say all the terms.
func (t *Terms) kind() byte {
	switch {
	case t.Checked > Unchecked && len(t.Statuses) > 0:
		return heedingBackfill
	case len(t.Replaced) > 1 || len(t.Replaced) == 1 && t.Notes || len(t.Kept) > 0 || t.PassesOverwrites || t.PassesLate:
		return correction
	case len(t.Replaced) == 1:
		return overwrite
	case t.Notes && len(t.Statuses) > 0:
		return heedingWrite
	case t.Notes:
		return notingWrite
	case t.Whole:
		return wholeWrite
	}
	return byte(Write)
}

func appendDeletes(dst []byte, deletes [][]byte) []byte {
	dst = wire.AppendUint(dst, len(deletes))
	for _, encoded := range deletes {
		dst = wire.AppendBytes(dst, encoded)
	}
	return dst
}

func readDeletes(in *wire.Reader, count int) (deletes [][]byte) {
	for range count {
		encoded := in.Bytes()
		if len(encoded) < 2 {
			in.Fail()
		}
		deletes = append(deletes, encoded)
	}
	return deletes
}

// EncodeWrite appends a Write command to dst. The readings are as for EncodeReadings. It
// overwrites the Value of those that are text.
func EncodeWrite(dst []byte, terms Terms, readings []backend.Reading) []byte {
	return encodeWrite(dst, terms, nil, readings, textList{})
}

// EncodeForStoring is EncodeWrite for readings that a range is to store, and not to compare or to keep as rejected. Of those with one sensor
// and time, only the first brings its text. The range skips the others, but would leave their texts in its dictionaries.
func EncodeForStoring(dst []byte, terms Terms, readings []backend.Reading) []byte {
	return EncodeBackfill(dst, terms, nil, readings)
}

// EncodeBackfill is EncodeForStoring with some late readings, each of which was older than its sensor's
// newest at terms.Checked. Either list may be empty. A Result counts the late ones first.
func EncodeBackfill(dst []byte, terms Terms, late, ahead []backend.Reading) []byte {
	return encodeWrite(dst, terms, late, ahead, textList{onlyFirsts: true})
}

func encodeWrite(dst []byte, terms Terms, late, ahead []backend.Reading, texts textList) []byte {
	texts.add(late)
	texts.add(ahead)
	kind := terms.kind()
	dst = wire.AppendUint(wire.AppendUint(terms.Guard.appendHead(dst, kind), terms.Since), terms.Checked)
	switch kind {
	case overwrite:
		dst = wire.AppendBytes(dst, terms.Replaced[0])
	case correction, heedingBackfill:
		dst = wire.AppendBool(wire.AppendBool(dst, terms.PassesOverwrites), terms.PassesLate)
		dst = appendDeletes(appendDeletes(dst, terms.Replaced), terms.Kept)
	}
	dst = terms.appendStatuses(dst, kind)
	dst = wire.AppendUint(dst, len(texts.tables))
	for _, table := range texts.tables {
		dst = wire.AppendUint(dst, table)
	}
	dst = append(wire.AppendUint(dst, len(texts.positions)), texts.encoded...)
	start := len(dst)
	if len(late) > 0 {
		dst = terms.encodeReadings(dst, late)
	}
	dst = slices.Insert(dst, start, wire.AppendUint(make([]byte, 0, binary.MaxVarintLen64), len(dst)-start)...)
	if len(ahead) == 0 {
		return dst
	}
	return terms.encodeReadings(dst, ahead)
}

// appendStatuses appends what a kind of Write says of those.
func (t *Terms) appendStatuses(dst []byte, kind byte) []byte {
	if kind == heedingWrite || kind == heedingBackfill {
		dst = wire.AppendUint(dst, len(t.Statuses))
		for _, each := range t.Statuses {
			dst = wire.AppendUint(wire.AppendUint(dst, each.Values), each.Statuses)
		}
	}
	if kind == heedingBackfill {
		dst = wire.AppendUint(dst, len(t.Partners))
		for _, each := range t.Partners {
			dst = wire.AppendInt(wire.AppendBytes(wire.AppendUint(wire.AppendBytes(dst, each.Device), each.Table), each.Sensor), each.Through)
		}
	}
	return dst
}

func (t *Terms) readStatuses(in *wire.Reader, kind byte) {
	if kind == heedingWrite || kind == heedingBackfill {
		for range in.Count() {
			t.Statuses = append(t.Statuses, StatusTable{catalog.TableID(in.Uint()), catalog.TableID(in.Uint())})
		}
	}
	if kind == heedingBackfill {
		for range in.Count() {
			t.Partners = append(t.Partners, Partner{keys.Key(in.Text()), catalog.TableID(in.Uint()), in.Text(), in.Int()})
		}
	}
}

func (t *Terms) encodeReadings(dst []byte, readings []backend.Reading) []byte {
	if t.Fixed {
		return encodeFixed(dst, readings)
	}
	return EncodeReadings(dst, readings)
}

// textList holds each of a command's texts once.
type textList struct {
	tables    []catalog.TableID
	positions map[string]int
	encoded   []byte
	// onlyFirsts gives a reading the text of the one before, if they have the same sensor and time.
	onlyFirsts bool
}

// add gives each reading that is text its position in the list as its Value.
func (l *textList) add(readings []backend.Reading) {
	var last *backend.Reading
	for i := range readings {
		r := &readings[i]
		text, isText := r.Text()
		if !isText {
			continue
		}
		if before := &readings[max(i-1, 0)]; l.onlyFirsts && i > 0 && before.Time == r.Time && before.Sensor == r.Sensor && before.Table == r.Table && before.Device == r.Device {
			r.Value = before.Value
			continue
		}
		if last != nil && last.Detail == r.Detail && last.Table == r.Table {
			r.Value = last.Value
			continue
		}
		if last = r; l.positions == nil {
			l.positions = map[string]int{}
		}
		if !slices.Contains(l.tables, r.Table) {
			l.tables = append(l.tables, r.Table)
		}
		position, known := l.positions[text]
		if !known {
			position, l.encoded = len(l.positions), wire.AppendBytes(cpu.Grown(l.encoded, binary.MaxVarintLen32+len(text)), text)
			l.positions[text] = position
		}
		r.Value = float64(position)
	}
}

// Envelope is a decoded Write. It aliases the command, and reuses its memory.
type Envelope struct {
	Terms
	// In the readings of TextTables, a value is a position in Texts.
	TextTables []catalog.TableID
	Texts      [][]byte
	// Late and Append are the Append commands that hold the readings, or are empty.
	Late, Append []byte
}

// Reset decodes a Write, or an Append as a Write that says nothing more.
func (e *Envelope) Reset(command []byte) error {
	*e = Envelope{TextTables: e.TextTables[:0], Texts: e.Texts[:0], Append: command}
	if kind, err := KindOf(command); err != nil || kind == Append {
		return err
	}
	kind, guard, in := readHead(command)
	e.Guard = guard
	e.Since, e.Checked, e.Whole = topology.Stamp(in.Uint()), topology.Stamp(in.Uint()), kind != byte(Write)
	switch e.Notes = kind == notingWrite || kind == heedingWrite || kind == correction || kind == heedingBackfill; kind {
	case overwrite:
		e.Replaced = readDeletes(&in, 1)
	case correction, heedingBackfill:
		e.PassesOverwrites, e.PassesLate = in.Bool(), in.Bool()
		e.Replaced, e.Kept = readDeletes(&in, in.Count()), readDeletes(&in, in.Count())
	}
	e.readStatuses(&in, kind)
	for range in.Count() {
		e.TextTables = append(e.TextTables, catalog.TableID(in.Uint()))
	}
	for range in.Count() {
		e.Texts = append(e.Texts, in.Bytes())
	}
	e.Late = in.Bytes()
	e.Append = in.Take(in.Len())
	e.Fixed = len(e.Append) > 1 && e.Append[1] == fixedAppend
	return in.Err()
}

// HoldsText reports whether a table's values are positions in Texts.
func (e *Envelope) HoldsText(table catalog.TableID) bool { return slices.Contains(e.TextTables, table) }

// Text returns the text that a value stands for. It reports false if there is none.
func (e *Envelope) Text(value float64) ([]byte, bool) {
	if !(value >= 0 && value < float64(len(e.Texts))) {
		return nil, false
	}
	return e.Texts[int(value)], true
}
