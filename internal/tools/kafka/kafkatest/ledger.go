// Package kafkatest checks what a cluster has made of Kafka records with no time.
package kafkatest

import (
	"encoding/json"
	"fmt"
	"maps"
	"strings"

	"github.com/twmb/franz-go/pkg/kgo"
)

// StoredQuery gives the rows that Check takes.
const StoredQuery = `SELECT plant || '/' || line || '/' || device || '/' || sensor || ' ' || (date_part('epoch', ts - '2024-01-01Z') * 1e6)::int8 || ' ' || value::int8 FROM readings ORDER BY ts`

// epoch is the time that StoredQuery counts from, in Unix microseconds.
const epoch = 1704067200_000_000

// Ledger knows where each record belongs: at its millisecond and its offset's last three digits, or else just after its sensor's last reading.
type Ledger struct {
	stored map[string][]string
	// newest has the time of each sensor's last reading, in microseconds since the epoch.
	newest map[string]int64
	total  int
}

// NewLedger returns one with no records.
func NewLedger() *Ledger {
	return &Ledger{stored: map[string][]string{}, newest: map[string]int64{}}
}

// Add takes records that have been produced, in order. A key is plant/line/device, and a value has a whole number that its sensor never repeats.
func (l *Ledger) Add(records ...*kgo.Record) error {
	for _, record := range records {
		var values map[string]int64
		if err := json.Unmarshal(record.Value, &values); err != nil {
			return err
		}
		for name, value := range values {
			sensor := string(record.Key) + "/" + name
			l.newest[sensor] = max(record.Timestamp.UnixMilli()*1000+record.Offset%1000-epoch, l.newest[sensor]+1)
			l.stored[sensor] = append(l.stored[sensor], fmt.Sprintf("%s %d %d", sensor, l.newest[sensor], value))
			l.total++
		}
	}
	return nil
}

// Check returns how many readings are yet to arrive. It fails for one that is doubled, changed, swapped, or stored behind a hole.
func (l *Ledger) Check(stored []string) (missing int, err error) {
	toStore := maps.Clone(l.stored)
	for _, row := range stored {
		sensor, _, _ := strings.Cut(row, " ")
		next := toStore[sensor]
		if len(next) == 0 || next[0] != row {
			return 0, fmt.Errorf("%q is stored in the place of %q", row, next[:min(1, len(next))])
		}
		toStore[sensor] = next[1:]
	}
	return l.total - len(stored), nil
}
