package system

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql/pgcatalog"
	"shoal/internal/sql/plan"
	"shoal/internal/sql/settings"
	"shoal/internal/values/catalog"
	"shoal/internal/values/quality"
	"shoal/internal/values/sqlstate"
)

// definition is a row of shoal.definitions. Run in order, the statements recreate a
// cluster's tables, views and settings.
type definition struct {
	position   int64
	kind, name string
	// statement is empty for a table that another's statement creates.
	statement string
}

func definitions() *View {
	return newView(catalog.AnyRole, func(s Session) ([]definition, error) {
		if err := s.CheckBackupCommand(); err != nil {
			return nil, err
		}
		hidden := func(id catalog.TableID) int64 { return s.Catalog().Retention(id).Freed }
		if snapshot, err := s.Backup().Snapshot(); err == nil {
			if err := checkWhole(snapshot.Catalog, s.Restore().Joined()); err != nil {
				return nil, err
			}
			hidden = snapshot.Cutoff
		}
		return listDefinitions(s.Catalog(), hidden, s.KeepsOldFunctions), nil
	},
		count("position", func(d definition) int64 { return d.position }),
		text("kind", func(d definition) string { return d.kind }),
		text("name", func(d definition) string { return d.name }),
		optional("statement", func(d definition) string { return d.statement }),
	)
}

// checkWhole fails if a snapshot with some catalog may have only a part of a commit or, unless the reader allows for that, of a restore.
func checkWhole(c *catalog.Catalog, knowsRestores bool) error {
	if isWithinCommit(c) {
		return sqlstate.Errorf(sqlstate.Unavailable, "the snapshot may have the rows of a commit whose definitions are still to come; try again")
	}
	for _, id := range c.Restoring {
		if table := c.TableByID(id); table != nil && !knowsRestores {
			return sqlstate.Errorf(pgerrcode.ObjectNotInPrerequisiteState, "no backup can be taken until the restore of table %q has ended; if that has stopped, drop or truncate the table", table.Name)
		}
	}
	return nil
}

// isWithinCommit reports whether some transaction is storing its rows, and will store definitions after them.
func isWithinCommit(c *catalog.Catalog) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(c.Pending)), func(p *catalog.Pending) bool {
		return len(p.Changes.Relations)+len(p.Changes.Users) > 0 || p.Changes.Settings != nil
	})
}

func listDefinitions(c *catalog.Catalog, hidden func(catalog.TableID) int64, isOld func(*catalog.View) bool) (list []definition) {
	add := func(kind, name, statement string) {
		list = append(list, definition{int64(len(list) + 1), kind, name, statement})
	}
	addComments := func(noun, relation string, comments catalog.Comments) {
		for _, column := range slices.Sorted(maps.Keys(comments)) {
			object := noun + " public." + pgcatalog.QuoteIdentifier(relation)
			if column != "" {
				object = "COLUMN public." + pgcatalog.QuoteIdentifier(relation) + "." + pgcatalog.QuoteIdentifier(column)
			}
			add("setting", strings.TrimSuffix(relation+"."+column, ".")+".comment", fmt.Sprintf("COMMENT ON %s IS %s", object, literal(comments[column])))
		}
	}
	tables := tablesInOrder(c)
	for _, table := range tables {
		switch {
		case table.Source != 0:
			add("frozen", table.Name, "")
		case table.HoldsText():
			add("text", table.Name, "")
		case table.Kind == catalog.SeriesTable:
			add("series", table.Name, createTable(table))
		case c.Owner(table) != nil:
			add("rejected", table.Name, "")
		default:
			add("rows", table.Name, createTable(table))
		}
	}
	pending := maps.Clone(c.Views)
	var addViews func([]string)
	addViews = func(wanted []string) {
		for _, name := range wanted {
			if view := pending[name]; view != nil {
				delete(pending, name)
				addViews(slices.Sorted(maps.Keys(view.Uses)))
				kind, noun := "view", "VIEW"
				if c.FrozenTable(name) != nil {
					kind, noun = "rollup", "MATERIALIZED VIEW"
				} else if view.IsRefreshed() {
					noun = "MATERIALIZED VIEW"
				}
				add(kind, name, createView(c, noun, view, isOld(view)))
				addComments(noun, name, view.Comments)
			}
		}
	}
	addViews(append(plan.Map(c.FrozenTables(0), (*catalog.Table).RollupName), slices.Sorted(maps.Keys(c.Views))...))
	for _, table := range tables {
		if statement := resumeStatement(c, table, hidden); statement != "" {
			add("resume", table.Name, statement)
		}
		for _, column := range table.Columns {
			if column.Sequence != nil {
				add("sequence", column.Sequence.Name, resumeSequence(table, column))
			}
		}
	}
	for _, rule := range pgcatalog.Rules(c) {
		add("rule", rule.Table+"."+rule.Name, rule.Statement)
	}
	for name, value := range settings.Cluster(c) {
		if usual, _ := settings.GetCluster(catalog.New(), name); value != usual && name != settings.RetentionSetting && name != settings.BackupChanges {
			add("setting", name, fmt.Sprintf("ALTER SYSTEM SET %s = %s", name, literal(value)))
		}
	}
	for name, value := range settings.SetTimeouts(c.Settings.Timeouts) {
		add("setting", name, fmt.Sprintf("ALTER SYSTEM SET %s = '%s'", name, value))
	}
	for _, table := range tables {
		addComments("TABLE", table.Name, table.Comments)
		listOptions(c, table, add)
	}
	listGrants(c, add)
	return list
}

