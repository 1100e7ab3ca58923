// Package ingest saves line protocol as readings, and accounts for every line: each of its readings is saved,
// or kept as rejected, or else the line is malformed, or is deferred for its sender to send again. It knows nothing of HTTP.
//
// Any goroutine may use a Saver. A Post belongs to one.
package ingest

import (
	"bytes"
	"context"
	"iter"
	"sync"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/server/lineproto"
	"shoal/internal/system/cpu"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// Saver saves one node's posts.
type Saver struct {
	Writer backend.Writer
	// Record adds events to the cluster's logs. It goes on trying after its context has ended.
	Record func(ctx context.Context, events ...backend.Event)
	// TableWait, unless it is 0, takes the place of defaultTableWait.
	TableWait time.Duration

	absences absences

	mu sync.Mutex
	// recorded counts the refused lines that were recorded in the minute from since.
	since    time.Time
	recorded int
}

// snapshotLife is how long the snapshot that authorised a request can also serve its write.
const snapshotLife = 100 * time.Millisecond

// Arrival is the snapshot that authorised a request.
type Arrival struct {
	Snapshot backend.Snapshot
	Taken    time.Time
	// Waited is how long the cluster has kept the request waiting. A slow upload does not count.
	Waited time.Duration
	// Queued is how much older it is by a short wait for its turn.
	Queued time.Duration
}

// IsFresh reports whether the snapshot was taken only a moment ago.
func (a *Arrival) IsFresh() bool { return time.Since(a.Taken) < snapshotLife }

// Timed returns a context whose deadline counts the wait so far.
func (a *Arrival) Timed(ctx context.Context) context.Context {
	request := backend.WithArrival(ctx, backend.ArrivedAt(time.Now().Add(-a.Waited-a.Queued)))
	request.Waited.Store(int64(a.Waited))
	return request
}

// Post is one request. Its text may come in several parts, which are saved in turn.
type Post struct {
	Task *cpu.Task
	lineproto.Rules
	Arrival
	Turn     backend.Turn
	Deadline backend.Deadline
	// HeldSince, unless it is 0, is the stamp since which its lines may have been saved by another post.
	HeldSince topology.Stamp
	// ReceiptKey is WriteOptions.ReceiptKey.
	ReceiptKey string
	// Connection is the one that it came by.
	Connection backend.Sender
	// Sender is the user or token, and Client its address.
	Sender, Client string
	// AwaitsTables says that the sender will keep a missing table's lines for however long.
	AwaitsTables bool
	Outcome
	// linesBefore counts the lines of earlier parts.
	linesBefore int
	deferred    backend.DeferredSensors
	// hosts has, for some plants, a device that has taken one of its readings.
	hosts map[string]keys.Key
}

// Author describes its writes.
func (p *Post) Author() backend.Author {
	return backend.Author{Named: p.Snapshot.Catalog, Deadline: p.Deadline, Sender: p.Connection}
}

// undated is WriteOptions.Undated. Nothing but a deadline tells a new post from one that a proxy has held back.
func (p *Post) undated() int64 {
	if p.Deadline != 0 && p.HeldSince == 0 {
		return 0
	}
	return p.Snapshot.Now
}

// Save decodes whole entries, and writes their readings. After an error, some of the readings may be saved.
func (s *Saver) Save(ctx context.Context, p *Post, decoder *lineproto.Decoder, text []byte) error {
	s.absences.update(p.Tables)
	rules := p.Rules
	last, refused, err := s.write(ctx, p, decoder.Pieces(p.Task, text, rules), nil)
	if err != nil {
		return err
	}
	if rules.StraysInto = s.strayKeeper(p, last); rules.StraysInto != nil {
		if last, refused, err = s.write(ctx, p, decoder.Pieces(p.Task, text, rules), refused); err != nil {
			return err
		}
	}
	s.recordRefused(ctx, p, text, p.countLines(last, refused))
	return nil
}

// write saves and counts the readings of a text's pieces. It returns the last, and appends to the lines that are to be recorded as refused.
func (s *Saver) write(ctx context.Context, p *Post, pieces iter.Seq[*lineproto.Batch], refused []lineproto.BadLine) (_ *lineproto.Batch, _ []lineproto.BadLine, err error) {
	// Gateways that flush together then queue behind each other, and not ahead of queries.
	_ = p.Task.Enter() // If the sender has gone, the pieces end early.
	var stream backend.ReadingStream
	untimedBefore, options := p.Untimed, backend.WriteOptions{
		By: p.Author(), Since: p.Snapshot.Stamp, Undated: p.undated(), HeldSince: p.HeldSince, ReceiptKey: p.ReceiptKey, Turn: p.Turn, WithStatuses: true,
	}
	isKeptBySender := p.Forbidden || p.Deferred > 0
	for piece := range pieces {
		var rejections []backend.Rejection
		p.Untimed = untimedBefore + piece.Untimed
		options.ReturnsRefused = p.Untimed > 0 && !p.Itemized
		if options.Deferred = &p.deferred; options.ReturnsRefused {
			options.Deferred = nil
		}
		// Its sender will keep all of it, so each try would store those lines once more. Later parts wait too, or they would make this one late.
		if p.withheld || options.ReturnsRefused && (isKeptBySender || piece.Forbidden) {
			p.withheld, p.Untimed = true, untimedBefore
			return piece, refused, nil
		}
		if stream == nil && (!piece.Last || piece.Parts != nil) {
			stream = s.Writer.StreamReadings(options)
		}
		switch {
		case piece.Parts != nil:
			rejections, err = stream.WriteTogether(ctx, piece.Parts)
		case stream != nil:
			rejections, err = stream.Write(ctx, piece.Readings)
		case len(piece.Readings) > 0:
			if p.IsFresh() {
				options.Snapshot = &p.Snapshot
			}
			rejections, err = s.Writer.WriteReadings(p.Timed(ctx), piece.Readings, options)
		}
		if err == nil && options.ReturnsRefused {
			rejections, err = s.keepRefused(ctx, p, stream, piece, rejections)
		}
		if err == nil && piece.Last && stream != nil {
			err = stream.Finish(ctx)
		}
		if err != nil {
			return nil, nil, err
		}
		if refused = p.count(piece, rejections, refused); piece.Last {
			return piece, refused, nil
		}
	}
	return nil, nil, p.Task.Err()
}

// Continue prepares for the part that follows one which was saved.
func (p *Post) Continue(saved []byte) {
	p.linesBefore, p.Queued = p.linesBefore+bytes.Count(saved, []byte("\n")), 0
}
