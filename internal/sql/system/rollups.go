package system

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql/builtin"
	"shoal/internal/sql/pgcatalog"
	"shoal/internal/sql/settings"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// rollupRow is a row of shoal.rollups.
type rollupRow struct {
	catalog.Freeze
	name, table string
	retention   catalog.Retention
}

func rollups() *View {
	return newView(catalog.ReadRole, func(s Session) (list []rollupRow, _ error) {
		c := s.Catalog()
		for _, frozen := range c.FrozenTables(0) {
			list = append(list, rollupRow{c.Freeze(frozen.ID, frozen.Source), frozen.RollupName(), c.TableByID(frozen.Source).Name, c.Retention(frozen.ID)})
		}
		return list, nil
	},
		text("name", func(r rollupRow) string { return r.name }),
		text("table_name", func(r rollupRow) string { return r.table }),
		text("retention", func(r rollupRow) string { return settings.FormatRetention(r.retention.Period) }),
		cutoff("frozen_before", func(r rollupRow) int64 { return r.Before }),
	)
}

// FindRollup returns the frozen table of the roll-up with a name that is written as in SQL.
func FindRollup(c *catalog.Catalog, written string) (*catalog.Table, error) {
	names, _ := pgcatalog.SplitIdentifier(written)
	if len(names) == 2 && names[0] == pgcatalog.PublicSchema {
		names = names[1:]
	}
	switch {
	case len(names) != 1 || c.Tables[names[0]] == nil && c.Views[names[0]] == nil:
		return nil, sqlstate.Errorf(pgerrcode.UndefinedTable, "relation %q does not exist", written)
	case c.Views[names[0]].IsRefreshed():
		return nil, sqlstate.Errorf(pgerrcode.WrongObjectType, "%q is a refreshed view, and not a roll-up", names[0])
	case c.FrozenTable(names[0]) == nil:
		return nil, sqlstate.Errorf(pgerrcode.WrongObjectType, "%q is not a materialized view", names[0])
	}
	return c.FrozenTable(names[0]), nil
}

// NoRefresh is the notice for every way of refreshing a roll-up.
const NoRefresh = "a roll-up is always up to date, so there is nothing to refresh or to schedule"

// policies has the parameters of TimescaleDB's functions for roll-ups and retentions.
var policies = map[string]string{
	"add_continuous_aggregate_policy": "continuous_aggregate start_offset end_offset schedule_interval if_not_exists initial_start timezone " +
		"include_tiered_data buckets_per_batch max_batches_per_execution refresh_newest_first",
	"remove_continuous_aggregate_policy": "continuous_aggregate if_not_exists if_exists",
	"refresh_continuous_aggregate":       "continuous_aggregate window_start window_end force options",
	"add_retention_policy":               "relation drop_after if_not_exists schedule_interval initial_start timezone",
	"remove_retention_policy":            "relation if_exists",
}

// IsPolicy reports whether ResolvePolicy knows a function.
func IsPolicy(name string) bool { return policies[name] != "" }

// ResolvePolicy returns one of TimescaleDB's functions, which takes its arguments as they come. Only an admin may run it.
func ResolvePolicy(name string, args []types.Type, argNames []string) (*builtin.Function, error) {
	known, positional := strings.Fields(policies[name]), len(args)-len(argNames)
	given := slices.Concat(known[:min(positional, len(known))], argNames)
	if len(given) < len(args) || !slices.Contains(given, known[0]) || slices.ContainsFunc(argNames, func(name string) bool { return slices.Index(known, name) < positional }) {
		return nil, builtin.Undefined(name, args)
	}
	args = slices.Clone(args)
	for i, t := range args {
		args[i] = builtin.KnownType(t)
	}
	f := builtin.NewSessionFunction(name, args, types.Int4, func(env *builtin.Env, values []types.Value) (types.Value, error) {
		texts := map[string]string{}
		for i, value := range values {
			if !value.IsNull() {
				texts[given[i]] = types.Format(args[i], value, env.Zone)
			}
		}
		// There are no jobs, so none has a number.
		return types.NewInt(0), runPolicy(env.Session.(Session), name, texts[known[0]], texts)
	})
	f.Strict = false
	return f, nil
}

func runPolicy(s Session, function, relation string, args map[string]string) error {
	if err := s.CheckCurrent(function); err != nil {
		return err
	}
	if err := checkReached(s, relation); err != nil {
		return err
	}
	table, err := FindRollup(s.Catalog(), relation)
	if !strings.HasSuffix(function, "_retention_policy") {
		if err == nil {
			s.Notice(NoRefresh)
		}
		return err
	}
	var alter string
	if err == nil {
		alter = "ALTER MATERIALIZED VIEW public." + pgcatalog.QuoteIdentifier(table.RollupName())
	} else if table = pgcatalog.FindTable(s.Catalog(), relation); table == nil {
		return err
	} else {
		alter = "ALTER TABLE public." + pgcatalog.QuoteIdentifier(table.Name)
	}
	skips, _ := types.ParseText(types.Bool, args["if_not_exists"], nil)
	switch period := s.Catalog().Retention(table.ID).Period; {
	case function == "remove_retention_policy":
		return s.Define(alter + " RESET (retention)")
	case period == 0:
		return s.Define(fmt.Sprintf("%s SET (retention = %s)", alter, literal(args["drop_after"])))
	case skips.Bool():
		s.Notice(fmt.Sprintf("%s already has a retention of %s, skipping", relation, settings.DescribeDuration(period)))
		return nil
	default:
		failure := sqlstate.Errorf(pgerrcode.DuplicateObject, "%s already has a retention of %s", relation, settings.DescribeDuration(period))
		failure.Hint = "Change it with " + alter + " SET (retention = ...)."
		return failure
	}
}
