// Package system defines the views and functions of the schema shoal, through
// which operators see and change the cluster.
//
// It holds no state. What its functions do takes effect at once, whatever becomes
// of the transaction that calls them. So they refuse to act on what that has yet to commit.
package system

import (
	"context"
	"slices"
	"strings"
	"sync"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/activity"
	"shoal/internal/sql/audit"
	"shoal/internal/sql/backup"
	"shoal/internal/sql/pgcatalog"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
)

// Schema is the name of the schema.
const Schema = "shoal"

// Session is the statement that uses a view or function. The builtin.Session of a
// statement that calls a function must implement it.
type Session interface {
	Context() context.Context
	// Catalog has the transaction's own definitions, and Committed is the same without them.
	Catalog() *catalog.Catalog
	Committed() *catalog.Catalog
	// Newest is the node's, which may be later than the statement's snapshot.
	Newest() *catalog.Catalog
	SearchPath() pgcatalog.SearchPath
	Admin() backend.Admin
	Backup() backup.Source
	Restore() *backup.Restore
	// CheckBackupCommand fails if the statement is that of an earlier release's backup or restore, which would do harm.
	CheckBackupCommand() error
	// KeepsOldFunctions reports whether a view needs catalog.FunctionsOption to be made again as it is.
	KeepsOldFunctions(*catalog.View) bool
	// ReviseOldViews edits a catalog whose version has just been raised to 8.
	ReviseOldViews(*catalog.Catalog)
	// LeaseClaims returns another such edit, which gives the advisory locks that are held their leases.
	LeaseClaims() (func(*catalog.Catalog), error)
	// MoveRejected backfills the rejected readings of a table that pass a condition, and returns
	// how many of them it saved and removed.
	MoveRejected(table, condition string) (int64, error)
	// LastCorrections is that of backend.Corrector, at the statement's snapshot.
	LastCorrections() (map[catalog.TableID]topology.Stamp, error)
	// RefreshState returns that of a view, at the statement's snapshot.
	RefreshState(*catalog.View) (catalog.RefreshState, error)
	// CheckCurrent fails if later statements have changed the transaction's definitions, so that Catalog lacks those.
	CheckCurrent(function string) error
	// CheckWritable fails in a transaction that may not write.
	CheckWritable(command string) error
	// CheckWanted fails if the client has given the statement up.
	CheckWanted() error
	// SafeNow returns the time that freeing goes by.
	SafeNow() (int64, error)
	// AgreedNow is SafeNow, and fails if that is far behind the time that hides readings.
	AgreedNow() (int64, error)
	// ConfirmAdmin fails unless the caller has the role admin at this moment.
	ConfirmAdmin() error
	// ChangeCatalog commits a change by itself.
	ChangeCatalog(edit func(*catalog.Catalog) error) error
	// ChangeDraft adds a change to the transaction's own definitions.
	ChangeDraft(edit func(*catalog.Catalog) error) error
	// Audit puts the statement in the audit log, unless it is there with that action. If this fails, it must change nothing.
	Audit(action audit.Action) error
	// Sessions is the way to the cluster's sessions, and Caller who asks for them.
	Sessions() *activity.Registry
	Caller() (caller activity.Caller, isAdmin bool)
	// LimitedGrantee returns whose grants count for the statement, and whether it needs them.
	LimitedGrantee() (_ catalog.Grantee, isLimited bool)
	// Clock returns cluster time in Unix microseconds.
	Clock() int64
	// SweepGivenUp moves the readings that no file has to the rejected ones, and reports whether there were any.
	SweepGivenUp() (found bool, _ error)
	// Stamp reads the cluster clock, and SetDeadline says by when the writes of the session, or only of its transaction, must begin.
	Stamp() (topology.Stamp, error)
	SetDeadline(deadline backend.Deadline, isLocal bool)
	// Define runs a statement that changes the catalog, as a part of the caller's.
	Define(text string) error
	Notice(message string)
	Warn(message string)
}

// View is a table whose rows are computed.
type View struct {
	Columns []catalog.Column
	// Role is the weakest that may read the view.
	Role catalog.Role
	// NamesNoPlant is set if one who is limited to some plants may read it too.
	NamesNoPlant bool
	// ServesRepair is set if an operator needs it while the clock has no majority. Any other view is then
	// refused, since a node that is cut off cannot know whose credentials have been revoked.
	ServesRepair bool
	Rows         func(Session) ([][]types.Value, error)
}

