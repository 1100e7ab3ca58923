package sql

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/bind"
	"shoal/internal/sql/define"
	"shoal/internal/sql/parse"
	"shoal/internal/sql/plan"
	"shoal/internal/sql/sequence"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// define changes the catalog, at once or when the transaction commits.
func (x *execution) define(tree *pg.Node) (tag string, err error) {
	s := define.Statement{Tree: tree}
	if !x.session.isToken {
		s.User = x.session.user
	}
	tag = define.Tag(tree)
	if err := cmp.Or(x.authorize(s.Role()), x.checkWritable(tag)); err != nil {
		return "", err
	}
	action, text := x.asSent().Definition(tree, define.Tag(tree))
	if (tree.GetIndexStmt().GetConcurrent() || tree.GetDropStmt().GetConcurrent()) && x.session.transaction.explicit {
		return "", sqlstate.Errorf(pgerrcode.ActiveSQLTransaction, "%s CONCURRENTLY cannot run inside a transaction block", tag)
	}
	isAlone := x.alone()
	if err = x.defineWithRows(&s, action, text); err == nil && tree.GetReindexStmt() != nil {
		err = x.reportBreaches(tree.GetReindexStmt(), isAlone)
	}
	return tag, err
}

// completed gives a definition what it needs of the running statement.
func (x *execution) completed(s *define.Statement) *define.Statement {
	// The edit needs no shape and no literals.
	s.Source, s.Now, s.Evaluate = &parse.Statement{Text: x.source.Text, Path: x.SearchPath(), Restored: x.session.restore.Joined()}, x.Clock, x.evaluate
	s.Zone = x.env.Zone
	return s
}

func (x *execution) applyDefinition(s *define.Statement, edit func(func(*catalog.Catalog) error) error) error {
	x.completed(s)
	var notices []string
	err := edit(func(c *catalog.Catalog) (err error) {
		notices, err = s.Apply(c)
		return err
	})
	for _, notice := range notices {
		x.notice("%s", notice)
	}
	return err
}

// evaluate returns the one value of a query that reads no table.
func (x *execution) evaluate(query plan.Node) (types.Value, error) {
	row, err := x.queryRow(query)
	if err != nil {
		return types.Null(), err
	}
	return row[0], nil
}

func (x *execution) queryRow(query plan.Node) ([]types.Value, error) {
	return x.rowOf(newProgram(query))
}

func (x *execution) rowOf(p *program) (row []types.Value, err error) {
	err = x.query(p, func(rows [][]types.Value) error {
		for _, found := range rows {
			row = slices.Clone(found)
		}
		return nil
	})
	return row, err
}

func (p *planner) planPrepare(node *pg.PrepareStmt) error {
	var declared []types.Type
	for _, name := range node.Argtypes {
		named, err := bind.TypeName(p.source, name.GetTypeName())
		if err != nil {
			return err
		}
		declared = append(declared, named)
	}
	// The tree's offsets are into this very text, which the plan outlives.
	written, parameters := strings.Clone(p.source.Text), p.source.Parameters
	p.needs = bind.NeedsData
	p.run = func(x *execution) (string, error) {
		text, err := bind.Prepared(x.catalog, &parse.Statement{Text: written, Parameters: parameters, Path: p.path}, node, declared, x.evaluate)
		if err != nil {
			return "", err
		}
		_, err = x.session.prepare(x.ctx, node.Name, text, declared)
		return "PREPARE", withoutPosition(err)
	}
	return nil
}

// withoutPosition is for errors in a text that the client has not seen.
func withoutPosition(err error) error {
	coded, ok := errors.AsType[*sqlstate.Error](err)
	if !ok {
		return err
	}
	unlocated := *coded
	unlocated.Position = 0
	return &unlocated
}

func (p *planner) planExecute(node *pg.ExecuteStmt) {
	p.needs, p.executes = bind.NeedsData, node.Name
	p.borrowedColumns = func(s *Session) []Column {
		if executed := s.statements[node.Name]; executed != nil {
			return executed.Columns
		}
		return nil
	}
	p.run = func(x *execution) (string, error) { return x.executePrepared(node) }
}

func (x *execution) executePrepared(node *pg.ExecuteStmt) (tag string, err error) {
	p, err := x.session.Statement(node.Name)
	switch {
	case err != nil:
		return "", err
	case p.source == nil || p.statement.borrowedColumns != nil:
		return "", sqlstate.NotSupported("EXECUTE of an empty statement, or of EXECUTE or FETCH")
	case len(node.Params) != len(p.Parameters):
		return "", sqlstate.Errorf(pgerrcode.SyntaxError, "wrong number of parameters for prepared statement %q", node.Name)
	}
	// This may take another snapshot, which the arguments must read too.
	if err := x.plan(p); err != nil {
		return "", withoutPosition(err)
	}
	arguments, err := bind.Arguments(x.catalog, x.source, node.Params, p.Parameters)
	if err != nil {
		return "", err
	}
	if x.args, err = arguments.Literals.Append(x.session.task, nil, &x.env, x.source); err != nil {
		return "", err
	}
	if err := x.authorizeWith(arguments.Role, arguments.SmallReads); err != nil {
		return "", err
	}
	if err := x.checkReadable(&statement{unfilled: arguments.Unfilled, refreshed: arguments.Refreshed, reads: arguments.Relations}); err != nil {
		return "", err
	}
	args, err := x.queryRow(arguments.Query)
	if err != nil {
		return "", err
	}
	x.executeText = x.source.Text
	tag, err = x.run(p, args)
	return tag, withoutPosition(err)
}

func (x *execution) deallocate(node *pg.DeallocateStmt) (tag string, err error) {
	if node.Isall {
		x.session.closeNamedStatements()
		return "DEALLOCATE ALL", nil
	}
	_, err = x.session.Statement(node.Name)
	x.session.CloseStatement(node.Name)
	return "DEALLOCATE", err
}

func (s *Session) closeNamedStatements() {
	for name := range s.statements {
		if name != "" {
			s.CloseStatement(name)
		}
	}
}

// discard has work to do only for ALL and SEQUENCES. Plans are never stale, and there are no temporary tables.
func (x *execution) discard(node *pg.DiscardStmt) (tag string, err error) {
	if s := x.session; node.Target == pg.DiscardMode_DISCARD_ALL {
		if s.transaction.explicit || s.transaction.HasWork() {
			return "", sqlstate.Errorf(pgerrcode.ActiveSQLTransaction, "DISCARD ALL cannot run inside a transaction block")
		}
		s.deadline = 0
		s.closeNamedStatements()
		x.UnlockAllAdvisory()
		s.transaction.closeCursors(everyCursor)
		s.settings = sessionSettings{s.startup, s.startup}
	}
	if node.Target == pg.DiscardMode_DISCARD_ALL || node.Target == pg.DiscardMode_DISCARD_SEQUENCES {
		x.session.taken = sequence.Taken{}
	}
	return strings.ReplaceAll(node.Target.String(), "_", " "), nil
}
