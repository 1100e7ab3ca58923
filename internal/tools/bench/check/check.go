// Package check decides whether the store's answer to a query is right. It
// shares no code with the store: it recomputes readings from package fleet,
// and learns from a Ledger which of them the query had to see and could see.
//
// An answer must hold every write acknowledged before the query was sent, none
// sent after it returned, and of each device a whole number of requests, from
// the first on. Bounds checks an answer's rows and counts against that, cheaply.
// Values searches for one such state of the store that explains every value.
//
// A Checker is safe for concurrent use.
package check

import (
	"errors"
	"fmt"

	"shoal/internal/tools/bench/fleet"
	"shoal/internal/tools/bench/workload"
)

// AllSensors as a question's sensor covers every sensor.
const AllSensors = -1

// TimeLayout parses a timestamptz that a session in UTC returns.
const TimeLayout = "2006-01-02 15:04:05Z07"

// Question is one query as it was sent.
type Question struct {
	Kind    *workload.Query
	Devices fleet.Span
	Sensor  int
	// The window holds the readings later than some edge from EarliestEdge to
	// LatestEdge, and no later than Until. The edge is uncertain if the query
	// uses now().
	EarliestEdge, LatestEdge, Until fleet.Time
	Sent, Replied                   fleet.Time
}

// Answer is a result in PostgreSQL's text format. The zero value is empty.
type Answer struct {
	text    []byte
	ends    []int32 // of each cell in text
	columns int
}

// AddRow copies a row. NULL and the empty string are not told apart, as no
// column of a right answer holds the latter.
func (a *Answer) AddRow(cells [][]byte) {
	a.columns = len(cells)
	for _, cell := range cells {
		a.text = append(a.text, cell...)
		a.ends = append(a.ends, int32(len(a.text)))
	}
}

// Reset empties the answer and keeps its memory.
func (a *Answer) Reset() { a.text, a.ends = a.text[:0], a.ends[:0] }

func (a *Answer) cell(index int) []byte {
	if index == 0 {
		return a.text[:a.ends[0]]
	}
	return a.text[a.ends[index-1]:a.ends[index]]
}

// String lists the rows.
func (a *Answer) String() string {
	var text []byte
	for i := range a.ends {
		separator := byte('|')
		if (i+1)%a.columns == 0 {
			separator = '\n'
		}
		text = append(append(text, a.cell(i)...), separator)
	}
	return string(text)
}

// ErrUndecided means that so many writes overlapped with a query that Values
// gave up before it had tried every state that the query could have seen.
var ErrUndecided = errors.New("too many writes overlap with the query")

// Checker checks the answers of one run.
type Checker struct {
	fleet  *fleet.Fleet
	ledger *Ledger
}

// New returns a checker that goes by the ledger.
func New(ledger *Ledger) *Checker { return &Checker{fleet: ledger.fleet, ledger: ledger} }

// Bounds checks that the answer has the right rows in the right order, and
// that each count and newest timestamp is one that the query could have seen.
func (c *Checker) Bounds(q *Question, answer *Answer) error {
	t, err := newTable(c.fleet, q, answer)
	if err != nil {
		return err
	}
	return c.checkBounds(t)
}

// Values checks every value of the answer, computed floats to one part in 10^9.
func (c *Checker) Values(q *Question, answer *Answer) error {
	t, err := newTable(c.fleet, q, answer)
	if err != nil {
		return err
	}
	return c.checkValues(t)
}

// Audit checks a line's totals at a time when no write is on its way. Only
// readings later than after count. It returns how many the line must have.
func (c *Checker) Audit(line *fleet.Line, after fleet.Time, count int64, sum float64, openOrders int64) (int64, error) {
	var wantCount, wantThousandths, wantOpen int64
	q := &Question{Devices: line.Span, Until: fleet.Never, Sent: fleet.Never, Replied: fleet.Never}
	c.ledger.eachDevice(q, func(state *deviceState) {
		wantOpen += state.fewestOpen
		for sensor := range c.fleet.Sensors {
			series := c.fleet.Series(line, state.device, sensor)
			for reading := range series.Readings(after, state.cuts[0]) {
				wantCount++
				wantThousandths += reading.Thousandths
			}
		}
	})
	if wantSum := float64(wantThousandths) / 1000; count != wantCount || !near(sum, wantSum) || openOrders != wantOpen {
		return wantCount, fmt.Errorf("%s/%s has %d readings that sum to %.3f and %d open orders; want %d, %.3f and %d",
			c.fleet.PlantNames[line.Plant], c.fleet.LineNames[line.Number], count, sum, openOrders, wantCount, wantSum, wantOpen)
	}
	return wantCount, nil
}