// listGrants adds one statement for each grant, so that a restore can leave out those of accounts that it lacks.
func listGrants(c *catalog.Catalog, add func(kind, name, statement string)) {
	for _, relation := range slices.Concat(slices.Sorted(maps.Keys(c.Tables)), slices.Sorted(maps.Keys(c.Views))) {
		for _, name := range c.ReaderNames(*c.ReadersOf(relation)) {
			grantee := pgcatalog.QuoteIdentifier(name)
			switch name {
			case "":
				grantee = "PUBLIC"
			case "public", "none":
				// A token can have such a name, which means something else to GRANT even in quotes.
				continue
			}
			add("setting", relation+".grant", fmt.Sprintf("GRANT SELECT ON public.%s TO %s", pgcatalog.QuoteIdentifier(relation), grantee))
		}
	}
}

// listOptions adds those that a table would not get from its owner, or by default.
func listOptions(c *catalog.Catalog, table *catalog.Table, add func(kind, name, statement string)) {
	alter, isSeries := "ALTER TABLE "+pgcatalog.QuoteIdentifier(table.Name), table.Kind == catalog.SeriesTable
	set := func(option, value string) {
		add("setting", table.Name+"."+option, fmt.Sprintf("%s SET (%s = %s)", alter, option, value))
	}
	var owner catalog.Table
	var inherited time.Duration
	if found := c.Owner(table); found != nil {
		owner, inherited = *found, c.Retention(found.ID).Period
	}
	if table.Backfill != (owner.Backfill && table.HoldsText()) {
		set("backfill", fmt.Sprint(table.Backfill))
	}
	if table.StoresLate != owner.StoresLate && isSeries {
		set("late_readings", literal(table.LateReadings()))
	}
	if table.ReorderWindow != owner.ReorderWindow && isSeries {
		set("reorder_window", literal(settings.FormatRetention(table.ReorderWindow)))
	}
	if table.ArchiveAfter != owner.ArchiveAfter && isSeries {
		set("archive_after", literal(settings.FormatRetention(table.ArchiveAfter)))
	}
	// A companion is listed too, for clients to read.
	if table.QualityCodes != quality.Unstated {
		set("quality_codes", literal(string(table.QualityCodes)))
	} else if table.HoldsText() && owner.QualityCodes != quality.Unstated {
		add("setting", table.Name+".quality_codes", alter+" RESET (quality_codes)")
	}
	if table.GoodStatuses != "" {
		set("good_statuses", literal(string(table.GoodStatuses)))
	} else if table.HoldsText() && owner.GoodStatuses != "" {
		add("setting", table.Name+".good_statuses", alter+" RESET (good_statuses)")
	}
	if table.ByPlant {
		set("by_plant", "true")
	}
	if table.Feed.Period != 0 {
		set("changes", literal(settings.FormatRetention(table.Feed.Period)))
	}
	if period := c.Retention(table.ID).Period; period != inherited {
		add("retention", table.Name, fmt.Sprintf("%s SET (retention = '%s')", alter, settings.FormatRetention(period)))
	}
}

