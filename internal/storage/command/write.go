package command

import (
	"slices"

	"shoal/internal/catalog"
	"shoal/internal/cluster"
	"shoal/internal/topology"
	"shoal/internal/wire"
)

// Terms is what a Write says beside its readings.
type Terms struct {
	// Since is the stamp of the writer's snapshot. A deletion after it keeps the command from
	// filling the times that it freed, so no repeat of the command undoes one.
	Since topology.Stamp
	// Checked is 0 except in a backfill. Its readings' times were then vacant at that stamp.
	Checked topology.Stamp
}

// EncodeWrite appends a Write command to dst. The readings are as for EncodeReadings. It
// overwrites the Value of those that are text.
func EncodeWrite(dst []byte, terms Terms, readings []cluster.Reading) []byte {
	var tables []catalog.TableID
	var texts []byte
	var positions map[string]int
	for i := range readings {
		r := &readings[i]
		text, isText := r.Text()
		if !isText {
			continue
		}
		if positions == nil {
			positions = map[string]int{}
		}
		if !slices.Contains(tables, r.Table) {
			tables = append(tables, r.Table)
		}
		position, known := positions[text]
		if !known {
			position, texts = len(positions), wire.AppendBytes(texts, text)
			positions[text] = position
		}
		r.Value = float64(position)
	}
	dst = wire.AppendUint(wire.AppendUint(append(dst, formatVersion, byte(Write)), terms.Since), terms.Checked)
	dst = wire.AppendUint(dst, len(tables))
	for _, table := range tables {
		dst = wire.AppendUint(dst, table)
	}
	return EncodeReadings(append(wire.AppendUint(dst, len(positions)), texts...), readings)
}

// Envelope is a decoded Write. It aliases the command, and reuses its memory.
type Envelope struct {
	Terms
	// In the readings of TextTables, a value is a position in Texts.
	TextTables []catalog.TableID
	Texts      [][]byte
	// Append is the command that holds the readings.
	Append []byte
}

// Reset decodes a Write, or an Append as a Write that says nothing more.
func (e *Envelope) Reset(command []byte) error {
	*e = Envelope{TextTables: e.TextTables[:0], Texts: e.Texts[:0], Append: command}
	if kind, err := KindOf(command); err != nil || kind == Append {
		return err
	}
	in := wire.NewReader(command[2:])
	e.Since, e.Checked = topology.Stamp(in.Uint()), topology.Stamp(in.Uint())
	for range in.Count() {
		e.TextTables = append(e.TextTables, catalog.TableID(in.Uint()))
	}
	for range in.Count() {
		e.Texts = append(e.Texts, in.Bytes())
	}
	e.Append = in.Take(in.Len())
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
