package kafka

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

func TestARecordWaitsForOlderOnesOfItsTopic(t *testing.T) {
	t.Parallel()
	old, added, empty := &partition{partitionID: partitionID{"t", 0}}, &partition{partitionID: partitionID{"t", 1}}, &partition{partitionID: partitionID{"t", 2}}
	other := &partition{partitionID: partitionID{"other", 0}}
	var m merge
	m.follow([]*partition{old, added, empty, other})
	bring := func(p *partition, hasMore bool, size int, millis ...int64) {
		var records []*kgo.Record
		for _, each := range millis {
			records = append(records, &kgo.Record{Timestamp: time.UnixMilli(each), Value: make([]byte, size)})
		}
		m.add(p, records, hasMore)
	}
	expect := func(want string) {
		t.Helper()
		var millis []int64
		for _, a := range m.release(nil) {
			millis = append(millis, a.Timestamp.UnixMilli())
		}
		slices.Sort(millis)
		pause, resume, _ := m.pace()
		if got := fmt.Sprint(millis, byTopic(pause), byTopic(resume)); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
	bring(added, false, mergeBytes/4, 50, 60)
	bring(other, true, 0, 99)
	expect("[99] map[t:[1]] map[]")
	m.waited += mergePatience
	bring(old, true, 0, 10, 5, 20)
	expect("[5 10 20] map[] map[]")
	bring(old, false, 0, 30, 55)
	// Each of the large ones is too much for a post.
	expect("[30] map[] map[]")
	expect("[50] map[] map[]")
	expect("[55] map[] map[]")
	expect("[60] map[] map[t:[1]]")
	// Records that are read as they come wait for nothing.
	bring(added, false, 0, 70)
	expect("[70] map[] map[]")
	// Nor does any for ever, for a partition whose broker has gone.
	bring(old, true, 0, 71)
	bring(added, false, 0, 80)
	expect("[71] map[] map[]")
	m.waited += mergePatience
	expect("[80] map[] map[]")
}
