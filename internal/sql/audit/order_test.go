package audit

import "testing"

func TestEntriesKeepTheirOrderWhenTheTimeStepsBackALittle(t *testing.T) {
	var now int64
	log := Log{Now: func() int64 { return now }}
	for _, step := range [][2]int64{{5_000_000, 5_000_000}, {4_998_000, 5_000_001}, {5_000_001, 5_000_002}, {5_000_100, 5_000_100}, {1_000_000, 1_000_000}} {
		now = step[0]
		if got := log.now().UnixMicro(); got != step[1] {
			t.Errorf("at %d an entry is dated %d, want %d", now, got, step[1])
		}
	}
}
