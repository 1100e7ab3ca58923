// Package monitor counts what a node's clients ask of it: Prometheus metrics,
// recent rates and latency, totals by shape, and the slow statements.
// Any goroutine may use a Monitor. It keeps statements only by shape, so it never
// holds a literal or a secret.
package monitor

import (
	"log/slog"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"shoal/internal/system/waits"
	"shoal/internal/values/sqlstate"
)

const (
	// SlowStatement is how long a statement must take to be logged.
	SlowStatement = 500 * time.Millisecond
	// maxSlowLogs bounds the slow statements logged in one window, so that an outage
	// does not also fill the disk.
	maxSlowLogs = 20
	// Window is the period that recent figures cover.
	Window = 2 * time.Second
	// maxLatencies bounds the latencies kept in one window. Newer ones replace older.
	maxLatencies = 4096
)

// Monitor gathers one node's figures.
type Monitor struct {
	log              *slog.Logger
	started          time.Time
	registry         *prometheus.Registry
	queries, changes prometheus.Histogram
	statementErrors  *prometheus.CounterVec
	writes           prometheus.Histogram
	writeReplies     *prometheus.CounterVec
	readings         prometheus.Counter
	refusedLines     prometheus.Counter

	mu      sync.Mutex
	current tally
	recent  Recent
	totals  map[Source]*Total
	// lastTotals has some of those, by the lengths of their shapes.
	lastTotals [256]*Total
	slow       slowLog
}

// tally is the window in progress.
type tally struct {
	started    time.Time
	statements int
	errors     int
	outage     string
	readings   int
	slowLogs   int
	latencies  []time.Duration
}

// Recent describes the last whole window.
type Recent struct {
	// StatementsPerSecond counts those that succeeded. ErrorsPerSecond counts the others, and posts that failed.
	StatementsPerSecond float64
	ErrorsPerSecond     float64
	ReadingsPerSecond   float64
	P50, P99            time.Duration
	// Outage is the message of a statement that found no majority, if one did.
	Outage string
}

// New returns a Monitor that logs slow statements to log.
func New(log *slog.Logger) *Monitor {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(registry)
	buckets := []float64{.001, .0025, .005, .01, .025, .05, .1, .25, .5, 1, 2.5, 10}
	m := &Monitor{
		log:      log,
		registry: registry,
		started:  time.Now(),
		current:  tally{started: time.Now()},
		totals:   map[Source]*Total{},
		queries: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "shoal_query_duration_seconds", Help: "Time to run an SQL query.", Buckets: buckets}),
		changes: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "shoal_change_duration_seconds", Help: "Time to run an SQL statement that writes.", Buckets: buckets}),
		statementErrors: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "shoal_statement_errors_total", Help: "SQL statements that failed."}, []string{"sqlstate"}),
		writes: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "shoal_write_duration_seconds", Help: "Time to answer a line protocol request.", Buckets: buckets}),
		writeReplies: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "shoal_write_requests_total", Help: "Line protocol requests answered."}, []string{"status"}),
		readings: factory.NewCounter(prometheus.CounterOpts{
			Name: "shoal_readings_saved_total", Help: "Readings acknowledged over line protocol."}),
		refusedLines: factory.NewCounter(prometheus.CounterOpts{
			Name: "shoal_refused_lines_total", Help: "Lines of line protocol that were refused for good."}),
	}
	// An alert sees a rise only from a sample, so the series that deploy/alerts.yml names start at zero.
	for _, status := range []int{http.StatusRequestEntityTooLarge, http.StatusUnsupportedMediaType} {
		m.writeReplies.WithLabelValues(strconv.Itoa(status))
	}
	for _, code := range []string{sqlstate.Unavailable, sqlstate.Overloaded} {
		m.statementErrors.WithLabelValues(code)
	}
	return m
}

// Gauge adds a metric whose value is read at each scrape.
func (m *Monitor) Gauge(name, help string, read func() float64) {
	promauto.With(m.registry).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, read)
}

// Counter is Gauge for a value that only rises.
func (m *Monitor) Counter(name, help string, read func() float64) {
	promauto.With(m.registry).NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, read)
}

// Metrics serves the metrics in Prometheus's format.
func (m *Monitor) Metrics() http.Handler {
	return promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{})
}

// Statement is one run of an SQL statement.
type Statement struct {
	Source
	// Duration is from its start on the node, and Elapsed from when it reached the machine.
	Duration, Elapsed time.Duration
	waits.Record
	// Rows counts those returned or changed.
	Rows int64
	// Writes keeps the statement, which waits out the lead, out of the latency of queries.
	Writes bool
	// Console keeps it out of the recent figures, which the console shows.
	// Poll, which is for the page's own queries, also keeps it out of the slow statements.
	Console, Poll bool
	Err           error
}

