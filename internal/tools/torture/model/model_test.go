package model

import "testing"

func TestOnlyStatesThatAReadMaySeeExplainItsAnswer(t *testing.T) {
	h := NewHistory()
	h.Propose(h.Newest().With([]Reading{{0, 1}, {1, 2}, {Devices, 4}}))
	h.Acknowledge()
	oldest := h.Oldest()
	h.Propose(h.Newest().With([]Reading{{0, 0}, {Devices, 0}, {Devices + 1, 8}}))
	query := &Query{To: 100, Columns: []Aggregate{Sum}}
	for sum, explained := range map[int64]bool{7: true, 10: true, 2: true, 15: true, 6: false, 14: false, 0: false} {
		if oldest.Onward().Explain(query, [][]int64{{sum}}) != explained {
			t.Errorf("the sum %d is explained: %v", sum, !explained)
		}
	}
	h.Acknowledge()
	if h.Oldest().Onward().Explain(query, [][]int64{{7}}) {
		t.Error("a stale answer is explained")
	}
}
