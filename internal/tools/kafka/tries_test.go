package kafka

import (
	"fmt"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
)

func timed(device string, second int) *kgo.Record {
	return record(device, fmt.Sprintf(`{"ts": %d, "a": %d}`, sent.Unix()+int64(second), second))
}

func TestAMemberThatResumesAnUncommittedPartitionBringsNoReadingBack(t *testing.T) {
	for _, removal := range []string{"DELETE FROM readings", "TRUNCATE readings"} {
		t.Run(removal, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 1, 1)
			r.rows("SELECT shoal.limit_to_plants('kafka', '{p}')::text")
			r.send(timed("q/l/d", 9), timed("p/l/d", 1))
			stop := r.start()
			r.cluster.Await(0, "1", "SELECT count(*) FROM readings")
			_, _ = stop() // It says that a line is left.
			r.rows(removal)

			// The second member is stopped too before it can commit.
			r.send(timed("p/l/e", 2))
			stop = r.start()
			r.cluster.Await(0, "1", "SELECT count(*) FROM readings WHERE device = 'e'")
			_, _ = stop()
			r.rows("SELECT shoal.limit_to_plants('kafka', NULL)::text")
			r.start()
			r.awaitCommitted(3)
			r.expect(everything, "p/l/e a 2000000 2", "q/l/d a 9000000 9")
		})
	}
}

func TestRecordsThatFollowACleanStopOrARewindFillDeletedTimes(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	for _, again := range []func(){func() { r.send(timed("p/l/d", 1)) }, func() { r.send(timed("p/l/d", 1)) }, func() { r.commit(1) }} {
		r.rows("TRUNCATE readings")
		again()
		stop := r.start()
		r.cluster.Await(0, "1", "SELECT count(*) FROM readings")
		_, err := stop()
		r.must(err)
	}
}
