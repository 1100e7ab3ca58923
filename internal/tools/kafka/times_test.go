package kafka

import (
	"fmt"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

// sendEqual sends equal records with no time, each to a partition and some milliseconds after sent.
func (r *rig) sendEqual(value string, places ...[2]int32) {
	producer := r.producer(kgo.RecordPartitioner(kgo.ManualPartitioner()))
	for _, place := range places {
		each := record("p/l/d", value)
		each.Partition, each.Timestamp = place[0], sent.Add(time.Duration(place[1])*time.Millisecond)
		r.must(producer.ProduceSync(r.t.Context(), each).FirstErr())
	}
}

func TestEqualRecordsThatGetOneTimeAreEachAccountedForOnce(t *testing.T) {
	t.Parallel()
	for format, value := range map[string]string{"json": `{"part": 1}`, "line": "readings part=1"} {
		for _, late := range []string{"reject", "store"} {
			t.Run(format+", "+late, func(t *testing.T) {
				t.Parallel()
				r := newRig(t, 1, 2)
				_, err := r.conn.Exec(t.Context(), fmt.Sprintf("ALTER TABLE readings SET (late_readings = '%s')", late))
				r.must(err)
				r.config.Format = format
				losesCommits := r.commitLoss()
				stop := r.start()
				// The third meets the first.
				r.sendEqual(value, [2]int32{0, 0}, [2]int32{0, 1}, [2]int32{0, 0})
				r.awaitCommitted(3)
				const shared = "SELECT ((date_part('epoch', ts - '2024-03-13 10:00Z') * 1e6)::int8 || ' ' || sensor || ' ' || reason || ' ' || value) FROM rejected_text_readings ORDER BY ts, value"
				r.expect(shared, "0 kafka_record conflict telemetry/0/2")

				// Each meets one of the other partition, and is read by two members.
				losesCommits.Store(true)
				r.sendEqual(value, [2]int32{1, 0}, [2]int32{1, 1})
				r.await(func() bool { return r.rows("SELECT count(*)::text FROM rejected_text_readings") == "3" })
				if _, err := stop(); err != nil || r.committed() != 3 {
					t.Fatal(err, r.committed())
				}
				losesCommits.Store(false)
				r.start()
				r.sendEqual(value, [2]int32{0, 1})
				r.awaitCommitted(6)
				r.expect(everything, "p/l/d part 0 1", "p/l/d part 1000 1")
				r.expect("SELECT value FROM text_readings ORDER BY ts", "telemetry/0/0", "telemetry/0/1")
				r.expect(shared, "0 kafka_record conflict telemetry/0/2", "0 kafka_record conflict telemetry/1/0",
					"1000 kafka_record conflict telemetry/0/3", "1000 kafka_record conflict telemetry/1/1")
			})
		}
	}
}

func TestOnlyReadingsWithNoTimeGetAReceipt(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	r.send(record("p/l/own", `{"ts": 1710324000, "a": 1}`), record("p/l/own", `{"ts": 1710324000, "a": 1}`),
		record("p/l/named", `{"sensor": "a", "value": 1}`), record("p/l/senml", `[{"n": "a", "t": -1, "v": 1}]`))
	r.start()
	r.awaitCommitted(4)
	r.expect(everything, "p/l/named a 2 1", "p/l/own a 0 1", "p/l/senml a -999997 1")
	r.expect("SELECT concat_ws(' ', device, sensor, value) FROM text_readings ORDER BY 1", "named a.kafka_record telemetry/0/2", "senml a.kafka_record telemetry/0/3")
	r.expect("SELECT count(*)::text FROM rejected_text_readings", "0")
}

func TestARecordWithNoTimestampGivesNoReadingATime(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	for _, value := range []string{`{"a": 1}`, `{"ts": 1710324000, "b": 2}`, `[{"n": "c", "t": -1, "v": 3}]`} {
		each := record("p/l/d", value)
		each.Timestamp = time.UnixMilli(-1)
		r.send(each)
	}
	r.start()
	r.awaitCommitted(3)
	r.expect(everything, "p/l/d b 0 2")
	r.expect("SELECT substring(reason FROM 'not known.*') FROM shoal.refused_lines ORDER BY 1", "not known (partition 0, offset 0)", "not known (partition 0, offset 2)")
}