// tablesInOrder lists the tables by id, except that companions follow their owners, and frozen tables those.
func tablesInOrder(c *catalog.Catalog) (tables []*catalog.Table) {
	frozen := map[catalog.TableID][]*catalog.Table{}
	for _, table := range c.FrozenTables(0) {
		frozen[table.Source] = append(frozen[table.Source], table)
	}
	for _, table := range slices.SortedFunc(maps.Values(c.Tables), func(a, b *catalog.Table) int { return cmp.Compare(a.ID, b.ID) }) {
		if c.Owner(table) == nil && table.Source == 0 {
			tables = append(tables, slices.Concat(c.Family(table), frozen[table.ID], frozen[table.Text])...)
		}
	}
	return tables
}

func literal(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }

// resumeSequence returns the statement that makes a column's sequence go on after the table's rows.
func resumeSequence(table *catalog.Table, c catalog.Column) string {
	from, column := pgcatalog.QuoteIdentifier(table.Name), pgcatalog.QuoteIdentifier(c.Name)
	return fmt.Sprintf("SELECT setval(pg_get_serial_sequence(%s, %s), max(%s)) FROM public.%s HAVING max(%[3]s) >= %[5]d",
		literal(from), literal(c.Name), column, from, c.Sequence.Start)
}

// createView hides from the view's query the columns that were added to its relations later.
func createView(c *catalog.Catalog, noun string, view *catalog.View, isOld bool) string {
	var options []string
	if c.FrozenTable(view.Name) != nil {
		options = append(options, "timescaledb.continuous")
	}
	if r := &view.Refresh; view.IsRefreshed() {
		options = append(options, "refresh = "+literal(settings.FormatRetention(r.Every)), "changes = "+literal(settings.FormatRetention(r.Rows.Feed.Period)))
		if r.Zone != "" {
			options = append(options, "timezone = "+literal(r.Zone))
		}
	}
	if isOld {
		options = append(options, catalog.UnrevisedOption)
	}
	for _, name := range slices.Sorted(maps.Keys(view.Uses)) {
		var columns []catalog.Column
		if table := c.Tables[name]; table != nil {
			columns = visibleColumns(table)
		} else {
			columns = c.Views[name].Columns
		}
		if width := view.Uses[name]; width < len(columns) {
			options = append(options, fmt.Sprintf("%s.%s = %d", catalog.SeenColumnsOption, pgcatalog.QuoteIdentifier(name), width))
		}
	}
	head := "CREATE " + noun + " " + pgcatalog.QuoteIdentifier(view.Name) + nameList(view.Columns)
	if options != nil {
		head += " WITH (" + strings.Join(options, ", ") + ")"
	}
	return head + " AS " + view.Query
}

func visibleColumns(table *catalog.Table) []catalog.Column {
	return slices.DeleteFunc(slices.Clone(table.Columns), func(c catalog.Column) bool { return c.Hidden })
}

func names(columns []catalog.Column) string {
	return strings.Join(plan.Map(columns, func(c catalog.Column) string { return pgcatalog.QuoteIdentifier(c.Name) }), ", ")
}

func nameList(columns []catalog.Column) string {
	if len(columns) == 0 {
		return ""
	}
	return " (" + names(columns) + ")"
}

func createTable(table *catalog.Table) string {
	var elements []string
	for _, c := range table.Columns {
		if c.Hidden {
			continue
		}
		element := pgcatalog.QuoteIdentifier(c.Name) + " " + c.Type.Spelled(c.Modifiers)
		if c.NotNull {
			element += " NOT NULL"
		}
		switch s := c.Sequence; {
		case s != nil && s.Identity == catalog.Serial:
			element = fmt.Sprintf("%s serial%d", pgcatalog.QuoteIdentifier(c.Name), c.Type.Size())
		case s != nil:
			element += fmt.Sprintf(" GENERATED %s AS IDENTITY (START %d INCREMENT %d)", s.Identity.Words(), s.Start, s.Increment)
		case c.Default != "":
			element += " DEFAULT (" + c.Default + ")"
		}
		if c.Sequence != nil && !c.NotNull {
			element += " NULL"
		}
		elements = append(elements, element)
	}
	if !table.HasHiddenKey() {
		key := plan.Map(table.PrimaryKey, func(position int) catalog.Column { return table.Columns[position] })
		elements = append(elements, "PRIMARY KEY"+nameList(key))
	}
	statement := fmt.Sprintf("CREATE TABLE %s (%s)", pgcatalog.QuoteIdentifier(table.Name), strings.Join(elements, ", "))
	if table.Kind == catalog.RowTable && len(visibleColumns(table)) == catalog.ValueColumn+1 && len(table.PrimaryKey) == catalog.ValueColumn {
		statement += " WITH (append_only = false)"
	}
	return statement
}
