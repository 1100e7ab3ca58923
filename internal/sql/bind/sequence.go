package bind

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/builtin"
	"shoal/internal/sql/pgcatalog"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

func (b *binder) nextValue(s *catalog.Sequence) plan.Expr {
	f, err := builtin.Resolve("nextval", []types.Type{types.Regclass})
	b.check(nowhere, err)
	b.volatile++
	name := plan.Const{Value: types.NewText(pgcatalog.QuoteIdentifier(s.Name)), Type: types.Regclass}
	return &plan.Call{Func: b.intern(f), Args: []plan.Expr{name}, Type: f.Result}
}

// Draws is the use that a VALUES list makes of a column's sequence.
type Draws struct {
	// Item is the column's position in each row of the list, or -1 if they leave it out.
	Item int
	// Rows counts those that take its default.
	Rows int
}

// defaultDraws returns Change.Draws for a VALUES list, whose items go to the columns at positions.
func defaultDraws(rows [][]*pg.Node, table *catalog.Table, positions []int) map[string]Draws {
	all := map[string]Draws{}
	for position, c := range table.Columns {
		if c.Sequence == nil {
			continue
		}
		draws := Draws{Item: slices.Index(positions[:len(rows[0])], position)}
		for _, row := range rows {
			if draws.Item < 0 || row[draws.Item].GetSetToDefault() != nil {
				draws.Rows++
			}
		}
		all[pgcatalog.QuoteIdentifier(c.Sequence.Name)] = draws
	}
	return all
}

func isAlwaysGenerated(c catalog.Column) bool {
	return c.Sequence != nil && c.Sequence.Identity == catalog.IdentityAlways
}

// checkOverriding fails if an INSERT gives a value to a column that is GENERATED ALWAYS, unless it says so.
func (b *binder) checkOverriding(node *pg.InsertStmt, table *catalog.Table, positions []int) {
	query := node.SelectStmt.GetSelectStmt()
	if node.Override == pg.OverridingKind_OVERRIDING_USER_VALUE {
		b.refuse(nowhere, "OVERRIDING USER VALUE")
	}
	if query == nil || node.Override == pg.OverridingKind_OVERRIDING_SYSTEM_VALUE {
		return
	}
	for i, position := range positions {
		givesValue := func(row *pg.Node) bool {
			items := row.GetList().GetItems()
			return i < len(items) && items[i].GetSetToDefault() == nil
		}
		if c := table.Columns[position]; isAlwaysGenerated(c) && (len(query.ValuesLists) == 0 || slices.ContainsFunc(query.ValuesLists, givesValue)) {
			b.failWithHint(nowhere, pgerrcode.GeneratedAlways, "Use OVERRIDING SYSTEM VALUE to override.", "cannot insert a non-DEFAULT value into column %q", c.Name)
		}
	}
}
