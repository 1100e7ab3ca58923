package record

import (
	"fmt"
	"slices"
	"time"
)

// Outcome is what a client was told.
type Outcome int

// The outcomes.
const (
	// Unknown writes may take effect once, at any time after they were sent.
	Unknown Outcome = iota
	// Done operations took effect.
	Done
	// Refused writes were promised never to take effect.
	Refused
)

func (o Outcome) String() string { return [...]string{"unknown", "done", "refused"}[o] }

// MarshalText spells the outcome in a saved history.
func (o Outcome) MarshalText() ([]byte, error) { return []byte(o.String()), nil }

// Operation is one read or write. Times count from any fixed moment.
type Operation struct {
	// ID is unique and positive for a write, and 0 for a read.
	ID      int64         `json:"id,omitempty"`
	Sent    time.Duration `json:"sent"`
	Replied time.Duration `json:"replied"`
	Outcome Outcome       `json:"outcome"`
	// Appends names the lists that a write appends to.
	Appends []string `json:"appends,omitempty"`
	Saw     []Sight  `json:"saw,omitempty"`
	// Note is for whoever reads a complaint.
	Note string `json:"note,omitempty"`
}

// Sight is what a read saw of one list.
type Sight struct {
	List   string `json:"list"`
	Length int    `json:"length"`
	Sum    int64  `json:"sum"`
}

func (o *Operation) String() string {
	what := "read"
	if o.ID != 0 {
		what = fmt.Sprintf("write %d to %v", o.ID, o.Appends)
	}
	return fmt.Sprintf("%s (%s, %.6fs to %.6fs; %s)", what, o.Outcome, o.Sent.Seconds(), o.Replied.Seconds(), o.Note)
}

// Lists is a history of lists that started empty. A write appends its id to some of them, all at once. A read returns, for
// some of them, the length and the sum of the ids. A last look at the whole lists gives the order of the writes.
type Lists struct {
	Operations []Operation `json:"operations"`
	// Final is one snapshot of all lists, taken after every reply.
	Final map[string][]int64 `json:"final"`
}

// Check returns what is wrong with the record.
func (r *Lists) Check() []error {
	writes := map[int64]int{}
	for i, operation := range r.Operations {
		if operation.ID != 0 {
			writes[operation.ID] = i
		}
	}
	if problems := slices.Concat(r.checkWrites(writes), r.checkSights()); len(problems) > 0 {
		return problems
	}
	return r.checkOrder(writes)
}

// checkOrder places each read between the last write that it saw and the first that it did not.
func (r *Lists) checkOrder(writes map[int64]int) (problems []error) {
	events := make([]*Event, len(r.Operations))
	for i := range r.Operations {
		o := &r.Operations[i]
		events[i] = &Event{Name: o, IsRead: o.ID == 0, Sent: o.Sent, Replied: o.latest()}
	}
	lists := map[string][]*Event{}
	for list, ids := range r.Final {
		for _, id := range ids {
			lists[list] = append(lists[list], events[writes[id]])
		}
		InOrder(lists[list])
	}
	for i := range r.Operations {
		for _, sight := range r.Operations[i].Saw {
			events[i].Saw(lists[sight.List], sight.Length)
		}
	}
	for _, v := range CheckOrder(events) {
		title := "stale"
		if v.Kind == Fork {
			title = "no consistent snapshot"
		}
		problems = append(problems, fmt.Errorf("%s: %s", title, v.Detail))
	}
	return problems
}

// checkWrites finds writes that were lost, doubled, invented, or applied in part or in spite of a refusal.
func (r *Lists) checkWrites(writes map[int64]int) []error {
	var problems []error
	applied := map[int64][]string{}
	for list, ids := range r.Final {
		for _, id := range ids {
			index, known := writes[id]
			switch {
			case !known || !slices.Contains(r.Operations[index].Appends, list):
				problems = append(problems, fmt.Errorf("%s holds %d, which nobody wrote there", list, id))
			case slices.Contains(applied[id], list):
				problems = append(problems, fmt.Errorf("applied twice to %s: %v", list, &r.Operations[index]))
			default:
				applied[id] = append(applied[id], list)
			}
		}
	}
	for i := range r.Operations {
		switch write, lists := &r.Operations[i], applied[r.Operations[i].ID]; {
		case write.Outcome == Refused && len(lists) > 0:
			problems = append(problems, fmt.Errorf("applied to %v in spite of its refusal: %v", lists, write))
		case len(lists) > 0 && len(lists) < len(write.Appends):
			problems = append(problems, fmt.Errorf("applied only to %v: %v", lists, write))
		case write.Outcome == Done && len(lists) < len(write.Appends):
			problems = append(problems, fmt.Errorf("acknowledged and lost: %v", write))
		}
	}
	return problems
}

// checkSights finds reads that saw something other than a prefix of a list.
func (r *Lists) checkSights() []error {
	sums := map[string][]int64{}
	for list, ids := range r.Final {
		sums[list] = make([]int64, len(ids)+1)
		for i, id := range ids {
			sums[list][i+1] = sums[list][i] + id
		}
	}
	var problems []error
	for i := range r.Operations {
		for _, sight := range r.Operations[i].Saw {
			prefixes := sums[sight.List]
			if sight.Length == 0 && sight.Sum == 0 || sight.Length > 0 && sight.Length < len(prefixes) && prefixes[sight.Length] == sight.Sum {
				continue
			}
			problems = append(problems, fmt.Errorf("%d entries of %s that sum to %d are no prefix of the %d that it has in the end: %v",
				sight.Length, sight.List, sight.Sum, len(r.Final[sight.List]), &r.Operations[i]))
		}
	}
	return problems
}

func (o *Operation) latest() time.Duration {
	if o.Outcome == Done {
		return o.Replied
	}
	return Never
}
