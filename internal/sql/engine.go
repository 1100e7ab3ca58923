// Package sql runs statements for clients' sessions, over the interfaces of
// package backend.
//
// A statement is scanned, its plan is found by its shape, and it reads the cluster
// clock once. A transaction's changes stay in its session until it commits, so
// nothing in the cluster has to be undone when a session goes away. A statement
// that is a transaction by itself writes directly, and works its changes out again
// if another writer came first. So does a transaction that only changes rows by their keys.
//
// An Engine is shared by all of a node's sessions. A Session belongs to one goroutine.
package sql

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/activity"
	"shoal/internal/sql/audit"
	"shoal/internal/sql/commit"
	"shoal/internal/sql/define"
	"shoal/internal/sql/erase"
	"shoal/internal/sql/exec"
	"shoal/internal/sql/feed"
	"shoal/internal/sql/growth"
	"shoal/internal/sql/pgcatalog"
	"shoal/internal/sql/refresh"
	"shoal/internal/sql/rules"
	"shoal/internal/sql/sequence"
	"shoal/internal/sql/settings"
	"shoal/internal/sql/spool"
	"shoal/internal/system/cpu"
	"shoal/internal/system/memory"
	"shoal/internal/system/monitor"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// Config is what an Engine runs on.
type Config struct {
	Reader backend.Reader
	Writer backend.Writer
	Schema backend.Schema
	Admin  backend.Admin
	// Executor, if set, is that of the node's own copies. Reader then takes a backend.OwnRead.
	Executor *exec.Executor
	// Guesser, if set, lets queries start before they have a snapshot.
	Guesser backend.Guesser
	// AwaitTurn may be nil.
	AwaitTurn backend.AwaitTurn
	// Exporter and Audit may be nil.
	Exporter backend.Exporter
	Audit    *audit.Log
	// SweepGivenUp, if set, is recovery.Sweep.
	SweepGivenUp func(context.Context) (found bool, _ error)
	// Cluster is the cluster's random id.
	Cluster string
	// Record, if set, adds events to the cluster's log.
	Record func(...backend.Event)
	// These may be zero. CPU and Memory are what statements share with the rest of the node, and
	// Peers is the way to the other nodes' sessions.
	Node   topology.NodeID
	CPU    *cpu.Scheduler
	Memory *memory.Budget
	Peers  *activity.Peers
	// Spools is where the readings of a long statement wait for its end.
	Spools spool.Disk
	// DiskFull, if set, reports whether this node has stopped for want of space.
	DiskFull func() bool
	// DescribeWait, if set, returns backend.DescribeWait of the cluster's nodes.
	DescribeWait func() string
	// AdmitLate, if set, may refuse plain queries that have waited long to begin.
	AdmitLate func(backend.LateQueries) error
	// Observe, if set, is called after each statement, on the goroutine that ran it.
	Observe func(monitor.Statement)
	// Monitor, if set, has this node's rows of the views of statements.
	Monitor *monitor.Monitor
}

// Engine is what a node's sessions share.
type Engine struct {
	rulePlans rules.Plans
	config    Config
	cache     planCache
	plans     keptPlans
	counters  sequence.Counters
	// holds has the *hold of each session as a key.
	holds     sync.Map
	committer commit.Committer
	// growth orders large transactions, and inputs the large messages that have yet to be answered.
	growth, inputs *growth.Line
	largeShapes    largeShapes
	sessions       *activity.Registry
	tails          *feed.Tails
	freshness      refresh.Freshness
}

// NewEngine returns an engine with an empty plan cache.
func NewEngine(config Config) *Engine {
	if config.Record == nil {
		config.Record = func(...backend.Event) {}
	}
	config.Schema, config.Writer = recordingSchema{config.Schema, config.Record}, pausingWriter{config.Writer}
	sessions := activity.NewRegistry(activity.Config{Node: config.Node, Catalog: config.Schema.Catalog, Memory: config.Memory, Peers: config.Peers, Monitor: config.Monitor})
	return &Engine{
		sessions: sessions, config: config, plans: keptPlans{users: map[string]*userPlans{}},
		committer: commit.Committer{Reader: config.Reader, Writer: config.Writer, Schema: config.Schema}, tails: &feed.Tails{Reader: config.Reader},
		growth: growth.NewLine(func() int64 { return config.Memory.Share(growingPercent, mostGrowingBytes) }),
		inputs: growth.NewLine(func() int64 { return config.Memory.Share(inputsPercent, mostInputBytes) }),
	}
}

// Eraser returns what erases the values of dropped columns.
func (e *Engine) Eraser() *erase.Eraser {
	return &erase.Eraser{Committer: &e.committer, CPU: e.config.CPU, Memory: e.config.Memory}
}

// NewCatalog returns the catalog of a new cluster: its tables, and no users yet.
func NewCatalog() (*catalog.Catalog, error) { return define.NewCatalog() }

