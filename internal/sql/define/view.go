package define

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/bind"
	"shoal/internal/sql/parse"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/version"
)

// createPlainView gives one from an earlier release's backup what finalizing would.
func (e *editor) createPlainView(node *pg.ViewStmt) error {
	if err := e.createView(node); err != nil {
		return err
	}
	if view := e.catalog.Views[node.View.Relname]; !view.Revised && e.catalog.ClusterVersion >= version.V8 {
		if warning := reviseOldView(e.catalog, asOfVersion7(e.catalog), view); warning != "" {
			e.notices = append(e.notices, warning)
		}
	}
	return nil
}

func (e *editor) createView(node *pg.ViewStmt) error {
	if err := e.checkNewRelation(node.View); err != nil {
		return err
	}
	if node.WithCheckOption != pg.ViewCheckOption_NO_CHECK_OPTION {
		return sqlstate.NotSupported("an option of a view")
	}
	name := node.View.Relname
	replaced := e.catalog.Views[name]
	if e.exists(name) && (e.nounOf(name) != "view" || !node.Replace) {
		return errExists(name)
	}
	view, err := bind.View(e.catalog, e.Source, node, e.Evaluate)
	if err != nil {
		return err
	}
	unique := &catalog.Table{}
	for _, c := range view.Columns {
		if err := addColumn(unique, c); err != nil {
			return err
		}
	}
	if replaced == nil {
		view.ID, e.catalog.Views[name] = e.catalog.NewID(), view
		return nil
	}
	alike := func(a, b catalog.Column) bool { return a.Name == b.Name && a.Type == b.Type }
	if !slices.EqualFunc(replaced.Columns, view.Columns[:min(len(view.Columns), len(replaced.Columns))], alike) {
		return sqlstate.Errorf(pgerrcode.InvalidTableDefinition, "cannot drop, rename or change the type of a column of view %q", name)
	}
	view.ID, view.Comments, view.Readers, e.catalog.Views[name] = replaced.ID, replaced.Comments, replaced.Readers, view
	return nil
}

func (e *editor) drop(node *pg.DropStmt) error {
	noun := strings.ToLower(words(node.RemoveType, "OBJECT_"))
	if noun == "index" {
		return e.dropIndexes(node)
	}
	if noun != "table" && noun != "view" && noun != rollupNoun {
		return sqlstate.NotSupported("%s", Tag(e.Tree))
	}
	var dropped []string
	for _, object := range node.Objects {
		names := parse.Names(object.GetList().Items)
		name := names[len(names)-1]
		switch missing := e.missingDotted(names); {
		case missing != nil:
			if missing.Code == pgerrcode.UndefinedTable {
				missing.Message = fmt.Sprintf("%s %q does not exist", noun, name)
			}
			if err := e.skipIf(node.MissingOk, missing); err != nil {
				return err
			}
		case noun != e.nounOf(name):
			return sqlstate.Errorf(pgerrcode.WrongObjectType, "%q is not a %s", name, noun)
		default:
			dropped = append(dropped, name)
		}
	}
	return cmp.Or(e.dropWithDependents(dropped, node.Behavior == pg.DropBehavior_DROP_CASCADE), e.dropOrphans(node.Behavior))
}

const cascadeHint = "Use DROP ... CASCADE to drop the dependent objects too."

func (e *editor) dropWithDependents(dropped []string, cascade bool) error {
	for i := 0; i < len(dropped); i++ {
		name := dropped[i]
		if frozen := e.catalog.FrozenTable(name); frozen != nil {
			dropped = append(dropped, frozen.Name)
		}
		if table := e.catalog.Tables[name]; table != nil {
			if table.Source != 0 && !slices.Contains(dropped, table.RollupName()) {
				return errFrozenTable(table)
			}
			if series := e.catalog.Owner(table); series != nil && !slices.Contains(dropped, series.Name) {
				return sqlstate.Errorf(pgerrcode.DependentObjectsStillExist, "cannot drop table %s because table %s requires it", name, series.Name)
			}
			for _, id := range [...]catalog.TableID{table.Rejected, table.Text} {
				if companion := e.catalog.TableByID(id); companion != nil {
					dropped = append(dropped, companion.Name)
				}
			}
			delete(e.catalog.Retentions, table.ID)
		}
		for _, view := range slices.Sorted(maps.Keys(e.catalog.Views)) {
			if _, uses := e.catalog.Views[view].Uses[name]; !uses || slices.Contains(dropped, view) {
				continue
			}
			if !cascade {
				err := sqlstate.Errorf(pgerrcode.DependentObjectsStillExist, "cannot drop %s because %s %s depends on it", name, e.nounOf(view), view)
				err.Hint = cascadeHint
				return err
			}
			dropped, e.notices = append(dropped, view), append(e.notices, "drop cascades to "+e.nounOf(view)+" "+view)
		}
		delete(e.catalog.Tables, name)
		delete(e.catalog.Views, name)
	}
	return nil
}
