package backup

import (
	"slices"

	"shoal/internal/tools/client"
	"shoal/internal/values/version"
)

// keepStatuses does for the tables of a backup from before cluster version 8 what finalizing would have done.
func (m *Manifest) keepStatuses() {
	if m.Moment != nil && m.Moment.Version >= version.V8 {
		return
	}
	for _, d := range slices.Clone(m.Definitions) {
		if d.Kind == client.SeriesTable || d.Kind == client.TextTable {
			m.Definitions = append(m.Definitions, client.Definition{
				Kind: client.Setting, Name: d.Name + ".good_statuses", Statement: "ALTER TABLE " + client.Table(d.Name) + " SET (good_statuses = '*')",
			})
		}
	}
}