// LookupView returns the view with the given name, or nil.
func LookupView(name string) *View { return views()[name] }

// Columns returns the columns of every view, by its name.
func Columns() map[string][]catalog.Column {
	columns := map[string][]catalog.Column{}
	for name, view := range views() {
		columns[name] = view.Columns
	}
	return columns
}

var views = sync.OnceValue(func() map[string]*View {
	all := map[string]*View{
		StatementsView: statementTotals(), "slow_statements": slowStatements(),
		ActivityView: sessions(), "sequences": sequences(), "cluster": cluster(), "segments": segments(false), "weak_segments": segments(true), "archives": archives(),
		"followed_backups": followedBackups(),
		"ranges":           ranges(), "nodes": nodes(), "events": events(), "refused_lines": refusedLines(), "audit_log": auditLog(), "definitions": definitions(), "retention": retentions(), "corrections": corrections(),
		"users": users(), "tokens": tokens(), "tag_maps": tagMaps(), "rollups": rollups(), "refreshed_views": refreshedViews(),
	}
	for _, name := range []string{ActivityView, "sequences", "cluster", "nodes", "definitions", "retention", "rollups", "refreshed_views", StatementsView, "slow_statements"} {
		all[name].NamesNoPlant = true
	}
	for _, name := range []string{"nodes", "ranges", "weak_segments"} {
		all[name].ServesRepair = true
	}
	return all
})

// field is a column, and how to get its value from one of a view's records.
type field[Record any] struct {
	name     string
	dataType types.Type
	value    func(Record) types.Value
}

func text[Record any](name string, get func(Record) string) field[Record] {
	return field[Record]{name, types.Text, func(r Record) types.Value { return types.NewText(get(r)) }}
}

// optional is a column that is NULL where get returns "".
func optional[Record any](name string, get func(Record) string) field[Record] {
	return field[Record]{name, types.Text, func(r Record) types.Value {
		if get(r) == "" {
			return types.Null()
		}
		return types.NewText(get(r))
	}}
}

func count[Record any](name string, get func(Record) int64) field[Record] {
	return field[Record]{name, types.Int8, func(r Record) types.Value { return types.NewInt(get(r)) }}
}

// id is a column that is NULL where get returns 0.
func id[Record any, ID topology.NodeID | topology.RangeID](name string, get func(Record) ID) field[Record] {
	return field[Record]{name, types.Int8, func(r Record) types.Value {
		if get(r) == 0 {
			return types.Null()
		}
		return types.NewInt(int64(get(r)))
	}}
}

func rate[Record any](name string, get func(Record) float64) field[Record] {
	return field[Record]{name, types.Float8, func(r Record) types.Value { return types.NewFloat(get(r)) }}
}

func members(name string, has func(topology.Role) bool) field[rangeRow] {
	return nodeList(name, func(r rangeRow) (nodes []topology.NodeID) {
		for _, replica := range r.Range.Replicas {
			if has(replica.Role) {
				nodes = append(nodes, replica.Node)
			}
		}
		return nodes
	})
}

func nodeList[Record any](name string, list func(Record) []topology.NodeID) field[Record] {
	return field[Record]{name, types.Int8Array, func(r Record) types.Value {
		ids := plan.Map(list(r), func(node topology.NodeID) types.Value { return types.NewInt(int64(node)) })
		slices.SortFunc(ids, types.Compare)
		return types.NewArray(ids)
	}}
}

func newView[Record any](role catalog.Role, list func(Session) ([]Record, error), fields ...field[Record]) *View {
	view := &View{Role: role, Rows: func(s Session) ([][]types.Value, error) {
		records, err := list(s)
		rows := make([][]types.Value, len(records))
		for i, record := range records {
			for _, f := range fields {
				rows[i] = append(rows[i], f.value(record))
			}
		}
		return rows, err
	}}
	for _, f := range fields {
		view.Columns = append(view.Columns, catalog.Column{Name: f.name, Type: f.dataType})
	}
	return view
}

type rangeRow struct {
	backend.RangeStatus
	problem string
}

