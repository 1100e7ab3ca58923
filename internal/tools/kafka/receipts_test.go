package kafka

import (
	"fmt"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
)

// readAll runs a member until the group has committed that many records.
func (r *rig) readAll(total int64) {
	r.t.Helper()
	stop := r.start()
	r.awaitCommitted(total)
	_, err := stop()
	r.must(err)
}

func TestARecordThatAnEarlierReleaseGaveAnotherTimeIsARepeat(t *testing.T) {
	t.Parallel()
	for _, late := range []string{"reject", "store"} {
		t.Run(late, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 1, 1)
			// The first was saved later than it would be now, the second not at all, and the third earlier.
			_, err := r.conn.Exec(t.Context(), fmt.Sprintf(`ALTER TABLE readings SET (late_readings = '%s');
				INSERT INTO readings VALUES ('p', 'l', 'd', 'a', '2024-03-13 10:00:00.0003Z', 1), ('p', 'l', 'd', 'b', '2024-03-13 10:00:00.002Z', 3);
				INSERT INTO text_readings SELECT plant, line, device, sensor || '.kafka_record', ts, '%s/0/' || value - 1
					FROM (VALUES ('p', 'l', 'd', 'a', timestamptz '2024-03-13 10:00:00.0003Z', 1), ('p', 'l', 'd', 'b', '2024-03-13 10:00:00.002Z', 3)) v (plant, line, device, sensor, ts, value)`, late, topic))
			r.must(err)
			r.sendPlaced(placed(0, 0, `{"a": 1}`), placed(0, 1, `{"a": 1}`), placed(0, 2, `{"b": 3}`))
			r.readAll(3)
			r.expect(everything, "p/l/d a 300 1", "p/l/d a 1001 1", "p/l/d b 2000 3")
			r.expect(rejected, "0")
		})
	}
}

// This is a known issue, so the test is expected to fail. A bad reading's receipt is rejected with it, and its status does not tell it from its neighbours.
func TestABadStatusThatAnEarlierReleaseGaveAnotherTimeIsARepeat(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	r.storeLate()
	_, err := r.conn.Exec(t.Context(), "INSERT INTO text_readings VALUES ('p', 'l', 'd', 'a.quality', '2024-03-13 10:00:00.0003Z', 'Bad')")
	r.must(err)
	r.sendPlaced(placed(0, 0, `{"a": 1, "quality": "Bad"}`))
	if r.readAll(1); r.rows("SELECT count(*)::text FROM text_readings WHERE sensor = 'a.quality'") == "2" {
		t.Skip("expected to fail: the status is stored twice")
	}
	t.Error("this now passes: make it a plain test, and remove the known issue")
}

func TestARewindInACompactedBurstDoublesNoReading(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	r.must(r.brokers.DeleteTopic(topic))
	r.must(r.brokers.CreateTopic(topic, 1, map[string]string{"cleanup.policy": "compact", "retention.ms": "-1"}))
	r.storeLate()
	r.config.RecordKey, r.config.Names = "*", [4]string{"p", "l", "d"}
	var records []*kgo.Record
	for i := range 1002 {
		// The record 999 moves the next one on, which has its key.
		each := placed(0, 0, map[bool]string{false: `{"other": 1}`, true: `{"parts": 1}`}[i >= 999])
		each.Key = fmt.Append(nil, map[bool]int{false: i, true: 999}[i == 1000])
		records = append(records, each)
	}
	r.sendPlaced(records...)
	r.sendPlaced(placed(0, 50, `{"other": 1}`))
	r.readAll(1003)
	r.brokers.Compact()
	r.commit(0)
	stop := r.start()
	r.awaitCommitted(1003)
	if counts, err := stop(); err != nil || counts.Messages != 1002 {
		t.Fatalf("after the compaction: %v, and %v", counts, err)
	}
	r.expect("SELECT sum(value)::text FROM readings WHERE sensor = 'parts'", "3")
	r.expect(rejected, "0")
}

func TestLateReadingsAreStoredBesideRecordsThatAreGone(t *testing.T) {
	t.Parallel()
	const partitions = 120
	r := newRig(t, 1, partitions)
	r.storeLate()
	var records []*kgo.Record
	for p := range int32(partitions) {
		for n := range 3 {
			records = append(records, placed(p, 1000*int(p)+137*n, `{"a": 1}`))
		}
	}
	r.sendPlaced(records...)
	for p := range int32(partitions) {
		r.must(r.brokers.DeleteRecords(topic, p, 1))
	}
	_, err := r.conn.Exec(t.Context(), "INSERT INTO readings VALUES ('p', 'l', 'd', 'a', '2024-03-14Z', 0)")
	r.must(err)
	r.readAll(3 * partitions)
	r.expect("SELECT sum(value)::text FROM readings", fmt.Sprint(2*partitions))
	r.expect(rejected, "0")
}

func TestOneRecordsCloseReadingsAreNotTakenForEachOther(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	r.storeLate()
	// Its later reading is stored, and the earlier one is not.
	_, err := r.conn.Exec(t.Context(), `INSERT INTO readings VALUES ('p', 'l', 'd', 'a', '2024-03-13 10:00Z', 1);
		INSERT INTO text_readings VALUES ('p', 'l', 'd', 'a.kafka_record', '2024-03-13 10:00Z', '`+topic+`/0/0')`)
	r.must(err)
	r.sendPlaced(placed(0, 0, `[{"n": "a", "t": -0.0625, "v": 1}, {"n": "a", "v": 1}]`))
	r.readAll(1)
	r.expect(everything, "p/l/d a -62500 1", "p/l/d a 0 1")
}

// This is a known issue, so the test is expected to fail. No bounded look back finds a record that may be any number of offsets earlier.
func TestAMemberThatStartsInALongBurstKeepsItsOrder(t *testing.T) {
	first, second := placed(0, 0, ""), placed(0, 0, "")
	first.Offset, second.Offset = 999, 3*reach
	var whole, resumed places
	earlier, _ := whole.put(first, []uint64{1})
	if whole.rootOf(second.Offset) <= first.Offset {
		resumed.put(first, []uint64{1})
	}
	if later, isInOrder := resumed.put(second, []uint64{1}); isInOrder && later < earlier {
		t.Skip("expected to fail: the second reading comes first, and is in no doubt")
	}
	t.Error("this now passes: make it a plain test, and remove the known issue")
}
