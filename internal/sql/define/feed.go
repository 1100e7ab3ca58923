package define

import (
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/parse"
	"shoal/internal/sql/settings"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

const changesOption = "changes"

// setChanges turns a table's feed on or off, or changes for how long it keeps a change.
func (e *editor) setChanges(table *catalog.Table, option *pg.DefElem, reset bool) (err error) {
	var period time.Duration
	if !reset {
		if table.Kind != catalog.SeriesTable && e.holdsReadings(table) {
			return sqlstate.NotSupported("a feed of changes for a table of rejected readings")
		}
		if err := e.catalog.CheckV7("a feed of changes"); err != nil {
			return err
		}
		if period, err = settings.ParseRetention(changesOption, parse.Word(option.Arg)); err != nil {
			return err
		}
	}
	table.Feed = table.Feed.WithPeriod(period, e.Now())
	return nil
}
