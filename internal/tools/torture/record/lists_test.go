package record

import (
	"errors"
	"strings"
	"testing"
	"time"
)

func write(id int64, sent, replied time.Duration, outcome Outcome, lists ...string) Operation {
	return Operation{ID: id, Sent: sent, Replied: replied, Outcome: outcome, Appends: lists}
}

func read(sent, replied time.Duration, saw ...Sight) Operation {
	return Operation{Sent: sent, Replied: replied, Outcome: Done, Saw: saw}
}

type lists = map[string][]int64

func TestCheck(t *testing.T) {
	noA, noB, a1, b1, b2 := Sight{"a", 0, 0}, Sight{"b", 0, 0}, Sight{"a", 1, 1}, Sight{"b", 1, 1}, Sight{"b", 1, 2}
	for _, c := range []struct {
		name, want string
		final      lists
		operations []Operation
	}{
		{"reads on either side of a write", "", lists{"a": {1}, "b": {1}},
			[]Operation{write(1, 0, 9, Done, "a", "b"), read(1, 2, noA, noB), read(3, 4, a1, b1)}},
		{"unknown writes land late or never", "", lists{"a": {3, 1}},
			[]Operation{write(1, 0, 1, Unknown, "a"), write(2, 2, 3, Unknown, "a"), read(4, 5, noA), write(3, 6, 7, Done, "a")}},
		{"a lost write", "acknowledged and lost", lists{}, []Operation{write(1, 0, 1, Done, "a")}},
		{"a doubled write", "applied twice", lists{"a": {1, 1}}, []Operation{write(1, 0, 1, Unknown, "a")}},
		{"half a transaction", "applied only to", lists{"a": {1}}, []Operation{write(1, 0, 1, Unknown, "a", "b")}},
		{"a refused write that lands", "in spite of its refusal", lists{"a": {1}}, []Operation{write(1, 0, 1, Refused, "a")}},
		{"an invented write", "nobody wrote", lists{"b": {1}}, []Operation{write(1, 0, 1, Unknown, "a")}},
		{"a write that is seen and then gone", "no prefix", lists{}, []Operation{write(1, 0, 1, Unknown, "a"), read(2, 3, a1)}},
		{"a gap", "no prefix", lists{"b": {1, 2}}, []Operation{write(1, 0, 1, Done, "b"), write(2, 2, 3, Done, "b"), read(0, 4, b2)}},
		{"a stale read", "stale", lists{"a": {1}}, []Operation{write(1, 0, 1, Done, "a"), read(2, 3, noA)}},
		{"a read of the future", "stale", lists{"a": {1}}, []Operation{read(0, 1, a1), write(1, 2, 3, Done, "a")}},
		{"a read that goes back", "stale", lists{"a": {1}}, []Operation{write(1, 0, 9, Done, "a"), read(1, 2, a1), read(3, 4, noA)}},
		{"writes out of order", "stale", lists{"a": {2, 1}}, []Operation{write(1, 0, 1, Done, "a"), write(2, 2, 3, Done, "a")}},
		{"a later write without an earlier one", "stale", lists{"a": {1}, "b": {2}},
			[]Operation{write(1, 1, 2, Done, "a"), write(2, 3, 4, Done, "b"), read(0, 9, noA, b2)}},
		{"a read of half a transaction", "cycle", lists{"a": {1}, "b": {1}}, []Operation{write(1, 0, 9, Done, "a", "b"), read(1, 2, a1, noB)}},
		{"two reads that disagree on the order", "cycle", lists{"a": {1}, "b": {2}},
			[]Operation{write(1, 0, 9, Done, "a"), write(2, 0, 9, Done, "b"), read(0, 9, a1, noB), read(0, 9, noA, b2)}},
	} {
		record := Lists{Operations: c.operations, Final: c.final}
		err := errors.Join(record.Check()...)
		if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v; want %q", c.name, err, c.want)
		}
	}
}
