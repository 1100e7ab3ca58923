package copyformat

import (
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

const packedBytes = 8

// pack is a field of the current record that holds a value for each of several rows.
type pack struct {
	column int
	values string
}

// findPacks makes the record's fields those of its first row.
func (d *Decoder) findPacks() error {
	d.packs, d.packedAt = d.packs[:0], 0
	for i := range d.fields {
		f, t := &d.fields[i], d.Columns[i].Type
		if len(f.text) <= packedBytes || t != types.Timestamptz && t != types.Float8 {
			continue
		}
		if len(f.text)%packedBytes != 0 || len(d.packs) > 0 && len(f.text) != len(d.packs[0].values) {
			d.packs = d.packs[:0]
			return &LineError{Line: d.line, Column: d.Columns[i].Name, Cause: malformed("packed fields must hold the same whole number of values")}
		}
		d.packs, f.text = append(d.packs, pack{i, f.text}), f.text[:packedBytes]
	}
	return nil
}

// inPack reports whether the current record has another row.
func (d *Decoder) inPack() bool {
	return len(d.packs) > 0 && d.packedAt+packedBytes < len(d.packs[0].values)
}

// nextInPack is Next for such a row.
func (d *Decoder) nextInPack(row []types.Value) (err error) {
	d.packedAt, d.line, d.nextLine = d.packedAt+packedBytes, d.nextLine, d.nextLine+1
	if !d.rowIsWhole {
		for _, p := range d.packs {
			d.fields[p.column].text = p.values[d.packedAt:][:packedBytes]
		}
		return d.parseFields(row)
	}
	for _, p := range d.packs {
		column := &d.Columns[p.column]
		if row[p.column], err = d.parse(column.Type, p.values[d.packedAt:][:packedBytes]); err != nil {
			return &LineError{Line: d.line, Column: column.Name, Cause: sqlstate.From(err)}
		}
	}
	return nil
}
