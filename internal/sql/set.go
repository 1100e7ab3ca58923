package sql

import (
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/bind"
	"shoal/internal/sql/parse"
	"shoal/internal/sql/settings"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// sessionSettings are a session's parameters. Those that last lack what SET LOCAL did.
type sessionSettings struct {
	current, lasting *settings.Values
}

func (x *execution) set(node *pg.VariableSetStmt) (tag string, err error) {
	s, name := x.session, strings.ToLower(node.Name)
	switch node.Kind {
	case pg.VariableSetKind_VAR_SET_VALUE:
		return "SET", x.SetSetting(name, settings.Text(node), node.IsLocal)
	case pg.VariableSetKind_VAR_SET_DEFAULT:
		return "SET", x.reset(name, node.IsLocal)
	case pg.VariableSetKind_VAR_RESET:
		return "RESET", x.reset(name, false)
	case pg.VariableSetKind_VAR_RESET_ALL:
		current := *s.startup
		current.Isolation, current.ReadOnly = s.settings.current.Isolation, s.settings.current.ReadOnly
		s.settings, s.deadline = sessionSettings{&current, s.startup}, 0
		return "RESET", nil
	default:
	}
	switch name {
	case "transaction":
		return "SET", x.setCharacteristics("", node.Args)
	case "session characteristics":
		return "SET", x.setCharacteristics("default_", node.Args)
	}
	return "", sqlstate.NotSupported("SET TRANSACTION SNAPSHOT or SET FROM CURRENT")
}

func (x *execution) reset(name string, local bool) error {
	if name == "session_authorization" || name == "role" {
		return nil
	}
	value, _ := x.session.startup.Stored(name)
	return x.SetSetting(name, value, local)
}

// setCharacteristics applies the modes of a transaction, such as READ ONLY.
func (x *execution) setCharacteristics(prefix string, options []*pg.Node) error {
	for _, item := range options {
		option := item.GetDefElem()
		if err := x.SetSetting(prefix+option.Defname, parse.Word(option.Arg), false); err != nil {
			return err
		}
	}
	return nil
}

// SetSetting implements builtin.Session.
func (x *execution) SetSetting(name, value string, local bool) error {
	s := &x.session.settings
	name = strings.ToLower(name)
	if name == "role" || name == "session_authorization" {
		return sqlstate.NotSupported("SET ROLE or SET SESSION AUTHORIZATION")
	}
	current, err := s.current.With(name, value)
	if err != nil {
		return err
	}
	if strings.HasPrefix(name, "default_transaction_") {
		// These are for later transactions.
		current.Isolation, current.ReadOnly = s.current.Isolation, s.current.ReadOnly
	}
	if err := x.session.transaction.checkModes(s.current, current); err != nil {
		return err
	}
	if !local && !strings.HasPrefix(name, "transaction_") {
		lasting, err := s.lasting.With(name, value)
		if err != nil {
			return err
		}
		s.lasting = lasting
	}
	s.current = current
	if x.heldSettings != nil {
		x.heldSettings, err = x.heldSettings.With(name, value)
	}
	return err
}

// checkModes refuses a change of the transaction's modes that comes too late, or that a rollback
// to a savepoint could undo.
func (t *transaction) checkModes(old, next *settings.Values) error {
	switch {
	case next.Isolation != old.Isolation && t.queried:
		return sqlstate.Errorf(pgerrcode.ActiveSQLTransaction, "SET TRANSACTION ISOLATION LEVEL must be called before any query")
	case next.Isolation != old.Isolation && len(t.savepoints) > 0:
		return sqlstate.Errorf(pgerrcode.ActiveSQLTransaction, "SET TRANSACTION ISOLATION LEVEL must not be called in a subtransaction")
	case old.ReadOnly && !next.ReadOnly && len(t.savepoints) > 0:
		return sqlstate.Errorf(pgerrcode.ActiveSQLTransaction, "cannot set transaction read-write mode inside a read-only transaction")
	case old.ReadOnly && !next.ReadOnly && t.queried:
		return sqlstate.Errorf(pgerrcode.ActiveSQLTransaction, "transaction read-write mode must be set before any query")
	}
	return nil
}

func (p *planner) planShow(node *pg.VariableShowStmt) {
	name := strings.ToLower(node.Name)
	if name == "all" || strings.HasPrefix(name, settings.ClusterPrefix) {
		p.needs = bind.NeedsData
	}
	if name == "all" {
		p.columns = []Column{{Name: "name", Type: types.Text}, {Name: "setting", Type: types.Text}, {Name: "description", Type: types.Text}}
		p.run = func(x *execution) (string, error) {
			var rows [][]types.Value
			for name, value := range x.Settings() {
				rows = append(rows, []types.Value{types.NewText(name), types.NewText(value), types.NewText("")})
			}
			return "SHOW", x.emit(rows)
		}
		return
	}
	p.columns = []Column{{Name: settings.Spelling(name), Type: types.Text}}
	p.run = func(x *execution) (string, error) {
		value, ok := x.Setting(name)
		if !ok {
			return "", settings.ErrUnknown(name)
		}
		return "SHOW", x.emit([][]types.Value{{types.NewText(value)}})
	}
}
