package sealed

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/segment"
	"shoal/internal/values/keys"
)

// history is a table whose segments hold bytes evenly over some windows.
type history struct {
	state           *State
	contents        map[segment.ID][]stretchOfBytes
	sealed, written int64
}

type stretchOfBytes struct {
	scan.Window
	bytes float64
}

func (h *history) write(contents []stretchOfBytes, within scan.Window, final scan.Window) (added []Entry) {
	e, bytes := Entry{Span: keys.Span{Start: keys.Min, End: keys.Max}, Window: noTimes}, 0.0
	e.ID = segment.NewID()
	for _, c := range contents {
		if part := (scan.Window{From: max(c.From, within.From), To: min(c.To, within.To)}); part.From <= part.To {
			share := c.bytes * float64(part.To-part.From+1) / float64(c.To-c.From+1)
			h.contents[e.ID], bytes = append(h.contents[e.ID], stretchOfBytes{part, share}), bytes+share
			e.Window = scan.Window{From: min(e.Window.From, part.From), To: max(e.Window.To, part.To)}
		}
	}
	if bytes == 0 {
		return nil
	}
	e.Bytes, e.Final = int64(bytes)+1, final.From <= e.Window.From && e.Window.To <= final.To
	h.written += e.Bytes
	return []Entry{e}
}

func (h *history) live() []Entry {
	return h.state.Live(0, keys.Span{Start: keys.Min, End: keys.Max}, nil)
}

func (h *history) seal(t *testing.T, policy Policy, contents ...stretchOfBytes) {
	added := h.write(contents, everyTime, noTimes)
	h.state, h.sealed = h.state.Change(added, 1, func(*Entry) bool { return false }), h.sealed+added[0].Bytes
	for steps := 0; ; steps++ {
		m := policy.Next(h.live())
		if len(m.Inputs) == 0 {
			return
		} else if steps > 5000 {
			t.Fatalf("merges go on with %+v", m)
		}
		contents, added = nil, nil
		for _, e := range m.Inputs {
			contents = append(contents, h.contents[e.ID]...)
			delete(h.contents, e.ID)
		}
		for _, piece := range m.Pieces {
			piece.From = max(piece.From, policy.Before)
			added = append(added, h.write(contents, piece, m.Final)...)
		}
		h.state = h.state.Change(added, 1, func(e *Entry) bool { return slices.Contains(m.Inputs, *e) })
		h.state.Entries = h.live()
	}
}

func TestMergesKeepSegmentsFewAndWriteLittle(t *testing.T) {
	const quarter = day / 96
	for name, test := range map[string]struct {
		bytes          float64
		days, kept     int64
		late, backfill bool
		most           int
		rewrites       float64
	}{
		"a line":            {bytes: 2.7e6, days: 40, most: 40 + 20, rewrites: 3.2},
		"a few sensors":     {bytes: 3e3, days: 100, most: 40, rewrites: 12},
		"late gateways":     {bytes: 2.7e6, days: 40, late: true, most: 40 * 6, rewrites: 4.5},
		"a short retention": {bytes: 2.7e6, days: 10, kept: 2, most: 32 + 16, rewrites: 3.2},
		"months backfilled": {bytes: 2.7e6, days: 3, backfill: true, most: 220, rewrites: 8},
	} {
		random, h := rand.New(rand.NewPCG(1, 2)), history{contents: map[segment.ID][]stretchOfBytes{}}
		policy, most := Policy{Before: math.MinInt64, Step: test.kept * day / 16, HasDeleted: func(*Entry) bool { return false }}, 0
		for now := quarter / 3; now < test.days*day; now += quarter {
			contents := []stretchOfBytes{{scan.Window{From: now - 5e6, To: now + quarter}, test.bytes}}
			if from := now - random.Int64N(10*day); test.late && random.IntN(10) == 0 {
				contents = append(contents, stretchOfBytes{scan.Window{From: from, To: from + day/24}, test.bytes / 10})
			}
			if test.backfill && now < day/8 {
				contents = append(contents, stretchOfBytes{scan.Window{From: -200 * day, To: 0}, 30e6})
			}
			if test.kept > 0 {
				policy.Before = floorDiv(now-test.kept*day, policy.Step) * policy.Step
			}
			h.seal(t, policy, contents...)
			if most = len(h.live()); h.live()[0].Window.From < policy.Before-2*policy.Step && test.kept > 0 {
				t.Fatalf("%s: a segment has long expired readings", name)
			}
		}
		if rewrites := float64(h.written) / float64(h.sealed); most > test.most || rewrites > test.rewrites {
			t.Errorf("%s: %d segments are left, and each byte was written %.1f times", name, most, rewrites)
		}
	}
}

func TestWithNoRoomOnlyStepsThatFreeReadingsAreTaken(t *testing.T) {
	migrated := Entry{Window: scan.Window{From: 0, To: 30 * day}}
	migrated.Bytes = 500 << 20
	later := migrated
	later.Window = scan.Window{From: 40 * day, To: 50 * day}
	for fits, want := range map[bool]Entry{true: migrated, false: later} {
		policy := Policy{Before: math.MinInt64, HasDeleted: func(e *Entry) bool { return *e == later }, Fits: func(int64) bool { return fits }}
		if m := policy.Next([]Entry{migrated, later}); !slices.Equal(m.Inputs, []Entry{want}) {
			t.Errorf("there is room: %t, and the step is %+v", fits, m)
		}
	}
}
