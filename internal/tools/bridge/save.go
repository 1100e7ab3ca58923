package bridge

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sort"
	"strings"
	"time"

	"shoal/internal/server/ingest"
	"shoal/internal/server/lineproto"
)

// HasRoom reports whether further messages can be saved beside those that wait.
func (p *Poster) HasRoom() bool { return len(p.Waiting.Lines) < BatchBytes }

// Abandon tries the lines that wait no more. At a stop, they must not hold up Sparkplug's further lines.
func (p *Poster) Abandon() {
	p.Abandoned, p.Waiting, p.abandonedFor = append(p.Abandoned, p.Waiting.Lines...), Batch{}, p.WaitsFor
}

// Forget drops the lines that wait, since their messages will be read again.
func (p *Poster) Forget() { p.Waiting, p.WaitsFor = Batch{}, "" }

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
	deferred []Leftover
	cause    string
	notes    Batch
	// unread has the entries that keep messages, and those that the cluster has turned down for good.
	unread []Leftover
	// isPartial says that some lines wait for a plant's right or for memory, and lacksTable that some wait for their table.
	isPartial, lacksTable bool
	// wrongTable is set if --table cannot be right.
	wrongTable error
}

func (p *Poster) newSaving(b *Batch) *saving { return &saving{Poster: p, Batch: b} }

// Save posts a batch behind the lines that wait, and returns the ids of the messages of which nothing is left.
// After an error, all of the lines wait.
func (p *Poster) Save(ctx context.Context, b *Batch) (saved []uint16, err error) {
	if waiting := min(len(p.Waiting.Lines), BatchBytes); waiting > 0 {
		// The more there is to read again, the longer the node is spared.
		Pause(ctx, RetryPause*time.Duration(waiting)/BatchBytes)
	}
	if len(p.Waiting.Lines) == 0 {
		p.heldSince = 0
	}
	notes := Batch{Refused: b.Refused, Counts: b.Counts}
	if len(notes.Refused) > 0 {
		p.note(notes.Refused[0].Reason)
	}
	defer func() { p.sending = nil }()
	for all := p.Waiting.followedBy(b); ; all = all.withoutWithdrawn() {
		s := p.newSaving(all)
		s.notes, p.sending = notes, all.Deliveries
		p.Waiting = Batch{Lines: all.Lines, Deliveries: all.Deliveries}
		if saved, err = s.save(ctx); !errors.Is(err, errWithdrawn) {
			return saved, err
		}
	}
}

func (s *saving) save(ctx context.Context) (saved []uint16, _ error) {
	p := s.Poster
	if err := s.postAll(ctx); err != nil {
		return nil, err
	}
	if s.cause != "" && p.WaitsFor == "" {
		s.notes.Record("not saved yet", bytes.TrimSpace(s.Text(s.deferred[0].Span)), errors.New(s.cause))
	}
	if err := cmp.Or(p.record(ctx, s.notes.Refused, int(s.notes.Counts.Refused)), s.wrongTable); err != nil {
		return nil, err
	} else if err := s.keepUnread(ctx); err != nil {
		return nil, err
	}
	if s.cause != "" && p.WaitsFor == "" {
		p.log.Warn("some messages cannot be saved yet", "cause", s.cause)
	}
	p.Counts.add(s.notes.Counts)
	slices.SortFunc(s.deferred, func(a, b Leftover) int { return compareSpans(a.Span, b.Span) })
	saved, p.Waiting = s.Without(s.deferred)
	p.WaitsFor = cmp.Or(s.cause, p.abandonedFor)
	if p.isStuck(s.isPartial && !s.lacksTable) {
		kept, err := p.keepStuck(ctx, s.cause)
		return append(saved, kept...), err
	}
	return saved, nil
}

// postAll sends doubtful lines apart, to be kept as rejected. It leaves those of unreadable messages to keepUnread.
func (s *saving) postAll(ctx context.Context) error {
	var doubled, repeats []Span
	for _, d := range s.Deliveries {
		if d.Doubtful != 0 {
			doubled = append(doubled, slices.DeleteFunc(s.EntriesOf(d.Span), func(entry Span) bool { return d.Doubtful != AnyTime && d.Doubtful != s.TimeOf(entry) })...)
		}
	}
	if len(doubled) == 0 && !mayHaveDoubts(s.Lines) {
		return s.post(ctx, writePath, s.Lines, nil)
	}
	var byReason [unreadable][]Span
	for _, entry := range s.Entries() {
		_, isRepeat := slices.BinarySearchFunc(doubled, entry, compareSpans)
		switch reason := reasonOf(s.Text(entry)); {
		case reason == unreadable:
			s.unread = append(s.unread, Leftover{Span: entry})
		case isRepeat:
			repeats = append(repeats, entry)
		default:
			byReason[reason] = append(byReason[reason], entry)
		}
	}
	for reason, entries := range byReason {
		if err := s.postEntries(ctx, doubtReason(reason).path(), entries); err != nil {
			return err
		}
	}
	return s.postEntries(ctx, repeatPath, repeats)
}

