// Package report turns what a benchmark measured into figures, and prints them
// as text, JSON or a plot. Its types are not safe for concurrent use.
package report

import (
	"fmt"
	"time"
)

// Report is the result of one run.
type Report struct {
	Run
	QueriesPerSecond      float64 `json:"queries_per_s"`
	ReadingsPerSecond     float64 `json:"readings_per_s"`
	OrderChangesPerSecond float64 `json:"order_changes_per_s"`

	Queries  Latency `json:"queries"`
	Kinds    []Kind  `json:"kinds"`
	Worst10s Window  `json:"worst_10s"`
	Worst1s  Window  `json:"worst_1s"`
	// Writes is the acknowledgement of posted readings.
	Writes       Latency `json:"writes"`
	OrderChanges Latency `json:"order_changes"`
	// CatchUps is how long each gateway took to send its backlog after an outage.
	CatchUps Latency `json:"catch_ups"`

	Generator Generator `json:"generator"`
	ByClient  []Client  `json:"by_client"`
	Store     Store     `json:"store"`

	// Errors counts failed attempts, also of requests that succeeded later.
	Errors          map[string]Errors `json:"errors"`
	WrongAnswers    int64             `json:"wrong_answers"`
	WrongExamples   []string          `json:"wrong_examples,omitempty"`
	AuditedLines    int64             `json:"audited_lines"`
	AuditedReadings int64             `json:"audited_readings"`

	// Steps is set if the run had several query rates.
	Steps    []Step   `json:"steps,omitempty"`
	Timeline []Second `json:"timeline"`
	Jumps    []Jump   `json:"jumps"`
	Events   []Event  `json:"events"`
}

// Run says what was asked for.
type Run struct {
	Workload string    `json:"workload"`
	Scale    float64   `json:"scale"`
	Seed     uint64    `json:"seed"`
	Start    time.Time `json:"start"`
	// Seconds is the number of whole seconds measured.
	Seconds int  `json:"duration_s"`
	Faults  bool `json:"faults"`
	Pool    bool `json:"pool"`
	Nodes   int  `json:"nodes"`
	Clients int  `json:"clients"`
	Sensors int  `json:"sensors"`

	WantQueriesPerSecond  float64 `json:"want_queries_per_s"`
	WantReadingsPerSecond float64 `json:"want_readings_per_s"`
	PreloadReadings       int64   `json:"preload_readings"`
	PreloadSeconds        float64 `json:"preload_s"`
}

// Kind holds the figures of one kind of query.
type Kind struct {
	Name string `json:"name"`
	Latency
	BoundsChecked int64 `json:"bounds_checked"`
	ValuesChecked int64 `json:"values_checked"`
	// Undecided answers were sampled, but overlapped with too many writes.
	Undecided      int64   `json:"values_undecided"`
	NodesAsked     float64 `json:"nodes_asked"`
	MostNodesAsked int64   `json:"most_nodes_asked"`
}

// Window is the stretch of a run with the highest query p99.
type Window struct {
	Second int    `json:"second"`
	P99    Millis `json:"p99_ms"`
}

// Store holds the figures of all nodes together. Unknown ones are 0.
type Store struct {
	// Cores and BusiestOverMean are means over the seconds; MemoryBytes is the peak.
	Cores           float64 `json:"cores"`
	BusiestOverMean float64 `json:"busiest_over_mean"`
	MemoryBytes     int64   `json:"memory_bytes"`
	// DiskBytes is the growth of the nodes' folders, and DiskParts its shares
	// by the names at their top.
	DiskBytes int64            `json:"disk_bytes"`
	DiskParts map[string]int64 `json:"disk_parts,omitempty"`
	Replicas  int              `json:"replicas"`
	// BytesPerReading is for one replica, log included.
	BytesPerReading float64 `json:"bytes_per_reading"`
	NodesAsked      float64 `json:"nodes_asked"`
	// MessagesPerSecond counts those between nodes, by kind.
	MessagesPerSecond map[string]float64 `json:"messages_per_second,omitempty"`
}

// Second is one entry of the timeline.
type Second struct {
	Second   int    `json:"second"`
	Queries  int64  `json:"queries"`
	Readings int64  `json:"readings"`
	P50      Millis `json:"p50_ms"`
	P99      Millis `json:"p99_ms"`
	Max      Millis `json:"max_ms"`
	WriteP99 Millis `json:"write_p99_ms"`
	WriteMax Millis `json:"write_max_ms"`
	Queueing
	Usage
}

