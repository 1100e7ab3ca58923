// Package activity knows what every session of a cluster is doing, and stops those that must end.
//
// Each node lists its own sessions in a Registry, and asks the others for theirs. A process id names
// its node, so it is unique in the cluster. Nothing here is stored, or needs a majority.
//
// Any goroutine may call a Registry. An Entry is updated by its session's goroutine.
package activity

import (
	"crypto/rand"
	"strings"
	"sync"
	"time"

	"shoal/internal/system/memory"
	"shoal/internal/system/monitor"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

const (
	// A process id is its node's id times pidsPerNode, plus a number. Node ids wrap at pidNodes, to fit an int4.
	pidsPerNode, pidNodes = 100_000, 21_000
	// maxQueryBytes is how much of a statement's text is shown.
	maxQueryBytes = 1024
)

// Client is a session's connection. Any goroutine may call it, and no method blocks.
type Client interface {
	// Cancel ends the statement that is running, if there is one.
	Cancel(cause error)
	// Terminate ends the session.
	Terminate(cause error)
	// Waiting says what the session waits for. The count changes whenever a wait ends.
	Waiting() (wait Wait, count uint64)
	// Gone reports whether the client has closed its connection.
	Gone() bool
}

// Wait is what a session waits for from its client.
type Wait uint8

// The kinds of Wait.
const (
	NotWaiting Wait = iota
	ForCommand
	ForCopyData
	// ForRoom means that the client is not reading its results.
	ForRoom
)

// Caller is a user, or the holder of a token.
type Caller struct {
	Name  string
	Token bool
	// A user's id or a token's hash tells it from an earlier one of the same name.
	UserID    catalog.TableID
	TokenHash string
}

// State is what a session tells of itself.
type State struct {
	Application string
	// InTransaction and Failed describe its transaction block.
	InTransaction, Failed bool
	// IdleTimeout is its idle_in_transaction_session_timeout, or Inherited.
	IdleTimeout time.Duration
}

// Entry is one session.
type Entry struct {
	key [4]byte
	// Memory counts what the session holds on this node.
	Memory memory.Owner

	registry *Registry
	pid      uint32
	caller   Caller
	// valid reports whether the session's credentials are still in a catalog.
	valid   func(*catalog.Catalog) bool
	started time.Time

	mu      sync.Mutex
	client  Client
	address string
	state   State
	query   string
	// running counts the statements that have begun and not ended. All but one are suspended.
	running                               int
	transactionStart, queryStart, changed time.Time

	// waits is what the watcher last saw of Client.Waiting, and waitingSince when that changed.
	waits        uint64
	waitingSince time.Time
}

// Registry is a node's sessions.
type Registry struct {
	config Config

	mu      sync.Mutex
	entries map[uint32]*Entry
	last    uint32
	// watching is set while a goroutine runs watch.
	watching bool
}

// Config is what a Registry needs. Only Catalog is required.
type Config struct {
	Node    topology.NodeID
	Catalog func() *catalog.Catalog
	Memory  *memory.Budget
	// Peers reaches the other nodes' registries.
	Peers *Peers
	// Monitor has the statements that have ended.
	Monitor *monitor.Monitor
}

// NewRegistry returns a Registry with no sessions.
func NewRegistry(config Config) *Registry {
	r := &Registry{config: config, entries: map[uint32]*Entry{}}
	if config.Peers != nil {
		config.Peers.serve(r)
	}
	return r
}

// Caller returns whose session it is.
func (e *Entry) Caller() Caller { return e.caller }

// Add lists a session until it is removed.
func (r *Registry) Add(caller Caller, valid func(*catalog.Catalog) bool) *Entry {
	now := time.Now()
	e := &Entry{registry: r, caller: caller, valid: valid, started: now, changed: now}
	rand.Read(e.key[:])
	e.Memory.Budget, e.Memory.User = r.config.Memory, caller.Name
	r.mu.Lock()
	defer r.mu.Unlock()
	for e.pid == 0 || r.entries[e.pid] != nil {
		r.last = r.last%(pidsPerNode-1) + 1
		e.pid = uint32(r.config.Node)%pidNodes*pidsPerNode + r.last
	}
	r.entries[e.pid] = e
	if !r.watching {
		r.watching = true
		go r.watch()
	}
	return e
}

// Remove takes the session off the list.
func (e *Entry) Remove() {
	r := e.registry
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.entries[e.pid] == e {
		delete(r.entries, e.pid)
	}
}

// PID returns the value of pg_backend_pid.
func (e *Entry) PID() uint32 { return e.pid }

// Key returns the secret that lets a Signal reach the session.
func (e *Entry) Key() []byte { return e.key[:] }

// Attach lets the session be watched and stopped.
func (e *Entry) Attach(client Client, address string) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.client, e.address = client, address
}

// Begin notes that a statement starts. End must follow.
func (e *Entry) Begin(query string, now time.Time) {
	if len(query) > maxQueryBytes {
		query = strings.Clone(query[:maxQueryBytes])
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.running == 0 && !e.state.InTransaction {
		e.transactionStart = now
	}
	e.running++
	e.query, e.queryStart, e.changed = query, now, now
}

// End notes that a statement has ended, and what it left.
func (e *Entry) End(state State, now time.Time) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.running--
	e.state, e.changed = state, now
}

// Update notes a change between statements.
func (e *Entry) Update(state State) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.state = state
}
