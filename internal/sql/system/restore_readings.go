package system

import (
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// beginRestore returns the table's id, so that no later step reaches another of the same name.
// It acts at once, except that a table which its transaction has made is closed by the commit.
// The session's next call then returns that table's id, whichever has the name by then.
func beginRestore(s Session, args []types.Value) (id types.Value, err error) {
	change := s.ChangeCatalog
	if table := s.Catalog().Tables[args[0].Text()]; table != nil && table.ID >= catalog.FirstPrivateID {
		change = s.ChangeDraft
	} else if own := s.Restore().TakeClosed(args[0].Text()); own != 0 {
		return types.NewInt(int64(own)), nil
	}
	err = change(func(c *catalog.Catalog) error {
		table := c.Tables[args[0].Text()]
		if table == nil {
			return sqlstate.Errorf(pgerrcode.UndefinedTable, "no table is named %q", args[0].Text())
		}
		id, c.Restoring = types.NewInt(int64(table.ID)), append(othersRestoring(c, table.ID), table.ID)
		return nil
	})
	return id, err
}

// oweRules is for a table that its transaction has made or truncated.
func oweRules(s Session, args []types.Value) (types.Value, error) {
	if err := checkV8(s); err != nil {
		return types.Null(), err
	}
	return types.NewBool(true), s.ChangeDraft(func(c *catalog.Catalog) error {
		table := c.Tables[args[0].Text()]
		if table == nil {
			return sqlstate.Errorf(pgerrcode.UndefinedTable, "no table is named %q", args[0].Text())
		}
		table.Owed = nil
		for _, statement := range args[1].Elements() {
			if !statement.IsNull() {
				table.Owed = append(table.Owed, strings.Clone(statement.Text()))
			}
		}
		return nil
	})
}

func joinRestore(s Session, _ []types.Value) (types.Value, error) {
	s.Restore().Join(0)
	return types.NewBool(true), nil
}

// loadRestore is joinRestore for one table, so that the session writes to no other that has taken its name.
func loadRestore(s Session, args []types.Value) (types.Value, error) {
	table := catalog.TableID(args[0].Int())
	if backend.CheckTables(s.Catalog(), table) != nil {
		return types.Null(), backend.ErrRestoreEnded()
	}
	s.Restore().Join(table)
	return types.NewBool(true), nil
}

func endRestore(s Session, args []types.Value) (types.Value, error) {
	return types.NewBool(true), s.ChangeCatalog(func(c *catalog.Catalog) error {
		id := catalog.TableID(args[0].Int())
		if table := c.TableByID(id); table != nil && table.Owed != nil {
			c.Tables[table.Name].Owed = nil
		}
		c.Restoring = othersRestoring(c, id)
		return nil
	})
}

func othersRestoring(c *catalog.Catalog, table catalog.TableID) []catalog.TableID {
	return slices.DeleteFunc(slices.Clone(c.Restoring), func(id catalog.TableID) bool { return id == table || c.TableByID(id) == nil })
}

func writeSegment(s Session, args []types.Value) (types.Value, error) {
	return withExporter(s, func(x backend.Exporter) ([]byte, error) {
		return x.WriteSegment(s.Context(), []byte(args[0].Text()), []byte(args[1].Text()))
	})
}

func adopt(s Session, args []types.Value) (types.Value, error) {
	_, err := withExporter(s, func(x backend.Exporter) ([]byte, error) {
		return nil, x.Adopt(s.Context(), catalog.TableID(args[0].Int()), []byte(args[1].Text()))
	})
	return types.NewBool(true), err
}