// Usage is the state of the store in one second.
type Usage struct {
	Cores           float64 `json:"store_cores"`
	BusiestOverMean float64 `json:"busiest_over_mean"`
	MemoryBytes     int64   `json:"store_memory_bytes"`
	Ranges          int     `json:"ranges"`
}

// Jump is the arrival of a hot spot.
type Jump struct {
	Second float64 `json:"second"`
	Where  string  `json:"where"`
}

// Event is a row of shoal.events.
type Event struct {
	Second float64 `json:"second"`
	Kind   string  `json:"kind"`
	Range  string  `json:"range_id"`
	Reason string  `json:"reason"`
}

// New computes a run's figures. usage is indexed by second, and store has only
// its disk figures set.
func New(run Run, kindNames []string, recording *Recording, usage []Usage, store Store) *Report {
	r := &Report{
		Run: run, Store: store, OrderChanges: recording.OrderChanges.summary(), CatchUps: recording.CatchUps.summary(), Errors: recording.Errors,
		WrongAnswers: recording.WrongAnswers, WrongExamples: recording.WrongExamples,
		AuditedLines: recording.AuditedLines, AuditedReadings: recording.AuditedReadings,
		Generator: recording.generator(run.Seconds), ByClient: recording.Clients,
	}
	r.Store.BytesPerReading = ratio(float64(store.DiskBytes), float64(r.AuditedReadings)*float64(store.Replicas))
	r.addKinds(kindNames, recording.Kinds)
	r.addTimeline(recording, usage)
	seconds := recording.Seconds[:run.Seconds]
	r.Worst1s, r.Worst10s = worstWindow(seconds, 1), worstWindow(seconds, min(10, len(seconds)))
	return r
}

// Err returns an error if a wrong answer voids the run.
func (r *Report) Err() error {
	if r.WrongAnswers > 0 {
		return fmt.Errorf("%d wrong answers", r.WrongAnswers)
	}
	return nil
}

func (r *Report) addKinds(names []string, kinds []KindRecording) {
	var all Histogram
	var explained, asked int64
	for i := range kinds {
		kind := &kinds[i]
		all.merge(&kind.Latency)
		explained, asked = explained+kind.Explained, asked+kind.NodesAsked
		r.Kinds = append(r.Kinds, Kind{
			Name: names[i], Latency: kind.Latency.summary(),
			BoundsChecked: kind.BoundsChecked, ValuesChecked: kind.ValuesChecked, Undecided: kind.Undecided,
			NodesAsked: ratio(float64(kind.NodesAsked), float64(kind.Explained)), MostNodesAsked: kind.MostNodesAsked,
		})
	}
	r.Queries, r.Store.NodesAsked = all.summary(), ratio(float64(asked), float64(explained))
}

func (r *Report) addTimeline(recording *Recording, usage []Usage) {
	var writes Histogram
	seconds, sampled := float64(r.Seconds), 0.0
	for i := range r.Seconds {
		second := recording.Second(i)
		second.Usage = usage[i]
		r.Timeline = append(r.Timeline, second)
		writes.merge(&recording.Seconds[i].Writes)
		r.QueriesPerSecond += float64(second.Queries) / seconds
		r.ReadingsPerSecond += float64(second.Readings) / seconds
		r.OrderChangesPerSecond += float64(recording.Seconds[i].Changes) / seconds
		if second.MemoryBytes > 0 {
			sampled++
			r.Store.Cores += second.Cores
			r.Store.BusiestOverMean += second.BusiestOverMean
			r.Store.MemoryBytes = max(r.Store.MemoryBytes, second.MemoryBytes)
		}
	}
	r.Writes = writes.summary()
	r.Store.Cores, r.Store.BusiestOverMean = ratio(r.Store.Cores, sampled), ratio(r.Store.BusiestOverMean, sampled)
}

// worstWindow slides a window over the run, a second at a time.
func worstWindow(seconds []SecondRecording, length int) Window {
	var worst Window
	for first := 0; first+length <= len(seconds); first++ {
		var window Histogram
		for i := range length {
			window.merge(&seconds[first+i].Queries)
		}
		if p99 := window.percentile(99); p99 > worst.P99 {
			worst = Window{Second: first, P99: p99}
		}
	}
	return worst
}

func ratio(a, b float64) float64 {
	if b == 0 {
		return 0
	}
	return a / b
}
