package system

import (
	"cmp"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql/settings"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// freeExpired gives up the readings that a table and its companions hide, so that nodes
// delete them. It returns the table's new freed cutoff.
func freeExpired(s Session, args []types.Value) (types.Value, error) {
	name, freed := args[0].Text(), catalog.NoCutoff
	if err := cmp.Or(checkReached(s, name), checkCommitted(s, "free_expired", name), s.CheckWritable("shoal.free_expired")); err != nil {
		return types.Null(), err
	}
	now, err := s.AgreedNow()
	if err != nil {
		return types.Null(), err
	}
	err = s.ChangeCatalog(func(c *catalog.Catalog) error {
		table := findStored(c, name)
		if table == nil {
			return sqlstate.Errorf(pgerrcode.UndefinedTable, "relation %q does not exist", name)
		}
		c.Adopt(table, now)
		if c.Retention(table.ID).Period == 0 {
			return sqlstate.Errorf(pgerrcode.ObjectNotInPrerequisiteState, "table %q has no retention, so it hides nothing that could be freed", name)
		}
		for _, member := range c.Family(table) {
			c.SetRetention(member.ID, c.Retention(member.ID).FreedUpToCutoff(now))
		}
		freed = c.Retention(table.ID).Freed
		c.Note("retention", "the readings of %s before %s were freed by command", table.Name, time.UnixMicro(freed).UTC().Format(time.RFC3339))
		return nil
	})
	return types.NewTimestamp(freed), err
}

// tableRetention is a row of shoal.retention.
type tableRetention struct {
	catalog.Retention
	table string
	now   int64
}

// cutoff is a column that is NULL where get returns catalog.NoCutoff.
func cutoff[Record any](name string, get func(Record) int64) field[Record] {
	return field[Record]{name, types.Timestamptz, func(r Record) types.Value {
		if at := get(r); at != catalog.NoCutoff {
			return types.NewTimestamp(at)
		}
		return types.Null()
	}}
}

func retentions() *View {
	return newView(catalog.ReadRole, listRetentions,
		text("table_name", func(r tableRetention) string { return r.table }),
		text("retention", func(r tableRetention) string { return settings.FormatRetention(r.Period) }),
		cutoff("hidden_before", func(r tableRetention) int64 { return r.Cutoff(r.now) }),
		cutoff("freed_before", func(r tableRetention) int64 { return r.Freed }),
		cutoff("undo_until", func(r tableRetention) int64 {
			if r.now >= r.UndoUntil || r.Previous == r.Period {
				return catalog.NoCutoff
			}
			return r.UndoUntil
		}),
	)
}

func listRetentions(s Session) (list []tableRetention, _ error) {
	now, err := s.SafeNow()
	c := s.Catalog()
	for _, table := range tablesInOrder(c) {
		if table.Kind == catalog.SeriesTable || c.Owner(table) != nil {
			list = append(list, tableRetention{c.Retention(table.ID), table.Name, now})
		}
	}
	return list, err
}

// tableCorrection is a row of shoal.corrections.
type tableCorrection struct {
	table   string
	version int64
}

func corrections() *View {
	return newView(catalog.ReadRole, func(s Session) (list []tableCorrection, _ error) {
		last, err := s.LastCorrections()
		for _, table := range tablesInOrder(s.Catalog()) {
			if table.Kind == catalog.SeriesTable {
				list = append(list, tableCorrection{table.Name, int64(last[table.ID])})
			}
		}
		return list, err
	},
		text("table_name", func(c tableCorrection) string { return c.table }),
		count("version", func(c tableCorrection) int64 { return c.version }),
	)
}

func claimArchive(s Session, _ []types.Value) (types.Value, error) {
	now, err := s.SafeNow()
	if err != nil {
		return types.Null(), err
	}
	return types.NewBool(true), s.ChangeCatalog(func(c *catalog.Catalog) error {
		if len(c.Archives) == 0 {
			return sqlstate.Errorf(pgerrcode.ObjectNotInPrerequisiteState, "shoal.archive has never been set, so there is nothing to claim")
		}
		c.ClaimArchives(now)
		c.Note("retention", "the history in the bucket was claimed by command")
		return nil
	})
}