func listRanges(s Session) ([]rangeRow, error) {
	all, err := s.Admin().Ranges(s.Context())
	if err != nil {
		return nil, err
	}
	nodes, err := s.Admin().Nodes(s.Context())
	problems := map[topology.RangeID]string{}
	for _, weak := range backend.WeakRanges(all, nodes) {
		problems[weak.Range.ID] = weak.Problem
	}
	return plan.Map(all, func(r backend.RangeStatus) rangeRow { return rangeRow{r, problems[r.Range.ID]} }), err
}

// startKey gives the meta range, which holds no keys, a start of its own before all others.
func startKey(r rangeRow) string {
	if r.Range.ID == topology.MetaRange && r.Range.Span.Empty() {
		return "(meta)"
	}
	return r.Range.Span.Start.String()
}

func ranges() *View {
	type status = rangeRow
	return newView(catalog.ReadRole, listRanges,
		id("range_id", func(r status) topology.RangeID { return r.Range.ID }),
		text("start_key", startKey),
		text("end_key", func(r status) string { return r.Range.Span.End.String() }),
		id("leader", func(r status) topology.NodeID { return r.Leader }),
		members("voters", topology.Role.Votes),
		nodeList("read_replicas", func(r status) []topology.NodeID { return r.ReadReplicas }),
		rate("queries_per_s", func(r status) float64 { return r.QueriesPerSecond }),
		rate("writes_per_s", func(r status) float64 { return r.WritesPerSecond }),
		rate("cpu_ms_per_s", func(r status) float64 { return r.CPUMillisPerSecond }),
		count("bytes", func(r status) int64 { return r.Bytes }),
		members("learners", func(role topology.Role) bool { return role == topology.Learner }),
		optional("problem", func(r status) string { return r.problem }),
	)
}

// listNodes tells only admins why a job has stalled, since its error may quote any table.
func listNodes(s Session) ([]backend.NodeStatus, error) {
	all, err := s.Admin().Nodes(s.Context())
	if _, isAdmin := s.Caller(); isAdmin {
		return all, err
	}
	return plan.Map(all, func(n backend.NodeStatus) backend.NodeStatus {
		n.Stalled, _, _ = strings.Cut(n.Stalled, ": ")
		return n
	}), err
}

func nodes() *View {
	type status = backend.NodeStatus
	return newView(catalog.ReadRole, listNodes,
		id("node_id", func(n status) topology.NodeID { return n.ID }),
		text("machine", func(n status) string { return n.Machine }),
		text("zone", func(n status) string { return n.Zone }),
		text("state", func(n status) string { return string(n.State) }),
		field[status]{"keeper", types.Bool, func(n status) types.Value { return types.NewBool(n.Keeper) }},
		count("replicas", func(n status) int64 { return int64(n.Replicas) }),
		count("leaders", func(n status) int64 { return int64(n.Leaders) }),
		count("cores", func(n status) int64 { return int64(n.Cores) }),
		rate("queries_per_s", func(n status) float64 { return n.QueriesPerSecond }),
		rate("writes_per_s", func(n status) float64 { return n.WritesPerSecond }),
		rate("cpu_ms_per_s", func(n status) float64 { return n.CPUMillisPerSecond }),
		count("memory_bytes", func(n status) int64 { return n.MemoryBytes }),
		count("disk_bytes", func(n status) int64 { return n.DiskBytes }),
		count("sensors", func(n status) int64 { return n.Sensors }),
		text("sql_address", func(n status) string { return n.SQLAddress }),
		text("http_address", func(n status) string { return n.HTTPAddress }),
		text("peer_address", func(n status) string { return n.PeerAddress }),
		field[status]{"hub", types.Bool, func(n status) types.Value { return types.NewBool(n.Hub) }},
		optional("problem", func(n status) string { return n.Problem() }),
		rate("machine_busy", func(n status) float64 { return n.MachineBusy }),
		rate("machine_stolen", func(n status) float64 { return n.MachineStolen }),
		rate("farthest_peer_ms", func(n status) float64 { return n.FarthestPeerMillis }),
		optional("version", func(n status) string { return n.Program.Release }),
		count("newest_cluster_version", func(n status) int64 { return int64(n.Program.Newest) }),
	)
}
