// Package httpapi serves a node's HTTP port: line protocol, health, metrics,
// profiles and the console.
//
// Only the health checks and the console's static files are served without
// credentials. Status codes and wording are chosen for Telegraf, which drops a
// batch on 4xx and sends it again on 503.
package httpapi

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/server/console"
	"shoal/internal/server/ingest"
	"shoal/internal/sql/audit"
	"shoal/internal/sql/auth"
	"shoal/internal/sql/spool"
	"shoal/internal/system/cpu"
	"shoal/internal/system/memory"
	"shoal/internal/system/monitor"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

const (
	// transferTimeout bounds the sending of a request and of its reply, unless its handler allows more.
	transferTimeout = 30 * time.Second
	// idleTimeout is how long a connection is kept between requests.
	idleTimeout = 5 * time.Minute
	// refusalTimeout is how long a client that has been refused may go on sending.
	refusalTimeout = time.Second
	// maxFormBytes bounds the body of an InfluxQL query.
	maxFormBytes = 64 << 10
)

// Config is what the API needs.
type Config struct {
	// Around, if set, wraps the handler of all requests.
	Around  func(http.Handler) http.Handler
	Cluster string
	Node    topology.NodeID
	Reader  backend.Reader
	Saver   *ingest.Saver
	Schema  backend.Schema
	Audit   *audit.Log
	Monitor *monitor.Monitor
	Console *console.Console
	CPU     *cpu.Scheduler
	Memory  *memory.Budget
	// Spools keeps the bodies of posts that queue.
	Spools    spool.Disk
	AwaitTurn backend.AwaitTurn
	// Expect, if set, is told of each post before that reads the clock.
	Expect func()
	// Closed, if set, returns why the node serves no client yet, or nil. Its metrics are served in any case.
	Closed func() error
	// Ready returns why the node is not doing its whole share, or nil, and Serving why clients would do better elsewhere.
	// Available stands for both where there is only one probe.
	Ready, Serving, Available func(ctx context.Context) error
	// DescribeWait, if set, returns backend.DescribeWait of the cluster's nodes.
	DescribeWait func() string
	Log          *slog.Logger
}

type api struct {
	Config
	passwords        auth.PasswordChecker
	posts, decodings sync.Pool
	// asideBytes is what posts have in Spools.
	asideBytes atomic.Int64
}

// caller is an authorised request's sender, and the catalog that vouched for it.
type caller struct {
	auth.Identity
	// The Snapshot has only its Catalog, unless the request is a write.
	ingest.Arrival
	// current is false if the catalog is only this node's own copy.
	current bool
}

// NewServer returns the server of a node's HTTP port. The caller gives it a listener from NewListener.
func NewServer(config Config) *Server {
	a, server := &api{Config: config}, &Server{repeaters: map[*repeater]bool{}}
	a.posts.New = func() any { return new(post) }
	a.decodings.New = func() any { return new(decoding) }

	mux := http.NewServeMux()
	mux.HandleFunc("GET /ping", servePing)
	mux.HandleFunc("GET /health", serveHealth)
	mux.HandleFunc("GET /ready", a.serveCheck("ready", a.Ready))
	mux.HandleFunc("GET /available", a.serveCheck("available", a.Available))
	mux.HandleFunc("GET /serving", a.serveCheck("serving", a.Serving))
	mux.Handle("POST /refused", a.require(catalog.IngestRole, a.serveRefused))
	mux.Handle("GET /destination", a.require(catalog.IngestRole, a.serveDestination))
	mux.Handle("PUT /claims", a.require(catalog.IngestRole, a.serveClaims))
	mux.Handle("/query", a.require(catalog.AnyRole, serveInfluxQuery))
	mux.Handle("GET /metrics", a.guard(catalog.ReadRole, config.Monitor.Metrics().ServeHTTP))
	mux.Handle("GET /debug/pprof/", a.guard(catalog.AdminRole, pprof.Index))
	mux.Handle("GET /debug/pprof/profile", a.guard(catalog.AdminRole, pprof.Profile))
	mux.Handle("GET /debug/pprof/trace", a.guard(catalog.AdminRole, pprof.Trace))
	mux.Handle("GET /console/overview", a.require(catalog.ReadRole, a.serveOverview))
	mux.Handle("POST /console/ticket", a.require(catalog.ReadRole, a.serveTicket))
	mux.Handle("POST /console/sql", a.require(catalog.ReadRole, a.serveConsoleSQL))
	mux.Handle("GET /console/", http.StripPrefix("/console", console.Page()))
	mux.Handle("GET /{$}", http.RedirectHandler("console/", http.StatusFound))

	around := func(handler http.Handler) http.Handler {
		// A browser may remember Basic credentials, so other sites' requests are refused.
		if handler = http.NewCrossOriginProtection().Handler(handler); config.Around != nil {
			return config.Around(handler)
		}
		return handler
	}
	outer, write := http.NewServeMux(), a.require(catalog.IngestRole, a.serveWrite)
	outer.Handle("/", around(mux))
	for _, pattern := range [...]string{"POST /api/v2/write", "POST /write"} {
		mux.Handle(pattern, write) // So other methods get 405.
		outer.Handle(pattern, server.servingRepeats(around(write)))
	}
	server.Server = &http.Server{
		Handler:           noteRequests(outer),
		ConnContext:       withConn,
		ConnState:         noteState,
		ReadTimeout:       transferTimeout,
		WriteTimeout:      transferTimeout,
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    64 << 10,
		ErrorLog:          slog.NewLogLogger(config.Log.Handler(), slog.LevelWarn),
	}
	return server
}

