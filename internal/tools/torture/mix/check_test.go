package mix

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"
)

// Hand-made histories count in milliseconds.
const ms = time.Millisecond

type step func(*history)

func wr(stream int, value int64, sent, acked instant) step {
	return func(h *history) {
		w := write{value: value, sent: sent * ms, acked: never}
		if acked != never {
			w.acked = acked * ms
		}
		h.writes[stream] = append(h.writes[stream], w)
	}
}

type saw = map[int]int64

func add(r read) step {
	r.sent, r.replied, r.hi = r.sent*ms, r.replied*ms, r.lo+2
	return func(h *history) { h.reads = append(h.reads, &r) }
}
func rd(sent, replied instant, seen saw) step {
	return add(read{sent: sent, replied: replied, seen: seen})
}
func total(sent, replied instant, count, sum float64) step {
	return add(read{sent: sent, replied: replied, total: &[2]float64{count, sum}})
}
func probe(node, lo int, sent, replied instant, err string) step {
	return add(read{node: node, lo: lo, sent: sent, replied: replied, err: err})
}

// Device 0 has no majority from 1 s to 7 s, because nodes 1 and 2 are paused.
func lost(h *history) {
	h.faults = append(h.faults, &fault{kind: "majority", victims: []int{1, 2}, outage: &outage{device: 0, from: 1000 * ms, to: 7000 * ms}})
}

// table splits rows at commas and columns at spaces, and puts prefix before each row.
func table(prefix, text string) (rows [][]string) {
	for row := range strings.SplitSeq(text, ",") {
		rows = append(rows, strings.Fields(prefix+row))
	}
	return rows
}
func answer(join bool, rows string) step {
	return func(h *history) { h.fold("", &read{hi: 1}, table("p0 l0 ", rows), join) }
}
func raw(rows string) step { return func(h *history) { h.checkRaw(0, table("", rows)) } }

