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
	// A node records the first keptLineBytes of up to recordedPerMinute lines, which spares the meta range a flood.
	keptLineBytes, recordedPerMinute = 2 << 10, 2000
	// recordWait bounds how long that delays a reply.
	recordWait = 250 * time.Millisecond
)

// recordRefused keeps the text of refused lines, since their sender will drop them.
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
		length, _ := lineproto.EntryLength(text[:min(len(text), 2*keptLineBytes)])
		events = append(events, backend.Event{Log: backend.RefusedLines, User: p.Sender, Client: p.Client, Reason: bad.Reason,
			Text: lineproto.Storable(bytes.TrimRight(text[:length], "\r\n"), keptLineBytes)})
	}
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
