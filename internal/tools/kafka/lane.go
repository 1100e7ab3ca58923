package kafka

import (
	"bytes"
	"context"
	"fmt"
	"strconv"

	"github.com/twmb/franz-go/pkg/kgo"

	"shoal/internal/tools/bridge"
	"shoal/internal/values/topology"
)

// lane decodes its share of the records, beside the other lanes. To the cluster's claims, it is a member by itself.
type lane struct {
	sources *sources
	decoder bridge.Decoder
	// claimer shares labels with the cluster.
	labels  *bridge.Memory
	claimer *bridge.Poster
	// records are those of the current round, and out what they have made.
	records []*arrival
	out     bridge.Batch
	// receipt is that of the record which is being decoded.
	receipt []byte
	// untimed has that of all its records.
	untimed untimed
	// doubted has the lines that would come before an earlier record's.
	doubted []bridge.Span
}

func (c *consumer) newLane() *lane {
	format := bridge.NewJSONFormat(&c.Settings)
	l := &lane{sources: c.sources.fresh(), decoder: format, labels: &format.Memory, claimer: bridge.NewPoster(&c.Settings)}
	if c.Format == "line" {
		l.decoder = bridge.LineFormat{Precision: c.Precision, Memory: l.labels}
	}
	return l
}

func (l *lane) reset() {
	l.out, l.untimed, l.doubted = bridge.Batch{Lines: l.out.Lines[:0]}, untimed{l.untimed.entries[:0], l.untimed.sensors[:0]}, l.doubted[:0]
}

// place gives a decoded record's lines that have no time the one that its partition has for them.
func (l *lane) place(a *arrival) {
	switch nanos, isInOrder := a.partition.places.put(a.Record, a.sensors); {
	case !isInOrder:
		l.doubted = append(l.doubted, a.entries...)
	case nanos != timeOf(a.Record):
		for _, entry := range a.entries {
			l.out.SetTime(entry, nanos)
		}
	}
}

// decodeAll returns once the cluster has the claims that the lines rest on.
func (l *lane) decodeAll(ctx context.Context) error {
	for {
		l.reset()
		for _, record := range l.records {
			l.decode(record)
			l.deliver(record.partition, record.partition.inherited.at(record.Offset))
		}
		if len(l.records) == 0 {
			return nil
		}
		// Another may have been the first to give a sensor its label.
		overruled := l.labels.Overruled
		if err := l.claimer.ShareClaims(ctx, l.labels.Exchange); err != nil || l.labels.Overruled == overruled {
			return err
		}
	}
}

// deliver says that the lines since the last delivery are a partition's. A commit stands for all of them.
func (l *lane) deliver(p *partition, heldSince topology.Stamp) {
	all, from := l.out.Deliveries, 0
	if n := len(all); n > 0 && all[n-1].Withdrawn == &p.withdrawn {
		all, from, heldSince = all[:n-1], all[n-1].From, all[n-1].HeldSince
	} else if n > 0 {
		from = all[n-1].To
	}
	l.out.Deliveries = append(all, bridge.Delivery{Span: bridge.Span{From: from, To: len(l.out.Lines)}, IsKept: true, HeldSince: heldSince, Withdrawn: &p.withdrawn})
}

func (l *lane) decode(a *arrival) {
	l.out.Counts.Messages++
	noted, refused := len(l.out.Refused), l.out.Counts.Refused
	l.receipt = appendReceipt(l.receipt[:0], a.Record)
	m := bridge.Message{Topic: a.Topic, Payload: withoutSchemaID(a.Value), Receipt: l.receipt}
	if m.Arrived = timeOf(a.Record); m.Arrived == 0 {
		// The present time helps to read a value's own. A reading that gets it is in doubt, or a replay would double it.
		m.Unstamped, m.Arrived = true, now()
	}
	var err error
	before := l.untimed
	if m.Source, err = l.sources.of(a.Record); err == nil {
		from := len(l.out.Lines)
		if l.decoder.Decode(&m, &l.out); !m.Unstamped && bytes.Contains(l.out.Lines[from:], l.receipt) {
			a.receipts = l.untimed.add(&l.out, bridge.Span{From: from, To: len(l.out.Lines)}, &m)
		}
	} else if len(m.Payload) > 0 {
		l.out.Refuse(m.Topic, m.Payload, err)
	}
	a.untimed = untimed{l.untimed.entries[len(before.entries):], l.untimed.sensors[len(before.sensors):]}
	if l.out.Counts.Refused > refused {
		// At the record's own time, it might expire at once.
		l.out.KeepWhole(&bridge.Message{Topic: string(appendPlace(nil, a.Record)), Payload: a.Value, Key: a.Key, Arrived: now()})
	}
	for i := noted; i < len(l.out.Refused); i++ {
		l.out.Refused[i].Reason += fmt.Sprintf(" (partition %d, offset %d)", a.Partition, a.Offset)
	}
}

// appendReceipt spells a bridge.Message's Receipt. A topic's name has nothing to escape.
func appendReceipt(dst []byte, record *kgo.Record) []byte {
	return append(appendPlace(append(dst, bridge.ReceiptKey+`="`...), record), '"')
}

func appendPlace(dst []byte, record *kgo.Record) []byte {
	dst = strconv.AppendInt(append(append(dst, record.Topic...), '/'), int64(record.Partition), 10)
	return strconv.AppendInt(append(dst, '/'), record.Offset, 10)
}

// withoutSchemaID takes off what a schema registry's serializer puts before JSON: a zero and four bytes.
func withoutSchemaID(text []byte) []byte {
	const headBytes = 5
	if len(text) > headBytes && text[0] == 0 && bytes.ContainsAny(text[headBytes:headBytes+1], `{["`) {
		return text[headBytes:]
	}
	return text
}
