package wal

import (
	"slices"
	"testing"

	"shoal/internal/system/durable/lossy"
)

func TestWhatIsReplayedAfterAFailedSyncSurvivesAPowerCut(t *testing.T) {
	disk := lossy.New()
	options := Options{FS: disk, Dir: "log", SegmentBytes: 1 << 20, Salt: 7}
	log, _, _ := open(t, options)
	appendSome(t, log, 3)
	disk.FailSync(func(string) bool { return true })
	if log.Append([]byte("only in the cache")) == nil {
		t.Fatal("the sync did not fail")
	}
	log, _, want := open(t, options)
	want = append(want, appendSome(t, log, 2)...)

	after, err := disk.PowerCut()
	must(t, err)
	options.FS = after
	if _, findings, got := open(t, options); findings.Damage != nil || !slices.Equal(got, want) {
		t.Errorf("the log has %q of %q, and the damage %v", got, want, findings.Damage)
	}
}
