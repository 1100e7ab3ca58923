package sql

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/bind"
	"shoal/internal/sql/exec"
	"shoal/internal/sql/parse"
	"shoal/internal/sql/pgcatalog"
	"shoal/internal/sql/plan"
	"shoal/internal/sql/rules"
	"shoal/internal/sql/system"
	"shoal/internal/system/memory"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
	"shoal/internal/values/version"
)

// program is a query that is compiled when it is first needed.
type program struct {
	logical  plan.Node
	compiled atomic.Pointer[exec.Query]
	// tables are the stored tables that it reads, and rolledUp those that it reads through a roll-up.
	tables, rolledUp []*catalog.Table
	// virtual is set if it reads tables whose rows the session supplies.
	virtual bool
	// changesSession is set if a row that nobody reads must not be computed.
	changesSession bool
	// unhides lists the tables of which it also reads what their retentions hide.
	unhides []catalog.TableID
	// feed is set if it calls shoal.changes.
	feed *feedPlan
	// locks is set if it is a SELECT ... FOR UPDATE, whose rows have more columns than its result.
	locks bool
	// narrowed is set if indexes are of use to it.
	narrowed *rules.Narrowed
}

func newProgram(logical plan.Node) *program {
	p := &program{logical: logical, changesSession: exec.ChangesSession(logical)}
	plan.Visitor{Node: func(n plan.Node) {
		switch n := n.(type) {
		case *plan.Scan:
			if !slices.Contains(p.tables, n.Table) {
				p.tables = append(p.tables, n.Table)
			}
			if n.Rollup != nil {
				p.rolledUp = append(p.rolledUp, n.Table)
			}
		case *plan.Virtual:
			p.virtual = true
		}
	}}.WalkNode(logical)
	if slices.ContainsFunc(p.tables, func(table *catalog.Table) bool { return table.Rules.Indexes != nil }) {
		p.narrowed = rules.Narrow(logical)
	}
	return p
}

// compile returns the optimized query. A failure is not kept, as it may be that of one statement's timeout.
func (p *program) compile(effort *plan.Effort, cluster version.Cluster) (*exec.Query, error) {
	if compiled := p.compiled.Load(); compiled != nil {
		return compiled, nil
	}
	compiled, err := exec.Compile(effort, cluster, p.logical)
	if err != nil {
		return nil, err
	}
	p.compiled.CompareAndSwap(nil, compiled)
	return p.compiled.Load(), nil
}

// compile compiles a program, if nobody has yet, at the statement's expense.
func (x *execution) compile(p *program) (*exec.Query, error) {
	if compiled := p.compiled.Load(); compiled != nil {
		return compiled, nil
	}
	held := x.session.Reserve(memory.Statements)
	defer held.Release()
	return p.compile(plan.NewEffort(x.ctx, &held), x.catalog.ClusterVersion)
}

// query runs a program with the statement's arguments, over what its transaction sees.
func (x *execution) query(p *program, emit func([][]types.Value) error) error {
	defer x.holdForCalls(p)()
	compiled, env, _, err := x.runnable(p)
	if err != nil {
		return err
	}
	return compiled.Run(x.ctx, env, emit)
}

// queryStored runs a program over the snapshot alone.
func (x *execution) queryStored(p *program, args []types.Value, emit func([][]types.Value) error) error {
	compiled, err := x.compile(p)
	if err != nil {
		return err
	}
	return compiled.Run(x.ctx, x.storedEnv(args), emit)
}

// storedEnv returns an Env that is valid until the next is made.
func (x *execution) storedEnv(args []types.Value) *exec.Env {
	x.runEnv = exec.Env{Functions: &x.env, Reader: x.config().Reader, Executor: x.config().Executor, Snapshot: x.snapshot, Plants: x.plants, Only: x.only, Params: args, Memory: &x.session.entry.Memory}
	if x.inKeyOrder {
		x.runEnv.Reader = orderedReader{x.runEnv.Reader}
	}
	if x.catalog.Version == privateVersion && x.snapshot.Catalog != nil {
		// The transaction's own retentions say what is hidden.
		own := *x.snapshot.Catalog
		own.Retentions = x.catalog.Retentions
		x.runEnv.Snapshot.Catalog = &own
	}
	return &x.runEnv
}