func TestHistories(t *testing.T) {
	const x, y, z, order = 0, 1, 2, devices
	const joined = "d000 s0 1 1 1 1 4, d000 s0 1 1 1 2 7, d000 s1 1 1 1 1 4, d000 s1 1 1 1 2 "
	for _, c := range []struct {
		name, want string
		steps      []step
	}{
		{"serial", "", []step{wr(x, 2, 0, 1), rd(2, 3, saw{x: 2, y: 0}), wr(y, 1, 4, 5), rd(6, 7, saw{x: 2, y: 1})}},
		{"concurrent writes land in any order", "", []step{wr(x, 1, 0, 9), wr(y, 1, 5, 9), rd(6, 7, saw{x: 0, y: 1})}},
		{"overlapping reads", "", []step{wr(x, 1, 0, 9), rd(1, 4, saw{x: 1}), rd(3, 5, saw{x: 0})}},
		{"unanswered write lands late", "", []step{wr(x, 1, 0, never), rd(5, 6, saw{x: 0}), rd(7, 8, saw{x: 1})}},
		{"equal times are concurrent", "", []step{wr(x, 1, 0, 5), rd(5, 6, saw{x: 0})}},
		{"query that was never sent", "", []step{func(h *history) { h.reads = []*read{{sent: never, err: "timeout"}} }}},
		{"stale read", "stale", []step{wr(x, 1, 0, 1), wr(x, 2, 2, 3), rd(4, 5, saw{x: 1})}},
		{"stale work order", "stale", []step{wr(order, 1, 0, 1), rd(4, 5, saw{order: 0})}},
		{"seen before sent", "future", []step{rd(0, 1, saw{x: 1}), wr(x, 1, 2, 3)}},
		{"never sent", "future", []step{wr(x, 1, 0, 1), rd(2, 3, saw{x: 2})}},
		{"half a request", "torn", []step{wr(x, 2, 0, 9), rd(2, 3, saw{x: 1})}},
		{"order across devices", "order", []step{wr(x, 1, 1, 2), wr(y, 1, 3, 4), rd(0, 9, saw{x: 0, y: 1})}},
		{"order across tables", "order", []step{wr(order, 1, 1, 2), wr(x, 1, 3, 4), rd(0, 9, saw{order: 0, x: 1})}},
		{"backwards", "backwards", []step{wr(x, 1, 0, never), rd(1, 2, saw{x: 1}), rd(3, 4, saw{x: 0})}},
		{"backwards through a third read", "backwards", []step{wr(x, 1, 0, 9), wr(y, 1, 0, 9),
			rd(1, 2, saw{x: 1}), rd(3, 4, saw{y: 0}), rd(0, 9, saw{x: 0, y: 1})}},
		{"long fork", "fork", []step{wr(x, 1, 0, 9), wr(y, 1, 0, 9), rd(1, 8, saw{x: 1, y: 0}), rd(1, 8, saw{x: 0, y: 1})}},
		{"fork of three", "fork", []step{wr(x, 1, 0, 9), wr(y, 1, 0, 9), wr(z, 1, 0, 9),
			rd(1, 8, saw{x: 1, y: 0}), rd(1, 8, saw{y: 1, z: 0}), rd(1, 8, saw{z: 1, x: 0})}},

		{"good rows", "", []step{answer(false, "d000 s0 3 3 6, d000 s1 3 3 6.0"), answer(true, joined+"7")}},
		{"gap", "prefix", []step{answer(false, "d000 s0 2 3 4, d000 s1 2 3 4")}},
		{"double count", "prefix", []step{answer(false, "d000 s0 6 3 12, d000 s1 6 3 12")}},
		{"gap hidden by a double count", "prefix", []step{answer(false, "d000 s0 3 3 5, d000 s1 3 3 6")}},
		{"null", "prefix", []step{answer(false, "d000 s0 3 NULL 6, d000 s1 3 3 6")}},
		{"sensors apart", "torn", []step{answer(false, "d000 s0 3 3 6, d000 s1 2 2 3")}},
		{"order rows apart", "torn", []step{answer(true, joined+"8")}},
		{"missing row", "partial", []step{answer(false, "d000 s0 3 3 6")}},
		{"repeated row", "rows", []step{answer(false, "d000 s0 3 3 6, d000 s0 3 3 6")}},
		{"foreign row", "rows", []step{answer(false, "d000 s0 3 3 6, d001 s1 3 3 6")}},

		{"totals in bounds", "", []step{wr(x, 2, 0, 1), wr(y, 1, 2, 9), total(3, 4, 4, 6), total(5, 6, 6, 8)}},
		{"total too low", "total", []step{wr(x, 2, 0, 1), wr(y, 1, 0, 1), total(3, 4, 4, 6)}},
		{"total too high", "total", []step{wr(x, 2, 0, 1), wr(y, 1, 5, 9), total(3, 4, 6, 8)}},
		{"good audit", "", []step{wr(x, 2, 0, 1), raw("s0 1, s0 2, s1 1, s1 2")}},
		{"audit finds a loss", "audit", []step{wr(x, 2, 0, 1), raw("s0 1, s0 2, s1 1")}},
		{"audit finds disorder", "audit", []step{wr(x, 2, 0, 1), raw("s0 2, s0 1, s1 1, s1 2")}},

		{"good outage", "", []step{lost, probe(3, 0, 2000, 4000, "58000"), probe(3, 0, 1400, 1410, ""), probe(3, 0, 6000, 7100, ""),
			probe(1, 0, 2000, 7000, "timeout"), probe(3, 5, 2000, 2010, ""), wr(x, 1, 990, 1010), wr(x, 2, 1020, 7100)}},
		{"answer with no majority", "answered", []step{lost, probe(3, 0, 1600, 1610, "")}},
		{"write with no majority", "answered", []step{lost, wr(x, 1, 1010, 1020)}},
		{"late refusal", "hang", []step{lost, probe(3, 0, 2000, 4200, "58000")}},
		{"waits out the outage", "hang", []step{lost, probe(3, 0, 3000, 7100, "")}},
		{"hangs up", "unclear", []step{lost, probe(3, 0, 2000, 2010, "other")}},
	} {
		var h history
		for _, s := range c.steps {
			s(&h)
		}
		h.check()
		var got []string
		for _, v := range h.Violations() {
			got = append(got, v.Kind)
		}
		if !slices.Equal(got, strings.Fields(c.want)) || (h.verdict(io.Discard, nil) == 0) != (c.want == "") {
			t.Errorf("%s: want %q, got %v", c.name, c.want, h.Violations())
		}
	}
}

func TestEmptyRunFails(t *testing.T) {
	if h := new(history); h.verdict(io.Discard, h.meaningful(nil)) != 1 {
		t.Error("a run with no operations passed")
	}
}
