package lineproto

import (
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/values/catalog"
)

// MaxMissingTables is how many a Batch names.
const MaxMissingTables = 16

// standIn makes the current table one that does not exist.
func (d *Decoder) standIn(name string) {
	d.missing, d.table, d.intoText = catalog.Table{Name: name}, &d.missing, false
	if keeper := d.rules.StraysInto; keeper != nil {
		d.missing.ID, d.missing.Text, d.missing.QualityCodes, d.missing.GoodStatuses = keeper.ID, keeper.Text, keeper.QualityCodes, keeper.GoodStatuses
	}
}

func (b *Batch) noteMissing(table string) {
	if len(b.MissingTables) < MaxMissingTables && !slices.Contains(b.MissingTables, table) {
		b.MissingTables = append(b.MissingTables, table)
	}
}

// keepIfStray reports whether the line lacks its table. Its readings, which start at first, are then rejected, and are otherwise left out.
// The measurement starts their sensors' names, or those of two measurements could be one row.
func (d *Decoder) keepIfStray(first int) bool {
	if d.table != &d.missing {
		d.batch.Readings = d.batch.Readings[:first]
		return false
	}
	why := errNoTable(d.table.Name).Error()
	for i := first; i < len(d.batch.Readings); i++ {
		backend.Lodge(&d.batch.Readings[i], backend.RejectedStray, why, d.table.Name)
		d.nameBytes += len(d.batch.Readings[i].Sensor)
	}
	return true
}
