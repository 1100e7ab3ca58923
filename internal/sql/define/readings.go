package define

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/parse"
	"shoal/internal/sql/settings"
	"shoal/internal/values/catalog"
	"shoal/internal/values/quality"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/version"
)

// The storage parameters.
const (
	appendOnlyOption = "append_only"
	retentionOption  = "retention"
	backfillOption   = "backfill"
	lateOption       = "late_readings"
	reorderOption    = "reorder_window"
	archiveOption    = "archive_after"
	qualityOption    = "quality_codes"
	goodOption       = "good_statuses"
)

// createCompanions creates the tables for the readings that a series table turns away, and
// for the strings that are sent to it.
func (e *editor) createCompanions(series *catalog.Table) error {
	name := catalog.RejectedPrefix + series.Name
	if len(name) > catalog.MaxNameBytes {
		return sqlstate.Errorf(pgerrcode.NameTooLong, "the name of a table of readings can have at most %d bytes", catalog.MaxNameBytes-len(catalog.RejectedPrefix))
	}
	if e.exists(name) {
		return errExists(name)
	}
	e.catalog.AddRejected(series, e.catalog.NewID())
	for _, added := range e.catalog.Tables[name].Columns[catalog.ReasonColumn:] {
		if position(series, added.Name) >= 0 {
			return sqlstate.Errorf(pgerrcode.DuplicateColumn, "a table of readings cannot have a column %q, because %s adds one", added.Name, name)
		}
	}
	if e.catalog.CanAddText(series) {
		e.catalog.AddText(series, e.catalog.NewID(), e.catalog.NewID())
	} else {
		e.notices = append(e.notices, fmt.Sprintf("%s takes no string fields, because the name %s%s%[1]s is too long or %[3]s%[1]s is in use",
			series.Name, catalog.RejectedPrefix, catalog.TextPrefix))
	}
	return nil
}

// holdsReadings reports whether a table is a series table or keeps one's rejected readings.
func (e *editor) holdsReadings(table *catalog.Table) bool {
	return e.catalog.PurposeOf(table) != catalog.OfRows
}

// setFirstOptions applies the storage parameters of CREATE TABLE.
func (e *editor) setFirstOptions(table *catalog.Table, options []*pg.Node) error {
	for _, item := range options {
		if option := item.GetDefElem(); option.Defname != appendOnlyOption {
			if err := e.setOption(table, option, false); err != nil {
				return err
			}
		}
	}
	// A new table has no readings for a longer retention to bring back.
	for _, member := range e.catalog.Family(table) {
		if period := e.catalog.Retention(member.ID).Period; period != 0 {
			e.catalog.SetRetention(member.ID, catalog.NewRetention(period, e.Now()))
		}
	}
	return nil
}

// alterOptions carries out ALTER TABLE's SET (...) and RESET (...).
func (e *editor) alterOptions(table *catalog.Table, command *pg.AlterTableCmd) error {
	before, tookBackfill, late := e.catalog.Retention(table.ID).Period, table.Backfill, table.LateReadings()
	for _, item := range command.Def.GetList().GetItems() {
		if err := e.setOption(table, item.GetDefElem(), command.Subtype == pg.AlterTableType_AT_ResetRelOptions); err != nil {
			return err
		}
	}
	e.noteRetention(table, before)
	if table.LateReadings() != late {
		e.catalog.Note("backfill", "%s of %s was set to %s", lateOption, table.Name, table.LateReadings())
	}
	if table.Backfill != tookBackfill {
		e.catalog.Note("backfill", "backfill of %s was set to %t", table.Name, table.Backfill)
	}
	return nil
}