func (s *Statement) isSlow() bool {
	if s.Writes {
		return s.Elapsed >= slowWrite
	}
	return s.Elapsed >= slowQuery && !s.Poll
}

// Observe counts one SQL statement.
func (m *Monitor) Observe(s Statement) {
	if s.Writes {
		m.changes.Observe(s.Duration.Seconds())
	} else {
		m.queries.Observe(s.Duration.Seconds())
	}
	if s.Err != nil {
		m.statementErrors.WithLabelValues(sqlstate.From(s.Err).Code).Inc()
	}
	m.count(&s, true)
}

func (m *Monitor) count(s *Statement, isSQL bool) {
	s.Elapsed = max(s.Elapsed, s.Duration)
	s.Times = s.Times.Within(s.Elapsed)
	m.mu.Lock()
	t := &m.current
	t.add(s, isSQL)
	if isSQL {
		m.addToTotalLocked(s)
	}
	if s.isSlow() {
		m.slow.add(time.Since(m.started), s)
	}
	logged := false
	if isSQL && s.Elapsed >= SlowStatement {
		t.slowLogs++
		logged = t.slowLogs <= maxSlowLogs
	}
	m.mu.Unlock()
	if logged {
		details := []any{"statement", s.Shape, "user", s.User, "duration", s.Elapsed, "failed", s.Err != nil}
		for kind, waited := range s.Times {
			if waited >= time.Millisecond {
				details = append(details, waits.Names[kind], waited.Round(time.Millisecond))
			}
		}
		m.log.Warn("slow statement", details...)
	}
}

func (t *tally) add(s *Statement, isSQL bool) {
	if sqlstate.Is(s.Err, sqlstate.Unavailable) {
		t.outage = s.Err.Error()
	}
	switch {
	case s.Console:
		return
	case s.Err != nil:
		t.errors++
	case isSQL:
		t.statements++
	}
	switch {
	case s.Writes:
	case len(t.latencies) < maxLatencies:
		t.latencies = append(t.latencies, s.Elapsed)
	default:
		t.latencies[(t.statements+t.errors)%maxLatencies] = s.Elapsed
	}
}

// ObserveWrite counts one line protocol request, whose Rows are the readings that it saved.
func (m *Monitor) ObserveWrite(status, refusedLines int, s Statement) {
	m.writes.Observe(s.Duration.Seconds())
	m.writeReplies.WithLabelValues(strconv.Itoa(status)).Inc()
	m.readings.Add(float64(s.Rows))
	m.refusedLines.Add(float64(refusedLines))
	m.CountReadings(int(s.Rows))
	s.Writes = true
	m.count(&s, false)
}

// CountShed counts queries that were refused for overload, and are not observed.
func (m *Monitor) CountShed(queries int) {
	m.statementErrors.WithLabelValues(sqlstate.Overloaded).Add(float64(queries))
	m.mu.Lock()
	defer m.mu.Unlock()
	m.current.errors += queries
}

// CountRefused adds to the lines that were refused.
func (m *Monitor) CountRefused(lines int) { m.refusedLines.Add(float64(lines)) }

// CountReadings adds readings that were saved, by any protocol, to the recent rate.
func (m *Monitor) CountReadings(saved int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.current.readings += saved
}

// Recent returns the figures of the last whole window. Calling it is what ends
// windows, so the node calls it about once a second.
func (m *Monitor) Recent() Recent {
	m.mu.Lock()
	ended, recent := m.current, m.recent
	elapsed := time.Since(ended.started)
	if elapsed >= Window {
		m.current = tally{started: time.Now()}
	}
	m.mu.Unlock()
	if elapsed < Window {
		return recent
	}

	recent = ended.summarize(elapsed)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.recent = recent
	return recent
}

func (t *tally) summarize(elapsed time.Duration) Recent {
	recent := Recent{
		StatementsPerSecond: float64(t.statements) / elapsed.Seconds(),
		ErrorsPerSecond:     float64(t.errors) / elapsed.Seconds(),
		ReadingsPerSecond:   float64(t.readings) / elapsed.Seconds(),
		Outage:              t.outage,
	}
	if n := len(t.latencies); n > 0 {
		slices.Sort(t.latencies)
		recent.P50, recent.P99 = t.latencies[n/2], t.latencies[n*99/100]
	}
	return recent
}
