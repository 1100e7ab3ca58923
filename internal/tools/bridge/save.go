package bridge

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"shoal/internal/server/ingest"
)

// HasRoom reports whether further messages can be saved beside those that wait.
func (p *Poster) HasRoom() bool { return len(p.Waiting.Lines) < BatchBytes }

// Abandon gives up the lines that wait. At a stop, Sparkplug's are lost anyway, and must not cost those behind them.
func (p *Poster) Abandon() { p.Waiting, p.abandonedFor = Batch{}, p.WaitsFor }

// Reconnect notes that no acknowledgement is owed until the broker sends its message again, which it does only if it has the session.
func (p *Poster) Reconnect(hasSession bool) {
	if !hasSession {
		p.Waiting.Deliveries = nil
	}
	for i := range p.Waiting.Deliveries {
		p.Waiting.Deliveries[i].IsOwed = false
	}
}

// saving is one try at a batch.
type saving struct {
	*Poster
	*Batch
	// deferred has the entries that are left, and cause says why. notes has what is to be recorded as refused.
	deferred []Span
	cause    string
	notes    Batch
	// wrongTable is set if --table cannot be right.
	wrongTable error
}

// Save posts a batch behind the lines that wait, and returns the ids of the messages of which nothing is left.
func (p *Poster) Save(ctx context.Context, b *Batch) (saved []uint16, _ error) {
	if waiting := min(len(p.Waiting.Lines), BatchBytes); waiting > 0 {
		// The more there is to read again, the longer the node is spared.
		Pause(ctx, RetryPause*time.Duration(waiting)/BatchBytes)
	}
	s := saving{Poster: p, notes: Batch{Refused: b.Refused, Counts: b.Counts}, Batch: p.Waiting.followedBy(b)}
	if len(b.Refused) > 0 {
		p.note(b.Refused[0].Reason)
	}
	if err := s.postAll(ctx); err != nil {
		return nil, err
	}
	slices.SortFunc(s.deferred, compareSpans)
	if s.cause != "" && p.WaitsFor == "" {
		p.log.Warn("some messages cannot be saved yet", "cause", s.cause)
		s.notes.Record("not saved yet", bytes.TrimSpace(s.Text(s.deferred[0])), errors.New(s.cause))
	}
	if err := cmp.Or(p.record(ctx, s.notes.Refused, int(s.notes.Counts.Refused)), s.wrongTable); err != nil {
		return nil, err
	}
	p.Counts.add(s.notes.Counts)
	saved, p.Waiting = s.Without(s.deferred)
	p.WaitsFor = cmp.Or(s.cause, p.abandonedFor)
	return saved, nil
}

// postAll sends doubtful lines apart, to be kept as rejected.
func (s *saving) postAll(ctx context.Context) error {
	var repeats []Span
	for _, d := range s.Deliveries {
		if d.Doubtful != 0 {
			repeats = append(repeats, slices.DeleteFunc(s.EntriesOf(d.Span), func(entry Span) bool { return d.Doubtful != AnyTime && d.Doubtful != s.TimeOf(entry) })...)
		}
	}
	if len(repeats) == 0 && !mayHaveDoubts(s.Lines) {
		return s.post(ctx, writePath, s.Lines, nil)
	}
	var byReason [doubtReasons][]Span
	for _, entry := range s.Entries() {
		if _, isRepeat := slices.BinarySearchFunc(repeats, entry, compareSpans); !isRepeat {
			reason := reasonOf(s.Text(entry))
			byReason[reason] = append(byReason[reason], entry)
		}
	}
	for reason, entries := range byReason {
		path := writePath
		if doubtReason(reason) != notInDoubt {
			// A node that is yet to be upgraded knows only the first of these.
			path = repeatPath + "&reject=" + url.QueryEscape(string(rejectReasons[reason]))
		}
		if err := s.postEntries(ctx, path, entries); err != nil {
			return err
		}
	}
	return s.postEntries(ctx, repeatPath, repeats)
}

func (s *saving) postEntries(ctx context.Context, path string, entries []Span) error {
	var text []byte
	for i := 0; i < len(entries) && len(text) <= postBytes; i++ {
		text = append(text, s.Text(entries[i])...)
	}
	return s.post(ctx, path, text, entries)
}

