package kafka

import (
	"bytes"
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"shoal/internal/tools/bridge"
)

// lane decodes its share of the records, beside the other lanes. To the cluster's claims, it is a member by itself.
type lane struct {
	sources *sources
	decoder bridge.Decoder
	// labels is nil unless the format is JSON. claimer shares it with the cluster.
	labels  *bridge.Memory
	claimer *bridge.Poster
	// records are those of the current round, and out what they have made.
	records []*arrival
	out     bridge.Batch
	// receipt is that of the record which is being decoded.
	receipt []byte
}

func (c *consumer) newLane() *lane {
	l := &lane{sources: c.sources.fresh(), decoder: bridge.LineFormat{Precision: c.Precision}}
	if c.Format == "json" {
		format := bridge.NewJSONFormat(&c.Settings)
		l.decoder, l.labels, l.claimer = format, &format.Memory, bridge.NewPoster(&c.Settings)
	}
	return l
}

// decodeAll returns once the cluster has the claims that the lines rest on.
func (l *lane) decodeAll(ctx context.Context) error {
	for {
		l.out = bridge.Batch{Lines: l.out.Lines[:0]}
		for _, record := range l.records {
			l.decode(record)
		}
		if l.labels == nil || len(l.records) == 0 {
			return nil
		}
		// Another may have been the first to give a sensor its label.
		overruled := l.labels.Overruled
		if err := l.claimer.ShareClaims(ctx, l.labels.Exchange); err != nil || l.labels.Overruled == overruled {
			return err
		}
	}
}

func (l *lane) decode(a *arrival) {
	l.out.Counts.Messages++
	refused := len(l.out.Refused)
	l.receipt = appendReceipt(l.receipt[:0], a.Record)
	m := bridge.Message{Topic: a.Topic, Payload: withoutSchemaID(a.Value), Source: l.sources.of(a.Record), Arrived: a.nanos, Receipt: l.receipt}
	if !isStamped(a.Record) {
		// The present time helps to read a value's own. A reading that got it would be doubled by a replay.
		m.Retained, m.Arrived = true, time.Now().Truncate(time.Microsecond).UnixNano()
	}
	if m.Source != nil {
		l.decoder.Decode(&m, &l.out)
	} else if len(m.Payload) > 0 {
		l.out.Refuse(m.Topic, m.Payload, fmt.Errorf("the key %.100q does not fit --record-key", a.Key))
	}
	for i := refused; i < len(l.out.Refused); i++ {
		l.out.Refused[i].Reason += fmt.Sprintf(" (partition %d, offset %d)", a.Partition, a.Offset)
	}
}

// appendReceipt spells a bridge.Message's Receipt. A topic's name has nothing to escape.
func appendReceipt(dst []byte, record *kgo.Record) []byte {
	dst = append(append(dst, `kafka_record="`...), record.Topic...)
	dst = strconv.AppendInt(append(dst, '/'), int64(record.Partition), 10)
	return append(strconv.AppendInt(append(dst, '/'), record.Offset, 10), '"')
}

// withoutSchemaID takes off what a schema registry's serializer puts before JSON: a zero and four bytes.
func withoutSchemaID(value []byte) []byte {
	const headBytes = 5
	if len(value) > headBytes && value[0] == 0 && bytes.ContainsAny(value[headBytes:headBytes+1], "{[") {
		return value[headBytes:]
	}
	return value
}