// roleFunc returns the role that a catalog gives a session, or 0 if it has been revoked.
type roleFunc func(*catalog.Catalog) catalog.Role

// NewSession starts a session for the user who now has a name. The parameters are those
// of PostgreSQL's start-up message.
func (e *Engine) NewSession(user string, parameters map[string]string) (*Session, error) {
	return e.NewUserSession(e.config.Schema.Catalog(), user, parameters)
}

// NewUserSession is NewSession for a user whose password was checked in the given catalog.
// A later user of the same name is someone else.
func (e *Engine) NewUserSession(checked *catalog.Catalog, user string, parameters map[string]string) (*Session, error) {
	return e.newUserSession(checked, user, parameters, false)
}

// NewUnconfirmedSession is NewUserSession for a catalog that is not known to be current. Until the session
// has seen the same password in a current one, any other password ends it.
func (e *Engine) NewUnconfirmedSession(checked *catalog.Catalog, user string, parameters map[string]string) (*Session, error) {
	return e.newUserSession(checked, user, parameters, true)
}

func (e *Engine) newUserSession(checked *catalog.Catalog, user string, parameters map[string]string, inDoubt bool) (*Session, error) {
	first, doubt := checked.Users[user], new(atomic.Bool)
	doubt.Store(inDoubt)
	s, err := e.newSession(checked, user, func(c *catalog.Catalog) catalog.Role {
		if now := c.Users[user]; first != nil && now != nil && now.ID == first.ID && (!doubt.Load() || now.Verifier == first.Verifier) {
			return now.Role
		}
		return 0
	})
	if err != nil {
		return nil, err
	}
	if err := checkDatabase(s.newestCatalog(), user, parameters["database"]); err != nil {
		return nil, err
	}
	if s.startup, err = s.startup.WithAll(first.Parameters); err != nil {
		return nil, err
	}
	if inDoubt {
		s.loginInDoubt = doubt
	}
	for _, setting := range startupSettings(parameters) {
		name, value, _ := strings.Cut(setting, "=")
		if s.startup, err = s.startup.With(strings.ToLower(name), value); err != nil {
			return nil, err
		}
	}
	s.settings = sessionSettings{s.startup, s.startup}
	s.enlist()
	return s, nil
}

// NewTokenSession starts a session for the holder of a token that was checked in the given catalog.
func (e *Engine) NewTokenSession(checked *catalog.Catalog, token string) (*Session, error) {
	first := checked.Tokens[token]
	s, err := e.newSession(checked, token, func(c *catalog.Catalog) catalog.Role {
		if now := c.Tokens[token]; first != nil && now != nil && now.Hash == first.Hash {
			return now.Role
		}
		return 0
	})
	if err != nil {
		return nil, err
	}
	s.isToken = true
	s.enlist()
	return s, nil
}

func (e *Engine) newSession(checked *catalog.Catalog, user string, role roleFunc) (*Session, error) {
	s := &Session{engine: e, user: user, role: role, confirmed: checked, statements: map[string]*Prepared{}, timeoutsVersion: privateVersion}
	initial := role(s.newestCatalog())
	if initial == 0 {
		return nil, errRevoked(user)
	}
	s.startup = settings.Defaults(user, initial == catalog.AdminRole, &s.timeouts)
	s.settings = sessionSettings{s.startup, s.startup}
	return s, nil
}

// checkDatabase refuses a login that is meant for another database. Drivers send the user's name if they are given none.
func checkDatabase(c *catalog.Catalog, user, name string) error {
	if name == "" || name == user || pgcatalog.IsDatabase(name) || c.TakesDatabase(name) {
		return nil
	}
	err := sqlstate.Errorf(pgerrcode.InvalidCatalogName, "database %q does not exist", name)
	err.Hint = "Connect to the database shoal. An admin can give it more names in " + settings.DatabaseAliases + "."
	return err
}

func errRevoked(user string) error {
	return sqlstate.Errorf(pgerrcode.InvalidAuthorizationSpecification, "the credentials of %q have been revoked", user)
}

// startupSettings returns the settings in a start-up message, as name=value.
func startupSettings(parameters map[string]string) (list []string) {
	const escapedSpace = "\x00"
	for word := range strings.FieldsSeq(strings.ReplaceAll(parameters["options"], `\ `, escapedSpace)) {
		word = strings.TrimPrefix(strings.TrimPrefix(word, "--"), "-c")
		if word != "" {
			name, value, _ := strings.Cut(strings.ReplaceAll(word, escapedSpace, " "), "=")
			list = append(list, strings.ReplaceAll(name, "-", "_")+"="+value)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(parameters)) {
		if name != "user" && name != "database" && name != "options" && !strings.HasPrefix(name, "_pq_.") {
			list = append(list, name+"="+parameters[name])
		}
	}
	return list
}
