package bridge

import (
	"context"
	"slices"
	"time"
)

// Lines that wait for a plant's right or for memory would in the end stop all others, which a broker with a short queue then drops.
// So once many have waited for long, they are kept whole as unreadable lines are, and acknowledged. The newest are still tried.

const (
	// LeastWindow is the fewest messages that a broker is taken to have in flight.
	LeastWindow = 10
	// triedBytes bounds the kept lines that are still tried. Each post has them, so they slow the others.
	triedBytes = BatchBytes / 16
)

// isStuck is asked after each save. isPartial says that the lines wait for something that others do not need.
func (p *Poster) isStuck(isPartial bool) bool {
	mayBlock := p.Waiting.keptWhole() > 0 || !p.HasRoom() || p.Waiting.InFlight() >= LeastWindow
	if p.MostStuck == 0 || !isPartial || !mayBlock || !p.IsProven() {
		p.stuckAt = time.Time{}
		return false
	} else if p.stuckAt.IsZero() {
		p.stuckAt = time.Now()
	}
	return time.Since(p.stuckAt) >= p.MostStuck
}

// keptWhole returns where those of its lines end that the cluster has as text.
func (b *Batch) keptWhole() int {
	for _, d := range slices.Backward(b.Deliveries) {
		if d.isKeptWhole {
			return d.To
		}
	}
	return 0
}

// InFlight counts the messages that take up the broker's window.
func (b *Batch) InFlight() (count int) {
	for _, d := range b.Deliveries {
		if !d.isKeptWhole {
			count++
		}
	}
	return count
}

// keepStuck has the cluster keep the lines that wait, and returns the ids of the messages that need no longer stay with the broker.
func (p *Poster) keepStuck(ctx context.Context, cause string) (kept []uint16, _ error) {
	if destination, err := p.destination(ctx, false); err != nil {
		return nil, err
	} else if destination.KeepsBriefly {
		p.stuckAt = time.Now()
		p.log.Warn("lines that hold up others stay with the broker, since the cluster would soon expire them; "+
			"give rejected_readings and rejected_text_readings a retention of 30 days or more", "cause", cause)
		return nil, nil
	}
	waiting := &p.Waiting
	s := p.newSaving(waiting)
	for _, entry := range waiting.EntriesOf(Span{waiting.keptWhole(), len(waiting.Lines)}) {
		switch reason := reasonOf(waiting.Text(entry)); reason {
		case unreadable:
			s.unread = append(s.unread, Leftover{Span: entry})
		case notInDoubt:
			s.turnDown(entry, "the line held up others while it waited: "+cause)
		default:
			s.turnDown(entry, "the line has a "+string(rejectReasons[reason])+", and held up others while it waited: "+cause)
		}
	}
	if err := s.keepUnread(ctx); err != nil || len(s.deferred) > 0 {
		return nil, err
	}
	p.note("lines that held up others are kept whole: " + cause)
	for i, d := range waiting.Deliveries {
		if d.IsOwed {
			kept = append(kept, d.PacketID)
		}
		waiting.Deliveries[i] = Delivery{Span: d.Span, Doubtful: d.Doubtful, isKeptWhole: true}
	}
	var tried []Leftover
	for _, entry := range waiting.Entries() {
		if len(waiting.Lines)-entry.From <= triedBytes {
			tried = append(tried, Leftover{Span: entry})
		}
	}
	_, p.Waiting = waiting.Without(tried)
	if end := waiting.keptWhole(); end < len(waiting.Lines) {
		// Messages of QoS 0 have no delivery.
		waiting.Deliveries = append(waiting.Deliveries, Delivery{Span: Span{end, len(waiting.Lines)}, isKeptWhole: true})
	}
	return kept, nil
}
