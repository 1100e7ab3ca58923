package backup

import (
	"slices"
	"strings"

	"shoal/internal/tools/client"
	"shoal/internal/values/catalog"
)

// A backup from before cluster version 8 gets, in a cluster of that version, what finalizing would have done to it, and the same warnings.

// keepStatuses has its tables go on taking any unknown status for good.
func (m *Manifest) keepStatuses() {
	if m.Moment.IsOfVersion8() {
		return
	}
	var resets []string
	for _, d := range slices.Clone(m.Definitions) {
		alter := "ALTER TABLE " + client.Table(d.Name)
		if d.Kind == client.SeriesTable || d.Kind == client.TextTable {
			m.Definitions = append(m.Definitions, client.Definition{Kind: client.Setting, Name: d.Name + ".good_statuses", Statement: alter + " SET (good_statuses = '*')"})
		}
		if d.Kind == client.SeriesTable {
			resets = append(resets, alter+" RESET (good_statuses)")
		}
	}
	if resets != nil {
		m.Advice = append(m.Advice, Advice{"the backup is from before cluster version 8, so its tables of readings have good_statuses = '*', " +
			"and take a status that no rule knows for good", strings.Join(resets, "; ")})
	}
}

// noteOldView takes a notice that the cluster has given while the views were made.
func (m *Manifest) noteOldView(notice string) {
	if !m.Moment.IsOfVersion8() && strings.Contains(notice, catalog.MadeUnrevised) && !slices.Contains(m.OldViews, notice) {
		m.OldViews = append(m.OldViews, notice)
	}
}