// keepUnread has the cluster keep what cannot be saved as readings, unless that is better left with the broker.
func (s *saving) keepUnread(ctx context.Context) error {
	var due []Leftover
	var whole Batch
	for _, each := range s.unread {
		if !s.IsProven() && s.isKept(each.Span) {
			s.deferred, s.cause = append(s.deferred, each), cmp.Or(s.cause, unproven)
		} else {
			due, whole.Lines = append(due, each), append(whole.Lines, s.textOf(each)...)
		}
	}
	keeping := s.newSaving(&whole)
	// A node stores long texts slowly, and each post has a deadline.
	for entries := whole.Entries(); len(entries) > 0; {
		count := max(sort.Search(len(entries), func(i int) bool { return entries[i].To-entries[0].From > BatchBytes }), 1)
		if err := keeping.postEntries(ctx, unreadable.path(), entries[:count]); err != nil {
			return err
		}
		entries = entries[count:]
	}
	if len(keeping.deferred)+len(keeping.unread) > 0 {
		s.deferred, s.cause = append(s.deferred, due...), cmp.Or(s.cause, "what cannot be read cannot be kept either: "+cmp.Or(keeping.cause, keeping.notes.lastRefusal))
	}
	return nil
}

// turnDown takes an entry that the cluster will never save.
func (s *saving) turnDown(entry Span, cause string) {
	// Each has a time of its own, which tells its rows from the others'.
	at := time.Now().Truncate(time.Microsecond).Add(time.Duration(len(s.unread)) * time.Microsecond)
	line := Message{Topic: "(line)", Payload: bytes.TrimSpace(s.Text(entry)), Arrived: at.UnixNano()}
	s.unread, s.notes.lastRefusal = append(s.unread, Leftover{entry, appendUnreadable(nil, &line, cause)}), cause
}

func (s *saving) postpone(cause string, entries ...Span) {
	for _, entry := range entries {
		s.deferred, s.cause = append(s.deferred, Leftover{Span: entry}), cause
	}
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
	if s.brokerKeeps {
		s.wrongTable = cmp.Or(s.wrongTable, s.checkTable(r))
	}
	switch {
	case r.status == http.StatusRequestEntityTooLarge && len(entries) == 1:
		s.notes.Refuse("a line is too large to post", text, errors.New(r.Message))
		s.turnDown(entries[0], "the line is too large to post: "+r.Message)
	case r.status == http.StatusRequestEntityTooLarge:
		return s.postHalves(ctx, path, entries)
	case r.hidesDeferred():
		s.postpone(r.Message, entries...)
	default:
		if s.noteLeft(r, entries); path != unreadable.path() {
			s.count(r)
		}
	}
	return nil
}

// postHalves sends the older entries first, since a node sorts only within a post. A newer one must not pass one of its device that is deferred.
func (s *saving) postHalves(ctx context.Context, path string, entries []Span) error {
	slices.SortStableFunc(entries, func(a, b Span) int { return cmp.Compare(s.TimeOf(a), s.TimeOf(b)) })
	older, before := entries[:(len(entries)+1)/2], len(s.deferred)
	if err := s.postEntries(ctx, path, older); err != nil {
		return err
	}
	isWaiting := map[[3]string]bool{}
	for _, left := range s.deferred[before:] {
		isWaiting[s.deviceOf(left.Span)] = true
	}
	var newer []Span
	for _, entry := range entries[len(older):] {
		if len(isWaiting) > 0 && isWaiting[s.deviceOf(entry)] {
			s.postpone(s.cause, entry)
		} else {
			newer = append(newer, entry)
		}
	}
	return s.postEntries(ctx, path, newer)
}

func (s *saving) deviceOf(entry Span) [3]string {
	return lineproto.DeviceOf(bytes.TrimLeft(s.Text(entry), " "))
}

// noteLeft takes the entries that a reply lists as deferred or malformed.
func (s *saving) noteLeft(r *reply, entries []Span) {
	s.isPartial, s.lacksTable = s.isPartial || r.Refused > 0 || r.status == http.StatusForbidden, s.lacksTable || r.lacksTable()
	slices.Sort(r.DeferredLines)
	number := 1
	for _, entry := range entries {
		if _, isDeferred := slices.BinarySearch(r.DeferredLines, number); isDeferred {
			s.postpone(r.DeferredFor, entry)
		} else if _, isMalformed := slices.BinarySearch(r.MalformedLines, number); isMalformed {
			s.turnDown(entry, r.reasonFor(number))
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
	if r.Saved+r.Rejected > 0 {
		p.Prove()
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
