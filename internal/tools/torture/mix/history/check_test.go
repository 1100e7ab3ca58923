package history_test

import (
	"io"
	"slices"
	"strings"
	"testing"

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/mixtest"
)

func wr(stream int, value int64, sent, acked history.Instant) mixtest.Step {
	return func(h *history.History) {
		w := history.Write{Value: value, Sent: sent * mixtest.Tick, Acked: history.Never}
		if acked != history.Never {
			w.Acked = acked * mixtest.Tick
		}
		h.Writes[stream] = append(h.Writes[stream], w)
	}
}

type saw = map[int]int64

func rd(sent, replied history.Instant, seen saw) mixtest.Step {
	return mixtest.Add(history.Read{Sent: sent, Replied: replied, Seen: seen})
}

func total(sent, replied history.Instant, count, sum float64) mixtest.Step {
	return mixtest.Add(history.Read{Sent: sent, Replied: replied, Total: &[2]float64{count, sum}})
}

func answer(join bool, rows string) mixtest.Step {
	return func(h *history.History) { h.Fold("", &history.Read{Hi: 1}, mixtest.Table("p0 l0 ", rows), join) }
}

func raw(rows string) mixtest.Step {
	return func(h *history.History) { h.CheckRaw(0, mixtest.Table("", rows)) }
}