func (e *editor) setOption(table *catalog.Table, option *pg.DefElem, reset bool) (err error) {
	if table.Source != 0 && option.Defname != retentionOption {
		return e.skipRollupOption(option)
	}
	switch {
	case option.Defname == changesOption && option.Defnamespace == "":
		return e.setChanges(table, option, reset)
	case option.Defname == byPlantOption && option.Defnamespace == "":
		return e.setByPlant(table, option, reset)
	case option.Defname == appendOnlyOption:
		return sqlstate.NotSupported("changing %s", appendOnlyOption)
	case !slices.Contains([]string{retentionOption, backfillOption, qualityOption, goodOption, lateOption, archiveOption, reorderOption}, option.Defname) || option.Defnamespace != "":
		return sqlstate.NotSupported("the storage parameter %s", option.Defname)
	case !e.holdsReadings(table) || option.Defname != retentionOption && table.Kind != catalog.SeriesTable:
		return sqlstate.Errorf(pgerrcode.WrongObjectType, "only a table of readings can have %s, and %q holds rows", option.Defname, table.Name)
	case option.Defname == backfillOption:
		allowed, err := parse.Flag(option)
		e.eachSeries(table, func(member *catalog.Table) { member.Backfill = allowed && !reset })
		return err
	case option.Defname == lateOption:
		choice := strings.ToLower(parse.Word(option.Arg))
		if !reset && choice != "store" && choice != "reject" {
			return sqlstate.Errorf(pgerrcode.InvalidParameterValue, "%s must be 'reject' or 'store'", lateOption)
		}
		e.eachSeries(table, func(member *catalog.Table) { member.StoresLate = !reset && choice == "store" })
		return nil
	case option.Defname == qualityOption:
		codes := quality.Unstated
		if !reset {
			if codes, err = quality.ParseCodes(parse.Word(option.Arg)); err != nil {
				return sqlstate.Errorf(pgerrcode.InvalidParameterValue, "%v", err)
			}
		}
		e.eachSeries(table, func(member *catalog.Table) { member.QualityCodes = codes })
		return nil
	case option.Defname == goodOption:
		return e.setGoodStatuses(table, option, reset)
	case option.Defname == archiveOption:
		var age time.Duration
		if !reset {
			age, err = settings.ParseRetention(archiveOption, parse.Word(option.Arg))
		}
		if age > 0 && e.catalog.Settings.Archive == "" {
			e.notices = append(e.notices, "nothing moves until ALTER SYSTEM SET shoal.archive = 's3://bucket/prefix'")
		}
		e.eachSeries(table, func(member *catalog.Table) { member.ArchiveAfter = age })
		return err
	case option.Defname == reorderOption:
		var window time.Duration
		if !reset {
			window, err = settings.ParseWindow(reorderOption, parse.Word(option.Arg))
		}
		e.eachSeries(table, func(member *catalog.Table) { member.ReorderWindow = window })
		return err
	}
	var period time.Duration
	if !reset {
		if period, err = settings.ParseRetention(retentionOption, parse.Word(option.Arg)); err != nil {
			return err
		}
	}
	e.catalog.SetPeriod(table, period, e.Now())
	return nil
}

func (e *editor) setGoodStatuses(table *catalog.Table, option *pg.DefElem, reset bool) error {
	var list quality.GoodList
	if !reset {
		const mostBytes = 1024
		if list = quality.GoodList(strings.TrimSpace(parse.Word(option.Arg))); list == "" || len(list) > mostBytes {
			return sqlstate.Errorf(pgerrcode.InvalidParameterValue, "%s must be '*', or a text of up to %d bytes that has statuses with commas between them", goodOption, mostBytes)
		} else if err := e.catalog.CheckVersion(version.V8, goodOption); err != nil {
			return err
		}
	}
	e.eachSeries(table, func(member *catalog.Table) { member.GoodStatuses = list })
	return nil
}

// eachSeries visits a table of readings and its companion for text.
func (e *editor) eachSeries(table *catalog.Table, visit func(*catalog.Table)) {
	for _, member := range e.catalog.Family(table) {
		if member.Kind == catalog.SeriesTable {
			visit(member)
		}
	}
}

func (e *editor) alterSystem(node *pg.VariableSetStmt) error {
	readings := e.catalog.Tables[catalog.ReadingsTable]
	if readings != nil {
		defer e.noteRetention(readings, e.catalog.Retention(readings.ID).Period)
	}
	return settings.AlterSystem(e.catalog, node, e.Now())
}

// noteRetention logs a change of a table's retention, and says how to undo one that hides readings.
func (e *editor) noteRetention(table *catalog.Table, before time.Duration) {
	period, name := e.catalog.Retention(table.ID).Period, table.Name
	if table.Source != 0 {
		name = table.RollupName()
	}
	if period != before {
		e.catalog.Note("retention", "the retention of %s changed from %s to %s", name, settings.DescribeDuration(before), settings.DescribeDuration(period))
	}
	for _, member := range e.catalog.Family(table) {
		if own := e.catalog.Retention(member.ID).Period; period != before && own != period {
			e.notices = append(e.notices, fmt.Sprintf("%s keeps its own retention of %s", member.Name, settings.DescribeDuration(own)))
		}
	}
	if catalog.Shorter(period, before) {
		e.notices = append(e.notices, fmt.Sprintf("readings of %s that are older than %s are now hidden; for one day a longer retention brings them back; "+
			"to free their disk space sooner, run SELECT shoal.free_expired('%[1]s')", name, settings.DescribeDuration(period)))
	}
}

// Truncate empties a table that holds readings, at once and whatever its size.
func Truncate(c *catalog.Catalog, name string, cascade bool) error {
	table := c.Tables[name]
	if table == nil || table.Kind != catalog.SeriesTable && c.Owner(table) == nil {
		return errNoRelation(name)
	}
	if table.Source != 0 {
		return errFrozenTable(table)
	}
	old := table.ID
	// Its closed rejected readings are only a part of the same backup, and would keep it from taking writes.
	if slices.Contains(c.Restoring, old) && slices.Contains(c.Restoring, table.Rejected) {
		if err := Truncate(c, c.TableByID(table.Rejected).Name, cascade); err != nil {
			return err
		}
	}
	c.Empty(table)
	c.Note("truncate", "%s was emptied", name)
	return emptyRollups(c, table, old, cascade)
}
