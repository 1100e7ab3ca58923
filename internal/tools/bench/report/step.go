package report

import (
	"fmt"
	"time"
)

// Step is the part of a run that had one query rate.
type Step struct {
	WantQueriesPerSecond float64 `json:"want_queries_per_s"`
	QueriesPerSecond     float64 `json:"queries_per_s"`
	ReadingsPerSecond    float64 `json:"readings_per_s"`
	Queries              Latency `json:"queries"`
	Worst10sP99          Millis  `json:"worst_10s_p99_ms"`
	WriteP99             Millis  `json:"write_p99_ms"`
	Cores                float64 `json:"store_cores"`
	BusiestOverMean      float64 `json:"busiest_over_mean"`
}

// Step summarises the seconds from first up to but not including end.
func (r *Recording) Step(wantQueriesPerSecond float64, first, end int, usage []Usage) Step {
	part := &Recording{Seconds: r.Seconds[first:end]}
	figures := New(Run{Seconds: end - first}, nil, part, usage[first:end], Store{})
	var queries Histogram
	for i := range part.Seconds {
		queries.merge(&part.Seconds[i].Queries)
	}
	return Step{
		WantQueriesPerSecond: wantQueriesPerSecond, QueriesPerSecond: figures.QueriesPerSecond, ReadingsPerSecond: figures.ReadingsPerSecond,
		Queries: queries.summary(), Worst10sP99: figures.Worst10s.P99, WriteP99: figures.Writes.P99,
		Cores: figures.Store.Cores, BusiestOverMean: figures.Store.BusiestOverMean,
	}
}

// Holds reports whether the step's queries were answered with a p99 below limit.
func (s Step) Holds(limit time.Duration) bool {
	return s.Queries.Count > 0 && float64(s.Queries.P99) < 1000*limit.Seconds()
}

// String gives the step as one line.
func (s Step) String() string {
	return fmt.Sprintf("Step %-10s %s queries/s, %s readings/s; p50 %v, p99 %v, worst 10 s %v, write p99 %v ms; %.1f cores, busiest %.2f",
		whole(s.WantQueriesPerSecond), whole(s.QueriesPerSecond), whole(s.ReadingsPerSecond),
		s.Queries.P50, s.Queries.P99, s.Worst10sP99, s.WriteP99, s.Cores, s.BusiestOverMean)
}
