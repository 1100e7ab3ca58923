package report

import (
	"slices"
	"time"
)

// maxExamples bounds the wrong answers that are kept in full.
const maxExamples = 10

// Recording is what one client measured. Recordings of one run can be merged.
type Recording struct {
	// Kinds is indexed like the workload's queries.
	Kinds   []KindRecording
	Seconds []SecondRecording

	OrderChanges Histogram
	// CatchUps runs from the end of an outage until a gateway is up to date. One that never is has failed.
	CatchUps Histogram
	// SendDelay runs from a query's due time until it is first sent, or dropped.
	SendDelay    Histogram
	GeneratorCPU time.Duration
	Resent       int64
	// Clients holds each client's own figures, by number.
	Clients []Client

	Errors        map[string]Errors
	WrongAnswers  int64
	WrongExamples []string

	AuditedLines, AuditedReadings int64
}

// KindRecording is what was measured of one kind of query.
type KindRecording struct {
	Latency                                 Histogram
	BoundsChecked, ValuesChecked, Undecided int64
	// Explained queries asked NodesAsked nodes in all.
	Explained, NodesAsked, MostNodesAsked int64
}

// SecondRecording is one second of a run. Latencies belong to the second in
// which a request was due, and counts to the second in which it succeeded.
type SecondRecording struct {
	Queries, Writes            Histogram
	Answers, Readings, Changes int64
	// Delay runs from a query's due time until the generator queues it. Wait runs from
	// then until it has a connection or is dropped, and has each repeat's wait too.
	Delay, Wait Histogram
	// Dropped queries never got a connection. They are among the failed ones of Queries.
	Dropped int64
}

// Errors counts the errors of one class.
type Errors struct {
	Count   int64  `json:"count"`
	Example string `json:"example"`
}

// NewRecording returns an empty recording.
func NewRecording(kinds, seconds int) *Recording {
	return &Recording{Kinds: make([]KindRecording, kinds), Seconds: make([]SecondRecording, seconds), Errors: map[string]Errors{}}
}

// AddErrors counts errors of a class.
func (r *Recording) AddErrors(class string, added Errors) {
	if known, ok := r.Errors[class]; ok {
		added = Errors{Count: known.Count + added.Count, Example: known.Example}
	}
	r.Errors[class] = added
}

// AddWrong counts a wrong answer.
func (r *Recording) AddWrong(description string) {
	r.WrongAnswers++
	if len(r.WrongExamples) < maxExamples {
		r.WrongExamples = append(r.WrongExamples, description)
	}
}

// Merge adds another client's recording of the same run.
func (r *Recording) Merge(other *Recording) {
	for i := range r.Kinds {
		kind, added := &r.Kinds[i], &other.Kinds[i]
		kind.Latency.merge(&added.Latency)
		kind.BoundsChecked += added.BoundsChecked
		kind.ValuesChecked += added.ValuesChecked
		kind.Undecided += added.Undecided
		kind.Explained += added.Explained
		kind.NodesAsked += added.NodesAsked
		kind.MostNodesAsked = max(kind.MostNodesAsked, added.MostNodesAsked)
	}
	for i := range r.Seconds {
		second, added := &r.Seconds[i], &other.Seconds[i]
		second.Queries.merge(&added.Queries)
		second.Writes.merge(&added.Writes)
		second.Answers += added.Answers
		second.Readings += added.Readings
		second.Changes += added.Changes
		second.Delay.merge(&added.Delay)
		second.Wait.merge(&added.Wait)
		second.Dropped += added.Dropped
	}
	r.OrderChanges.merge(&other.OrderChanges)
	r.CatchUps.merge(&other.CatchUps)
	r.SendDelay.merge(&other.SendDelay)
	r.GeneratorCPU += other.GeneratorCPU
	r.Resent += other.Resent
	r.Clients = append(r.Clients, other.Clients...)
	slices.SortFunc(r.Clients, func(a, b Client) int { return a.Number - b.Number })
	for class, added := range other.Errors {
		r.AddErrors(class, added)
	}
	r.WrongAnswers += other.WrongAnswers
	r.WrongExamples = append(r.WrongExamples, other.WrongExamples...)
	r.WrongExamples = r.WrongExamples[:min(len(r.WrongExamples), maxExamples)]
	r.AuditedLines += other.AuditedLines
	r.AuditedReadings += other.AuditedReadings
}

// Second summarises one second, without the store's figures.
func (r *Recording) Second(index int) Second {
	s := &r.Seconds[index]
	return Second{
		Second: index, Queries: s.Answers, Readings: s.Readings,
		P50: s.Queries.percentile(50), P99: s.Queries.percentile(99), Max: s.Queries.percentile(100),
		WriteP99: s.Writes.percentile(99), WriteMax: s.Writes.percentile(100),
		Queueing: s.queueing(),
	}
}
