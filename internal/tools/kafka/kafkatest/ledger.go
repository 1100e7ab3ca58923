// Package kafkatest checks what a cluster has made of Kafka records with no time.
package kafkatest

import (
	"encoding/json"
	"fmt"
	"maps"
	"strings"

	"github.com/twmb/franz-go/pkg/kgo"
)

const selectRows = `SELECT plant || '/' || line || '/' || device || '/' || sensor || ' ' || (date_part('epoch', date_trunc('milliseconds', ts)) * 1000)::int8 || ' ' || value::int8 FROM `

// These queries give the rows that Check takes.
const (
	StoredQuery   = selectRows + "readings ORDER BY ts"
	RejectedQuery = selectRows + "rejected_readings"
)

// Ledger knows where each record belongs. All are stored, but for the rest of a sensor's millisecond once the offset's last three digits have started again.
type Ledger struct {
	stored   map[string][]string
	rejected map[string]bool
	// newest has the time of each sensor's last stored reading, in Unix microseconds.
	newest map[string]int64
	total  int
}

// NewLedger returns one with no records.
func NewLedger() *Ledger {
	return &Ledger{stored: map[string][]string{}, rejected: map[string]bool{}, newest: map[string]int64{}}
}

// Add takes records that have been produced, in order. A key is plant/line/device, and a value has whole numbers that no sensor repeats.
func (l *Ledger) Add(records ...*kgo.Record) error {
	for _, record := range records {
		var values map[string]int64
		if err := json.Unmarshal(record.Value, &values); err != nil {
			return err
		}
		millis := record.Timestamp.UnixMilli()
		micros := millis*1000 + record.Offset%1000
		for name, value := range values {
			sensor := string(record.Key) + "/" + name
			row := fmt.Sprintf("%s %d %d", sensor, millis, value)
			if micros > l.newest[sensor] {
				l.stored[sensor], l.newest[sensor] = append(l.stored[sensor], row), micros
			} else {
				l.rejected[row] = true
			}
			l.total++
		}
	}
	return nil
}

// Rejected returns how many readings belong among the rejected ones.
func (l *Ledger) Rejected() int { return len(l.rejected) }

// Check returns how many readings are yet to arrive. It fails for one that is doubled, changed, swapped, in the wrong table, or stored behind a hole.
func (l *Ledger) Check(stored, rejected []string) (missing int, err error) {
	toStore, toReject := maps.Clone(l.stored), maps.Clone(l.rejected)
	for _, row := range stored {
		sensor, _, _ := strings.Cut(row, " ")
		next := toStore[sensor]
		if len(next) == 0 || next[0] != row {
			return 0, fmt.Errorf("%q is stored in the place of %q", row, next[:min(1, len(next))])
		}
		toStore[sensor] = next[1:]
	}
	for _, row := range rejected {
		if !toReject[row] {
			return 0, fmt.Errorf("%q is rejected twice, or should not be at all", row)
		}
		delete(toReject, row)
	}
	return l.total - len(stored) - len(rejected), nil
}
