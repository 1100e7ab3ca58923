package ingest

import (
	"bytes"
	"context"
	"slices"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/server/lineproto"
	"shoal/internal/system/cpu"
)

const (
	// KeptLineBytes is how much a node records of each of up to recordedPerMinute lines, which spares the meta range a flood.
	KeptLineBytes, recordedPerMinute = 2 << 10, 2000
	// recordWait bounds how long that delays a reply.
	recordWait = 250 * time.Millisecond
)

// recordRefused keeps the text of refused lines, since their sender may drop them.
func (s *Saver) recordRefused(ctx context.Context, p *Post, text []byte, refused []lineproto.BadLine) {
	if len(refused) == 0 {
		return
	}
	slices.SortFunc(refused, func(a, b lineproto.BadLine) int { return a.Line - b.Line })
	var events []backend.Event
	var pacer cpu.Pacer
	number := 1
	for _, bad := range refused[:s.allow(len(refused))] {
		for ; number < bad.Line; number++ {
			text = text[bytes.IndexByte(text, '\n')+1:]
			pacer.Step()
		}
		length, _ := lineproto.EntryLength(text[:min(len(text), 2*KeptLineBytes)])
		events = append(events, backend.Event{Log: backend.RefusedLines, User: p.Sender, Client: p.Client, Reason: bad.Reason,
			Text: lineproto.Storable(bytes.TrimRight(text[:length], "\r\n"), KeptLineBytes)})
	}
	s.record(ctx, events)
}

// Refusal is something that a sender could not turn into a line, and why.
type Refusal struct {
	Reason string `json:"reason"`
	Text   string `json:"text"`
}

// Refusals counts those of a sender, and lists the first.
type Refusals struct {
	Count int       `json:"count"`
	First []Refusal `json:"first"`
}

// RecordRefusals keeps a sender's own refusals beside the refused lines, within the same bounds.
func (s *Saver) RecordRefusals(ctx context.Context, sender, client string, refusals []Refusal) {
	var events []backend.Event
	for _, r := range refusals[:s.allow(min(len(refusals), lineproto.MaxBadLines))] {
		events = append(events, backend.Event{Log: backend.RefusedLines, User: sender, Client: client,
			Reason: lineproto.Storable([]byte(r.Reason), KeptLineBytes), Text: lineproto.Storable([]byte(r.Text), KeptLineBytes)})
	}
	s.record(ctx, events)
}

func (s *Saver) record(ctx context.Context, events []backend.Event) {
	if len(events) > 0 {
		ctx, cancel := context.WithTimeout(ctx, recordWait)
		defer cancel()
		s.Record(ctx, events...)
	}
}

// allow returns how many of some lines may be recorded now.
func (s *Saver) allow(lines int) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.since) >= time.Minute {
		s.since, s.recorded = time.Now(), 0
	}
	lines = min(lines, recordedPerMinute-s.recorded)
	s.recorded += lines
	return lines
}