// require is authorise for a client's work, which is refused while the node is closed.
func (a *api) require(role catalog.Role, serve func(http.ResponseWriter, *http.Request, caller)) http.Handler {
	authorised := a.authorise(role, serve)
	if a.Closed == nil {
		return authorised
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := a.Closed(); err != nil {
			writeError(w, http.StatusServiceUnavailable, err.Error())
			return
		}
		authorised.ServeHTTP(w, r)
	})
}

// authorise runs serve only for a caller who has the role.
func (a *api) authorise(role catalog.Role, serve func(http.ResponseWriter, *http.Request, caller)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn := connOf(r)
		arrived := time.Now().Add(-conn.queued)
		conn.unreadFor = conn.waitInSocket(arrived)
		defer func() { conn.answeredAt = time.Now() }()
		if !conn.answeredAt.IsZero() {
			conn.rhythm.Note(arrived.Sub(conn.answeredAt), 0)
		}
		judge, current, err := a.catalogFor(r.Context(), role, arrived)
		if err != nil {
			a.countRefusal(role, arrived, http.StatusServiceUnavailable, err)
			writeError(w, http.StatusServiceUnavailable, backend.ExplainWait(err, a.DescribeWait).Error()+"; nothing was saved")
			return
		}
		taken := time.Now()
		arrival := ingest.Arrival{Snapshot: judge, Taken: taken, Waited: taken.Sub(arrived)}
		if last := &conn.admitted; last.request == r && last.by == judge.Catalog && taken.Sub(last.at) < admittedFor {
			serve(w, r, caller{last.identity, arrival, current})
			return
		}
		sent, offered := credentialsOf(r)
		identity, known, err := a.identify(r, sent, judge.Catalog)
		if known && !conn.guest.TakeSeat() {
			// The request is still served, so connections that others leave open shut nobody out.
			w.Header().Set("Connection", "close")
		}
		switch {
		case err != nil:
			a.countRefusal(role, arrived, http.StatusServiceUnavailable, err)
			writeError(w, http.StatusServiceUnavailable, "too many passwords are waiting to be checked; try again, or use a token")
		case !current && offered && (!known || !identity.Role.Has(role)):
			writeError(w, http.StatusServiceUnavailable, auth.Unconfirmed)
		case !known:
			if offered {
				a.audit(r, audit.LoginFailed, sent.user)
			}
			a.countRefusal(role, arrived, http.StatusUnauthorized, sqlstate.Errorf(pgerrcode.InvalidPassword, "wrong credentials"))
			w.Header().Set("WWW-Authenticate", `Token realm="shoal"`)
			refuseForNow(w, r, http.StatusUnauthorized, "credentials are missing or wrong; send \"Authorization: Token ...\", or a user and password with Basic")
		case !identity.Role.Has(role):
			a.audit(r, audit.Denied, identity.Name)
			a.countRefusal(role, arrived, http.StatusForbidden, sqlstate.Errorf(pgerrcode.InsufficientPrivilege, "a missing role"))
			refuseForNow(w, r, http.StatusForbidden, "these credentials lack the role that this request needs")
		default:
			a.audit(r, audit.Login, identity.Name)
			identity.Client = r.RemoteAddr
			conn.admitted, arrival.Waited = admission{r, judge.Catalog, taken, identity}, time.Since(arrived)
			serve(w, r, caller{identity, arrival, current})
		}
	})
}

