package sql

import (
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/activity"
	"shoal/internal/sql/audit"
	"shoal/internal/sql/bind"
	"shoal/internal/sql/define"
	"shoal/internal/sql/parse"
	"shoal/internal/sql/pgcatalog"
	"shoal/internal/sql/plan"
	"shoal/internal/system/memory"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

// statement is what is known of a text before it runs. It is immutable once built.
type statement struct {
	// The statement is right for texts of its shape whose literals fit, with these
	// declared parameter types, this path and this kind of sender, under this version of the catalog. If it has dependencies, it
	// is also right under any other that agrees on those.
	literals     bind.Literals
	declared     []types.Type
	path         pgcatalog.SearchPath
	limited      bool
	version      uint64
	dependencies *dependencies
	// reads has the relations that any of its queries names.
	reads []string
	// showsDefinitions is set if one has bind.Statement.ShowsDefinitions.
	showsDefinitions bool
	// unfilled names a view among those, or under them, that has not been refreshed yet.
	unfilled string
	// refreshed names all the refreshed views among them, but one that only its call of shoal.changes reads.
	refreshed []string
	callsFeed bool

	parameters []types.Type
	// usesTables is set if it reads or changes a stored one.
	usesTables bool
	// columns is nil if there is no result.
	columns    []Column
	role       catalog.Role
	smallReads []catalog.SmallRead
	// audited is empty unless each run starts with an entry in the audit log. Definitions and functions make their own.
	audited audit.Action
	// changedTables are those whose rows it changes, for its entries there.
	changedTables backend.TableNames
	needs         bind.Needs
	// readsTime makes the statement read the clock, since the node's own idea of the time may lag.
	readsTime bool
	// onlyReads is set for a query that may start under a guessed snapshot.
	onlyReads bool
	// changes is set if it must not run once its client has given it up.
	changes bool
	// isQuery is set for any query by itself.
	isQuery bool
	// executes is the name in an EXECUTE.
	executes string
	// holdsQuery is set if the statement is or holds a query, INSERT, UPDATE or DELETE.
	holdsQuery bool
	// endsTransaction is set if the statement may run in a failed transaction.
	endsTransaction bool
	// borrowedColumns is set for EXECUTE and FETCH, whose columns are another statement's.
	borrowedColumns func(*Session) []Column
	// change is set for an INSERT, UPDATE or DELETE.
	change *change
	// run returns the command tag.
	run func(x *execution) (tag string, err error)

	shape string
	// size is the plan's number of parts, and weight its share of the cache.
	size, weight int
	bytes        int64
}

// statement returns the plan of a text.
func (e *Engine) statement(effort *plan.Effort, c *catalog.Catalog, source *parse.Statement, declared []types.Type) (*statement, error) {
	if s := e.cache.find(c, source, declared); s != nil {
		return s, nil
	}
	tree, err := parseWithin(effort.Held(), source)
	if err != nil {
		return nil, err
	}
	p := &planner{effort: effort, catalog: c, source: source, varied: e.cache.varied(source.Shape), statement: &statement{
		literals: bind.PinAll(source.Literals), declared: slices.Clone(declared), parameters: slices.Clone(declared),
		path: source.Path, limited: source.Limited, version: c.Version, role: catalog.AnyRole, shape: observedShape(source),
	}}
	if err := p.plan(tree); err != nil {
		return nil, err
	}
	p.bytes = p.footprint(source)
	if !p.mayHoldSecret {
		e.cache.add(source, p.statement)
	}
	return p.statement, nil
}

// rowStatement returns the plan of one row of a long INSERT.
func (x *execution) rowStatement(source *parse.Statement, declared []types.Type) (*statement, error) {
	e := x.session.engine
	if s := e.cache.find(x.catalog, source, declared); s != nil {
		return s, nil
	}
	held := x.session.Reserve(memory.Statements)
	defer held.Release()
	s, err := e.statement(plan.NewEffort(x.ctx, &held), x.catalog, source.Rebuilt(), declared)
	return s, withoutPosition(err)
}

const maxObservedShape = 2000

func observedShape(source *parse.Statement) string {
	shape := source.Redacted()
	return strings.Clone(activity.WithoutSecrets(strings.ToValidUTF8(shape[:min(len(shape), maxObservedShape)], "")))
}

// planner builds a statement.
type planner struct {
	*statement
	effort  *plan.Effort
	catalog *catalog.Catalog
	source  *parse.Statement
	// varied lists the literals that have had too many values to be worth a plan each.
	varied []int
	// relations are those that the last query named.
	relations []string
	// mayHoldSecret keeps the statement out of the cache.
	mayHoldSecret bool
	// hasEffects is set if the query calls a function that changes its session, or sleeps.
	hasEffects bool
}

func (p *planner) plan(tree *pg.Node) error {
	p.changes = changesCluster(tree)
	switch node := tree.Node.(type) {
	case *pg.Node_TransactionStmt:
		p.planTransaction(node.TransactionStmt)
	case *pg.Node_VariableSetStmt:
		p.run = func(x *execution) (string, error) { return x.set(node.VariableSetStmt) }
	case *pg.Node_VariableShowStmt:
		p.planShow(node.VariableShowStmt)
	case *pg.Node_DiscardStmt:
		p.run = func(x *execution) (string, error) { return x.discard(node.DiscardStmt) }
	case *pg.Node_PrepareStmt:
		return p.planPrepare(node.PrepareStmt)
	case *pg.Node_ExecuteStmt:
		p.planExecute(node.ExecuteStmt)
	case *pg.Node_DeclareCursorStmt:
		return p.planDeclare(node.DeclareCursorStmt)
	case *pg.Node_FetchStmt:
		return p.planFetch(node.FetchStmt)
	case *pg.Node_ClosePortalStmt:
		p.run = func(x *execution) (string, error) { return x.closeCursor(node.ClosePortalStmt.Portalname) }
	case *pg.Node_UnlistenStmt:
		// Pools send this to reset a session, which never listens.
		p.run = func(*execution) (string, error) { return "UNLISTEN", nil }
	case *pg.Node_DeallocateStmt:
		p.run = func(x *execution) (string, error) { return x.deallocate(node.DeallocateStmt) }
	case *pg.Node_ExplainStmt:
		return p.planExplain(node.ExplainStmt)
	case *pg.Node_CopyStmt:
		return p.planCopy(node.CopyStmt)
	case *pg.Node_ConstraintsSetStmt:
		p.planSetConstraints(node.ConstraintsSetStmt)
	case *pg.Node_LockStmt:
		return p.planLock(node.LockStmt)
	case *pg.Node_CreateTableAsStmt:
		if define.Tag(tree) == "" {
			return p.planCreateAs(node.CreateTableAsStmt)
		}
		p.planDefinition(tree)
	case *pg.Node_RefreshMatViewStmt:
		return p.planRefresh(node.RefreshMatViewStmt)
	case *pg.Node_CallStmt:
		return p.planCall(tree)
	case *pg.Node_TruncateStmt:
		p.audited = audit.Truncate
		return p.planTruncate(node.TruncateStmt)
	default:
		if define.Tag(tree) == "" {
			query, err := p.planQuery(tree)
			// On another path, a new table could hide something that the query names.
			if p.path == (pgcatalog.SearchPath{}) {
				p.dependencies = newDependencies(p.catalog, p.relations)
			}
			p.isQuery = err == nil && p.change == nil
			p.onlyReads = err == nil && p.change == nil && !p.role.Writes() && len(query.tables) > 0 && !query.virtual && !p.hasEffects
			return err
		}
		p.planDefinition(tree)
	}
	return nil
}

func (p *planner) planDefinition(tree *pg.Node) {
	p.needs, p.mayHoldSecret = bind.NeedsData, true
	p.run = func(x *execution) (string, error) { return x.define(tree) }
}

// planQuery plans a query, INSERT, UPDATE or DELETE.
func (p *planner) planQuery(tree *pg.Node) (*program, error) {
	bound, err := bind.Bind(p.effort, p.catalog, p.source, tree, p.declared, p.varied...)
	if err != nil && p.varied != nil {
		// A literal that varies may have had to match one that does not.
		bound, err = bind.Bind(p.effort, p.catalog, p.source, tree, p.declared)
	}
	if err != nil {
		return nil, err
	}
	p.literals, p.parameters, p.role, p.needs = bound.Literals, bound.Parameters, bound.Role, bound.Needs
	p.smallReads, p.unfilled, p.refreshed = append(p.smallReads, bound.SmallReads...), bound.Unfilled, bound.Refreshed
	p.relations, p.holdsQuery, p.reads = bound.Relations, true, append(p.reads, bound.Relations...)
	if c := bound.Change; c != nil {
		if p.changedTables = backend.NameTables(c.Table.Name); c.Kind == bind.Delete && c.Table.Kind == catalog.SeriesTable {
			p.audited = audit.Correction
		}
	}
	p.size, p.readsTime = p.size+bound.Size+bound.ConstantBytes/plan.PartBytes, bound.ReadsTime
	p.columns = plan.Map(bound.Result, resultColumn)
	query := newProgram(bound.Query)
	p.hasEffects, p.showsDefinitions = hasEffects(bound.Query), p.showsDefinitions || bound.ShowsDefinitions
	p.changes = p.changes || bound.Change != nil || bound.Locked != nil
	if bound.Feed != nil {
		query.feed, p.usesTables, p.callsFeed = newFeedPlan(p.catalog, bound), true, true
	}
	if query.locks = bound.Locked != nil; query.locks {
		width, tables := len(bound.Result), bound.Locked
		p.run = func(x *execution) (string, error) {
			err := x.answerLocking(query, width, tables)
			return countTag("SELECT", x.rows), err
		}
	} else if bound.Change == nil {
		p.run = func(x *execution) (string, error) {
			err := x.answer(query)
			if x.draws.Locked && x.rows == 0 {
				err = x.mayWait(err)
			}
			return selectTag(x.rows), err
		}
	} else {
		p.change = newChange(p.catalog, bound, query)
		p.run = p.change.run
	}
	p.usesTables = p.usesTables || len(query.tables) > 0 || bound.Change != nil
	_, err = query.compile(p.effort, p.catalog.ClusterVersion)
	return query, err
}

func countTag(verb string, rows int64) string {
	return verb + " " + strconv.FormatInt(rows, 10)
}

// selectTags spares a small result the making of its tag.
var selectTags = func() (tags [256]string) {
	for rows := range tags {
		tags[rows] = countTag("SELECT", int64(rows))
	}
	return tags
}()

func selectTag(rows int64) string {
	if rows < int64(len(selectTags)) {
		return selectTags[rows]
	}
	return countTag("SELECT", rows)
}
