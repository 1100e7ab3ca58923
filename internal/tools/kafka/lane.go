package kafka

import (
	"bytes"
	"context"
	"fmt"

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
	m := bridge.Message{Topic: a.Topic, Payload: withoutSchemaID(a.Value), Source: l.sources.of(a.Record), Arrived: a.nanos()}
	if m.Source != nil {
		l.decoder.Decode(&m, &l.out)
	} else if len(m.Payload) > 0 {
		l.out.Refuse(m.Topic, m.Payload, fmt.Errorf("the key %.100q does not fit --record-key", a.Key))
	}
	for i := refused; i < len(l.out.Refused); i++ {
		l.out.Refused[i].Reason += fmt.Sprintf(" (partition %d, offset %d)", a.Partition, a.Offset)
	}
}

// withoutSchemaID takes off what a schema registry's serializer puts before JSON: a zero and four bytes.
func withoutSchemaID(value []byte) []byte {
	const headBytes = 5
	if len(value) > headBytes && value[0] == 0 && bytes.ContainsAny(value[headBytes:headBytes+1], "{[") {
		return value[headBytes:]
	}
	return value
}