func TestHistories(t *testing.T) {
	const x, y, z, order = 0, 1, 2, fleet.Devices
	const joined = "d000 s0 1 1 1 1 4, d000 s0 1 1 1 2 7, d000 s1 1 1 1 1 4, d000 s1 1 1 1 2 "
	for _, c := range []struct {
		name, want string
		steps      []mixtest.Step
	}{
		{"serial", "", []mixtest.Step{wr(x, 2, 0, 1), rd(2, 3, saw{x: 2, y: 0}), wr(y, 1, 4, 5), rd(6, 7, saw{x: 2, y: 1})}},
		{"concurrent writes land in any order", "", []mixtest.Step{wr(x, 1, 0, 9), wr(y, 1, 5, 9), rd(6, 7, saw{x: 0, y: 1})}},
		{"overlapping reads", "", []mixtest.Step{wr(x, 1, 0, 9), rd(1, 4, saw{x: 1}), rd(3, 5, saw{x: 0})}},
		{"unanswered write lands late", "", []mixtest.Step{wr(x, 1, 0, history.Never), rd(5, 6, saw{x: 0}), rd(7, 8, saw{x: 1})}},
		{"equal times are concurrent", "", []mixtest.Step{wr(x, 1, 0, 5), rd(5, 6, saw{x: 0})}},
		{"query that was never sent", "", []mixtest.Step{func(h *history.History) { h.Reads = []*history.Read{{Sent: history.Never, Err: "timeout"}} }}},
		{"stale read", "stale", []mixtest.Step{wr(x, 1, 0, 1), wr(x, 2, 2, 3), rd(4, 5, saw{x: 1})}},
		{"stale work order", "stale", []mixtest.Step{wr(order, 1, 0, 1), rd(4, 5, saw{order: 0})}},
		{"seen before sent", "future", []mixtest.Step{rd(0, 1, saw{x: 1}), wr(x, 1, 2, 3)}},
		{"never sent", "future", []mixtest.Step{wr(x, 1, 0, 1), rd(2, 3, saw{x: 2})}},
		{"half a request", "torn", []mixtest.Step{wr(x, 2, 0, 9), rd(2, 3, saw{x: 1})}},
		{"order across devices", "order", []mixtest.Step{wr(x, 1, 1, 2), wr(y, 1, 3, 4), rd(0, 9, saw{x: 0, y: 1})}},
		{"order across tables", "order", []mixtest.Step{wr(order, 1, 1, 2), wr(x, 1, 3, 4), rd(0, 9, saw{order: 0, x: 1})}},
		{"backwards", "backwards", []mixtest.Step{wr(x, 1, 0, history.Never), rd(1, 2, saw{x: 1}), rd(3, 4, saw{x: 0})}},
		{"backwards through a third read", "backwards", []mixtest.Step{wr(x, 1, 0, 9), wr(y, 1, 0, 9),
			rd(1, 2, saw{x: 1}), rd(3, 4, saw{y: 0}), rd(0, 9, saw{x: 0, y: 1})}},
		{"long fork", "fork", []mixtest.Step{wr(x, 1, 0, 9), wr(y, 1, 0, 9), rd(1, 8, saw{x: 1, y: 0}), rd(1, 8, saw{x: 0, y: 1})}},
		{"fork of three", "fork", []mixtest.Step{wr(x, 1, 0, 9), wr(y, 1, 0, 9), wr(z, 1, 0, 9),
			rd(1, 8, saw{x: 1, y: 0}), rd(1, 8, saw{y: 1, z: 0}), rd(1, 8, saw{z: 1, x: 0})}},

		{"good rows", "", []mixtest.Step{answer(false, "d000 s0 3 3 6, d000 s1 3 3 6.0"), answer(true, joined+"7")}},
		{"gap", "prefix", []mixtest.Step{answer(false, "d000 s0 2 3 4, d000 s1 2 3 4")}},
		{"double count", "prefix", []mixtest.Step{answer(false, "d000 s0 6 3 12, d000 s1 6 3 12")}},
		{"gap hidden by a double count", "prefix", []mixtest.Step{answer(false, "d000 s0 3 3 5, d000 s1 3 3 6")}},
		{"null", "prefix", []mixtest.Step{answer(false, "d000 s0 3 NULL 6, d000 s1 3 3 6")}},
		{"sensors apart", "torn", []mixtest.Step{answer(false, "d000 s0 3 3 6, d000 s1 2 2 3")}},
		{"order rows apart", "torn", []mixtest.Step{answer(true, joined+"8")}},
		{"missing row", "partial", []mixtest.Step{answer(false, "d000 s0 3 3 6")}},
		{"repeated row", "rows", []mixtest.Step{answer(false, "d000 s0 3 3 6, d000 s0 3 3 6")}},
		{"foreign row", "rows", []mixtest.Step{answer(false, "d000 s0 3 3 6, d001 s1 3 3 6")}},

		{"totals in bounds", "", []mixtest.Step{wr(x, 2, 0, 1), wr(y, 1, 2, 9), total(3, 4, 4, 6), total(5, 6, 6, 8)}},
		{"total too low", "total", []mixtest.Step{wr(x, 2, 0, 1), wr(y, 1, 0, 1), total(3, 4, 4, 6)}},
		{"total too high", "total", []mixtest.Step{wr(x, 2, 0, 1), wr(y, 1, 5, 9), total(3, 4, 6, 8)}},
		{"good audit", "", []mixtest.Step{wr(x, 2, 0, 1), raw("s0 1, s0 2, s1 1, s1 2")}},
		{"audit finds a loss", "audit", []mixtest.Step{wr(x, 2, 0, 1), raw("s0 1, s0 2, s1 1")}},
		{"audit finds disorder", "audit", []mixtest.Step{wr(x, 2, 0, 1), raw("s0 2, s0 1, s1 1, s1 2")}},

		{"good outage", "", []mixtest.Step{mixtest.Lost, mixtest.Probe(3, 0, 2000, 4000, "58000"), mixtest.Probe(3, 0, 1400, 1410, ""), mixtest.Probe(3, 0, 6000, 7100, ""),
			mixtest.Probe(1, 0, 2000, 7000, "timeout"), mixtest.Probe(3, 5, 2000, 2010, ""), wr(x, 1, 990, 1010), wr(x, 2, 1020, 7100)}},
		{"answer with no majority", "answered", []mixtest.Step{mixtest.Lost, mixtest.Probe(3, 0, 1600, 1610, "")}},
		{"write with no majority", "answered", []mixtest.Step{mixtest.Lost, wr(x, 1, 1010, 1020)}},
		{"late refusal", "hang", []mixtest.Step{mixtest.Lost, mixtest.Probe(3, 0, 2000, 4200, "58000")}},
		{"waits out the outage", "hang", []mixtest.Step{mixtest.Lost, mixtest.Probe(3, 0, 3000, 7100, "")}},
		{"hangs up", "unclear", []mixtest.Step{mixtest.Lost, mixtest.Probe(3, 0, 2000, 2010, "other")}},
	} {
		var h history.History
		for _, s := range c.steps {
			s(&h)
		}
		h.Check()
		var got []string
		for _, v := range h.Violations() {
			got = append(got, v.Kind)
		}
		if !slices.Equal(got, strings.Fields(c.want)) || (h.Verdict(io.Discard, nil) == 0) != (c.want == "") {
			t.Errorf("%s: want %q, got %v", c.name, c.want, h.Violations())
		}
	}
}

func TestEmptyRunFails(t *testing.T) {
	if h := new(history.History); h.Verdict(io.Discard, h.Meaningful(nil)) != 1 {
		t.Error("a run with no operations passed")
	}
}
