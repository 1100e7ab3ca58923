package recovery

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/statemachine"
	"shoal/internal/storage"
	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
)

// Some forms of ALTER TABLE store every row again under a new id. A survivor that has missed that has none of the table's rows,
// however old they are, but for those under the former id. Those would be freed as a dropped table's, so they become a table.

// freeingTimeout outlasts a command that frees a table, which a node may have sent before it heard that the table is kept.
const freeingTimeout = 3 * time.Second

// KeptRows says that some spans may lack all rows of a table, and names the table that has those from before.
type KeptRows struct {
	Table, In string
	Spans     []keys.Span
}

func (k KeptRows) String() string {
	spans := make([]string, len(k.Spans))
	for i, span := range k.Spans {
		spans[i] = span.String()
	}
	return fmt.Sprintf("table %q may lack all its rows of %s, as ALTER TABLE has lately stored them again; the earlier rows are kept in the table %q",
		k.Table, strings.Join(spans, " and "), k.In)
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
func keepFormers(c *catalog.Catalog, survivors []Copy, before []KeptRows) []KeptRows {
	kept := slices.Clone(before)
	for _, survivor := range survivors {
		if survivor.Current {
			continue
		}
		for _, id := range survivor.Formers {
			table, in := c.KeepFormer(id)
			if i := slices.IndexFunc(kept, func(k KeptRows) bool { return k.In == in }); i >= 0 {
				kept[i].Spans = slices.Concat(kept[i].Spans, survivor.Spans())
			} else if in != "" {
				kept = append(kept, KeptRows{table, in, survivor.Spans()})
			}
		}
	}
	return kept
}

// keepRewritten comes before survivors are revived.
func (s service) keepRewritten(ctx context.Context, survivors []Copy, done *Plan) error {
	if len(keepFormers(s.meta.Catalog().Clone(), survivors, nil)) == 0 {
		return nil
	}
	var added, all []KeptRows
	err := s.announce(ctx, func(c *catalog.Catalog) {
		added, all = keepFormers(c, survivors, nil), keepFormers(c, survivors, done.Kept)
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