// post sends the text of some entries, which are nil if they are all of the batch's.
func (s *saving) post(ctx context.Context, path string, text []byte, entries []Span) (err error) {
	if len(text) == 0 {
		return nil
	}
	r := &reply{status: http.StatusRequestEntityTooLarge, Message: fmt.Sprintf("the limit is %d MiB", postBytes>>20)}
	if len(text) <= postBytes {
		if r, err = s.request(ctx, http.MethodPost, path, text, false); err != nil {
			return err
		}
	}
	if entries == nil && r.status != http.StatusNoContent {
		entries = s.Entries()
	}
	if s.isKept {
		s.wrongTable = cmp.Or(s.wrongTable, s.checkTable(r))
	}
	switch {
	case r.status == http.StatusRequestEntityTooLarge && len(entries) == 1:
		s.notes.Refuse("a line is too large to post", text, errors.New(r.Message))
	case r.status == http.StatusRequestEntityTooLarge:
		return s.postHalves(ctx, path, entries)
	case r.hidesDeferred(), len(r.DeferredLines) < r.Deferred:
		s.deferred, s.cause = append(s.deferred, entries...), r.Message
	default:
		s.count(r)
		s.noteDeferred(r, entries)
	}
	return nil
}

// postHalves sends the older entries first, since a node sorts only within a post.
func (s *saving) postHalves(ctx context.Context, path string, entries []Span) error {
	slices.SortStableFunc(entries, func(a, b Span) int { return cmp.Compare(s.TimeOf(a), s.TimeOf(b)) })
	for half := range slices.Chunk(entries, (len(entries)+1)/2) {
		if err := s.postEntries(ctx, path, half); err != nil {
			return err
		}
	}
	return nil
}

func (s *saving) noteDeferred(r *reply, entries []Span) {
	slices.Sort(r.DeferredLines)
	number := 1
	for _, entry := range entries {
		if _, isDeferred := slices.BinarySearch(r.DeferredLines, number); isDeferred {
			s.deferred, s.cause = append(s.deferred, entry), r.DeferredFor
		}
		number += bytes.Count(s.Text(entry), []byte("\n"))
	}
}

func (p *Poster) count(r *reply) {
	for _, bad := range r.Lines {
		if !slices.Contains(r.DeferredLines, bad.Line) {
			p.note(bad.Reason)
		}
	}
	// A line that waits for memory may have known sensors too, which every try would count again.
	if p.Counts.Refused += int64(r.Malformed); r.Refused == 0 {
		p.Counts.Saved, p.Counts.Rejected = p.Counts.Saved+int64(r.Saved), p.Counts.Rejected+int64(r.Rejected)
	}
}

// checkTable fails if a reply shows that --table is a wrong setting. One that has taken readings and is missing may come back.
func (p *Poster) checkTable(r *reply) error {
	hasSaved := p.Counts.Saved+int64(r.Saved) > 0
	for _, bad := range r.Lines {
		switch why, ofTable := strings.CutPrefix(bad.Reason, fmt.Sprintf("table %q ", p.table)); {
		case !hasSaved && strings.HasPrefix(bad.Reason, fmt.Sprintf("no table is named %q", p.table)):
			return fmt.Errorf("the cluster has no table named %q", p.table)
		case ofTable && (strings.HasPrefix(why, "does not hold readings") || strings.HasSuffix(why, "takes no readings")):
			return fmt.Errorf("the table %q takes no readings; create one with (LIKE readings INCLUDING ALL)", p.table)
		case strings.HasSuffix(bad.Reason, fmt.Sprintf("table %q holds text", p.table)):
			return fmt.Errorf("the table %q takes no numbers; give --table one of numbers, whose companion gets the strings", p.table)
		// A stray string must not stop a table's numbers.
		case !hasSaved && strings.HasSuffix(bad.Reason, fmt.Sprintf("table %q has no companion for text", p.table)):
			return fmt.Errorf("the table %q takes no strings; give --table one that has a companion for text", p.table)
		}
	}
	return nil
}

// record adds to the cluster's refused lines the first of some refusals.
func (p *Poster) record(ctx context.Context, first []ingest.Refusal, count int) error {
	if len(first) == 0 {
		return nil
	}
	body, _ := json.Marshal(ingest.Refusals{Count: count, First: first})
	r, err := p.request(ctx, http.MethodPost, "/refused", body, false)
	if half := len(first) / 2; err == nil && r.status == http.StatusRequestEntityTooLarge && half > 0 {
		return cmp.Or(p.record(ctx, first[:half], half), p.record(ctx, first[half:], count-half))
	}
	return err
}