// queryEnv adds to storedEnv the rows that the session supplies.
func (x *execution) queryEnv(p *program) (*exec.Env, error) {
	env := x.storedEnv(x.args)
	env.KeepsTurn = x.proposing
	for _, id := range p.unhides {
		env.Snapshot = unhide(env.Snapshot, id)
	}
	if p.virtual {
		env.Virtual, env.Growing, env.Streamed = x.virtualRows, x.keptRows, x.streamedRows
	}
	t := &x.session.transaction
	if len(p.tables) > 0 {
		t.rigid = true
		t.CopiesReadings = t.CopiesReadings || x.change != nil && x.change.Table.Kind == catalog.SeriesTable
	}
	for _, table := range p.rolledUp {
		if err := t.checkNoneHidden(table, x.snapshot.Now); err != nil {
			return nil, err
		}
	}
	for _, table := range p.tables {
		x.noteRead(table.ID)
		changes, err := x.ownChanges(table)
		if err != nil {
			return nil, err
		}
		if len(changes.Added)+len(changes.Removed) == 0 {
			continue
		}
		if env.Changes == nil {
			env.Changes = map[catalog.TableID]exec.Changes{}
		}
		env.Changes[table.ID] = changes
	}
	return env, nil
}

// noteRead says that the transaction may have copied some of a table's rows.
func (x *execution) noteRead(id catalog.TableID) {
	if t := &x.session.transaction; !x.alone() && !slices.Contains(t.read, id) {
		t.read = append(t.read, id)
	}
}

func (x *execution) virtualRows(qualified string) ([][]types.Value, error) {
	if qualified == bind.InputTable {
		return x.input, nil
	}
	schema, name, _ := strings.Cut(qualified, ".")
	if schema == system.Schema {
		x.session.Pause()
		return system.LookupView(name).Rows(x)
	}
	return pgcatalog.Lookup(schema, name).Rows(x), nil
}

// explainOptions reports whether EXPLAIN is to run its statement. It accepts the
// options that only add or hide details which Shoal's plans do not have.
func explainOptions(options []*pg.Node) (analyze bool, err error) {
	for _, item := range options {
		switch option := item.GetDefElem(); option.Defname {
		case "analyze":
			analyze, err = parse.Flag(option)
		case "verbose", "costs", "buffers", "timing", "summary":
			_, err = parse.Flag(option)
		default:
			if value := parse.Word(option.Arg); option.Defname != "format" || value != "text" {
				err = sqlstate.NotSupported("EXPLAIN (%s)", strings.ToUpper(strings.TrimSpace(option.Defname+" "+value)))
			}
		}
		if err != nil {
			return false, err
		}
	}
	return analyze, nil
}

func (p *planner) planExplain(node *pg.ExplainStmt) error {
	analyze, err := explainOptions(node.Options)
	if err != nil {
		return err
	}
	query, err := p.planQuery(node.Query)
	if err != nil {
		return err
	}
	if !analyze {
		p.audited = ""
	}
	change, run := p.change, p.run
	p.columns = []Column{{Name: "QUERY PLAN", Type: types.Text}}
	if query.feed != nil {
		return sqlstate.NotSupported("EXPLAIN of shoal.changes")
	}
	p.run = func(x *execution) (tag string, err error) {
		explained := query
		if hidden := x.checkCountsShown(); hidden != nil && analyze {
			return "", hidden
		} else if hidden != nil {
			// The lines about indexes count rows too, and whether one is used depends on that.
			explained = newProgram(query.logical)
			explained.narrowed = nil
		}
		compiled, env, indexes, err := x.runnable(explained)
		if err != nil {
			return "", err
		}
		lines, err := compiled.Explain(x.ctx, env, analyze && change == nil)
		lines = append(indexes, lines...)
		if err == nil && change != nil {
			title := string(change.Kind) + " on " + change.Table.Name
			if analyze {
				err = x.divert(run, func([]types.Value) error { return nil })
				title += fmt.Sprintf("  (rows=%d)", x.rows)
			}
			lines = append([]string{title}, plan.Map(lines, func(line string) string { return "  " + line })...)
		}
		if err != nil {
			return "", err
		}
		return "EXPLAIN", x.emit(plan.Map(lines, func(line string) []types.Value { return []types.Value{types.NewText(line)} }))
	}
	return nil
}