// countRefusal counts a post that has failed before its body was read.
func (a *api) countRefusal(role catalog.Role, arrived time.Time, status int, cause error) {
	if role == catalog.IngestRole {
		a.Monitor.ObserveWrite(status, 0, monitor.Statement{Source: monitor.Source{Shape: postShape}, Duration: time.Since(arrived), Err: cause})
	}
}

// postShape stands for every post in the lists of statements.
const postShape = "POST /write"

func (a *api) audit(r *http.Request, action audit.Action, name string) {
	a.Audit.Attempt(audit.Entry{Action: action, Name: name, Client: r.RemoteAddr, Text: r.Pattern, EachRequest: action == audit.Login})
}

// catalogFor returns the catalog to judge a request by. A write needs the newest: an old
// one could lack its token or table, and the sender would drop the data on that refusal.
func (a *api) catalogFor(ctx context.Context, role catalog.Role, arrived time.Time) (judge backend.Snapshot, current bool, err error) {
	if role != catalog.IngestRole {
		judge.Catalog, current = auth.CurrentCatalog(ctx, a.Reader, a.Schema)
		return judge, current, nil
	}
	if a.Expect != nil {
		a.Expect()
	}
	// A snapshot can take several steps, which must share the deadline.
	judge, err = a.Reader.Snapshot(backend.WithArrival(ctx, backend.ArrivedAt(arrived)))
	return judge, true, err
}

func (a *api) guard(role catalog.Role, serve http.HandlerFunc) http.Handler {
	return a.authorise(role, func(w http.ResponseWriter, r *http.Request, _ caller) { serve(w, r) })
}

func (a *api) serveCheck(status string, check func(context.Context) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if err := check(r.Context()); err != nil {
			writeError(w, http.StatusServiceUnavailable, err.Error())
			return
		}
		writeJSON(w, http.StatusOK, map[string]any{"status": status, "node_id": a.Node})
	}
}

// serveInfluxQuery accepts the CREATE DATABASE that InfluxDB 1 clients start with.
// A cluster is one database, so there is nothing to make.
func serveInfluxQuery(w http.ResponseWriter, r *http.Request, _ caller) {
	r.Body = http.MaxBytesReader(w, r.Body, maxFormBytes)
	if _, tooLarge := errors.AsType[*http.MaxBytesError](errors.Join(r.ParseForm(), r.ParseMultipartForm(2*maxFormBytes))); tooLarge {
		writeError(w, http.StatusRequestEntityTooLarge, "the body is over this path's limit of 64 KiB")
		return
	}
	words := strings.Fields(strings.ToUpper(r.FormValue("q")))
	if len(words) < 3 || words[0] != "CREATE" || words[1] != "DATABASE" {
		writeError(w, http.StatusBadRequest, "InfluxQL is not supported; query with SQL on the PostgreSQL port")
		return
	}
	writeJSON(w, http.StatusOK, json.RawMessage(`{"results":[{"statement_id":0}]}`))
}

// failure is an error's body. InfluxDB 1 clients read Error, and later ones Code
// and Message.
type failure struct {
	Code    string `json:"code"`
	Message string `json:"message"`
	Error   string `json:"error"`
}

func newFailure(status int, message string) failure {
	code := map[int]string{
		http.StatusBadRequest:            "invalid",
		http.StatusUnauthorized:          "unauthorized",
		http.StatusForbidden:             "forbidden",
		http.StatusRequestEntityTooLarge: "request too large",
		http.StatusUnsupportedMediaType:  "unsupported media type",
		http.StatusServiceUnavailable:    "unavailable",
	}[status]
	return failure{Code: code, Message: message, Error: message}
}

func writeError(w http.ResponseWriter, status int, message string) {
	writeJSON(w, status, newFailure(status, message))
}

// beginReply gives the client its whole time to take a reply, however long that took to make.
func beginReply(w http.ResponseWriter, status int) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(transferTimeout)) // Fails only if the client has gone.
	w.WriteHeader(status)
}

func beginBody(w http.ResponseWriter, status int, contentType string) {
	if status == http.StatusServiceUnavailable {
		w.Header().Set("Retry-After", "1")
	}
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("X-Content-Type-Options", "nosniff")
	beginReply(w, status)
}

func writeJSON(w http.ResponseWriter, status int, body any) {
	beginBody(w, status, "application/json")
	_ = json.NewEncoder(w).Encode(body) // Fails only if the client has gone.
}
