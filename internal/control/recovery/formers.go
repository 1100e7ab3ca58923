package recovery

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/statemachine"
	"shoal/internal/storage"
	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// Some forms of ALTER TABLE store every row again under a new id. A survivor that has missed that has none of the table's rows,
// however old they are, but for those under the former id. Those would be freed as a dropped table's, so they become a table.
// If the rewrite moved the rows, other ranges had the earlier ones, and may have freed them.

// freeingTimeout outlasts a command that frees a table, which a node may have sent before it heard that the table is kept.
const freeingTimeout = 3 * time.Second

// KeptRows says that some spans may lack all rows of a table, and names the table that has those from before, if any are left.
type KeptRows struct {
	Table, In string
	Spans     []keys.Span
}

func (k KeptRows) String() string {
	spans := make([]string, len(k.Spans))
	for i, span := range k.Spans {
		spans[i] = span.String()
	}
	lack := fmt.Sprintf("table %q may lack all its rows of %s", k.Table, strings.Join(spans, " and "))
	if k.In == "" {
		return lack + ": a change of its primary key has moved its rows, the survivor has none, and the earlier ones are freed"
	}
	return fmt.Sprintf("%s, as ALTER TABLE has lately stored them again; the earlier rows are kept in the table %q", lack, k.In)
}

// readRewrites returns the reasons of the events that keep the rewrites from before cluster version 8.
// While the meta range has no majority, it returns an error, and those that some replica has.
func (s service) readRewrites(ctx context.Context) (reasons []string, _ error) {
	events, err := s.meta.CurrentEvents(ctx)
	if err != nil {
		events, _ = s.meta.Events(ctx, backend.ClusterEvents)
	}
	for _, event := range events {
		if event.Kind == catalog.EventRewrite {
			reasons = append(reasons, event.Reason)
		}
	}
	return reasons, err
}

func (s service) formerIDs() []catalog.TableID {
	if len(s.rewrites) == 0 {
		return s.meta.Catalog().FormerIDs()
	}
	return s.meta.Catalog().WithRewrites(s.rewrites).FormerIDs()
}

// heldAmong returns those of some tables of which a replica has rows.
func heldAmong(tables []catalog.TableID, data statemachine.Range) []catalog.TableID {
	stored, ok := data.(*storage.Range)
	if !ok || len(tables) == 0 {
		return nil
	}
	return slices.DeleteFunc(stored.Tables(), func(id catalog.TableID) bool { return !slices.Contains(tables, id) })
}

// keepFormers edits a catalog for some survivors, and returns what was kept before with what is now.
func (found *survey) keepFormers(c *catalog.Catalog, survivors []Copy, before []KeptRows) []KeptRows {
	kept := slices.Clone(before)
	note := func(table, in string, survivor Copy) {
		if i := slices.IndexFunc(kept, func(k KeptRows) bool { return k.Table == table && k.In == in }); i >= 0 {
			kept[i].Spans = slices.Concat(kept[i].Spans, survivor.Spans())
		} else {
			kept = append(kept, KeptRows{table, in, survivor.Spans()})
		}
	}
	for _, survivor := range survivors {
		if survivor.Current {
			continue
		}
		ids := slices.Clone(survivor.Formers)
		for _, table := range movedWithout(c, survivor) {
			left := found.formersLeft(table)
			if ids = append(ids, left...); len(left) == 0 {
				note(table.Name, "", survivor)
			}
		}
		slices.Sort(ids)
		for _, id := range slices.Compact(ids) {
			if table, in := c.KeepFormer(id); in != "" {
				note(table, in, survivor)
			}
		}
	}
	return kept
}

// movedWithout returns the tables that have moved to ranges of a survivor's kind, and of which it has no rows.
func movedWithout(c *catalog.Catalog, survivor Copy) (tables []*catalog.Table) {
	for _, name := range slices.Sorted(maps.Keys(c.Tables)) {
		table, id := c.Tables[name], survivor.Range.ID
		belongs := id != topology.MetaRange && (id == topology.GlobalRange) == (table.Kind == catalog.GlobalTable)
		if belongs && table.HasMoved() && !slices.Contains(survivor.Formers, table.ID) {
			tables = append(tables, table)
		}
	}
	return tables
}

// formersLeft returns the former ids of a table under which any copy still has rows.
func (found *survey) formersLeft(table *catalog.Table) (ids []catalog.TableID) {
	for _, former := range table.Formers {
		if slices.ContainsFunc(found.copies, func(c Copy) bool { return slices.Contains(c.Formers, former.ID) }) {
			ids = append(ids, former.ID)
		}
	}
	return ids
}

// keepRewritten comes before survivors are revived.
func (s service) keepRewritten(ctx context.Context, found *survey, survivors []Copy, done *Plan) error {
	if len(found.keepFormers(s.meta.Catalog().WithRewrites(s.rewrites), survivors, nil)) == 0 {
		return nil
	}
	var added, all []KeptRows
	err := s.announce(ctx, func(c *catalog.Catalog) {
		recalled := c.WithRewrites(s.rewrites)
		added, all = found.keepFormers(recalled, survivors, nil), found.keepFormers(recalled, survivors, done.Kept)
		for _, kept := range added {
			if kept.In != "" && c.Tables[kept.In] == nil {
				c.Tables[kept.In] = recalled.Tables[kept.In]
			}
		}
	})
	if err != nil {
		return fmt.Errorf("keeping the rows of tables that were stored again: %w", err)
	}
	done.Kept = all
	for _, kept := range added {
		s.meta.Record(backend.Event{Kind: "recover", Reason: kept.String()})
	}
	wait.Sleep(ctx, freeingTimeout)
	return context.Cause(ctx)
}
