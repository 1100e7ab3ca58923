package kafka

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"shoal/internal/tools/kafka/kafkatest"
)

// placed is a record of one device for a partition, some milliseconds after sent.
func placed(partition int32, millis int, value string) *kgo.Record {
	each := record("p/l/d", value)
	each.Partition, each.Timestamp = partition, sent.Add(time.Duration(millis)*time.Millisecond)
	return each
}

func (r *rig) sendPlaced(records ...*kgo.Record) {
	r.t.Helper()
	r.must(r.producer(kgo.RecordPartitioner(kgo.ManualPartitioner())).ProduceSync(r.t.Context(), records...).FirstErr())
}

const rejected = "SELECT ((SELECT count(*) FROM rejected_readings) + (SELECT count(*) FROM rejected_text_readings))::text"

func TestReadingsOfOneMillisecondKeepTheirOrder(t *testing.T) {
	t.Parallel()
	for format, value := range map[string]string{"json": `{"%s": %d}`, "line": "readings %s=%d"} {
		t.Run(format, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 1, 1)
			r.config.Format = format
			var records []*kgo.Record
			for i := range 1003 {
				// The last three come after the offset's digits have started again.
				sensor := cmp.Or(map[int]string{998: "early", 999: "a", 1000: "a", 1001: "late", 1002: "a"}[i], "before")
				records = append(records, placed(0, i/998, fmt.Sprintf(value, sensor, i)))
			}
			r.sendPlaced(records...)
			r.start()
			r.awaitCommitted(1003)
			r.expect("SELECT sensor || ' ' || count(*) || ' ' || last(value, ts) FROM readings GROUP BY sensor ORDER BY 1", "a 3 1002", "before 998 997", "early 1 998", "late 1 1001")
			r.expect(rejected, "0")
		})
	}
}

func TestABurstIsAccountedForOnceWhereverReadingResumes(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	r.storeLate()
	var records []*kgo.Record
	for i := range 1010 {
		records = append(records, placed(0, i/7, fmt.Sprintf(`{"a": %d}`, i)))
	}
	// The digits start again in the midst of this millisecond.
	for _, each := range records[994:1004] {
		each.Timestamp = records[994].Timestamp
	}
	r.sendPlaced(records...)
	ledger := kafkatest.NewLedger()
	r.must(ledger.Add(records...))
	for _, offset := range []int64{0, 999, 1000, 1002} {
		r.commit(offset)
		stop := r.start()
		r.awaitCommitted(1010)
		_, err := stop()
		r.must(err)
		r.expectLedger(ledger)
	}
	r.expect("SELECT count(*)::text FROM shoal.refused_lines", "0")
}

func TestEqualRecordsThatGetOneTimeAreEachAccountedForOnce(t *testing.T) {
	t.Parallel()
	for format, spellings := range map[string][2]string{
		"json": {`{"m.a": 1, "b": 2}`, `{"sensor": "m", "value": {"a": 1}}`},
		"line": {"readings m.a=1,b=2", "readings,sensor=m.a value=1"},
	} {
		for _, late := range []string{"reject", "store"} {
			t.Run(format+", "+late, func(t *testing.T) {
				t.Parallel()
				r := newRig(t, 1, 2)
				_, err := r.conn.Exec(t.Context(), fmt.Sprintf("ALTER TABLE readings SET (late_readings = '%s')", late))
				r.must(err)
				r.config.Format = format
				losesCommits := r.commitLoss()
				stop := r.start()
				// The first of these takes the other partition's first microsecond.
				var records []*kgo.Record
				for range 257 {
					records = append(records, placed(0, 0, spellings[0]))
				}
				r.sendPlaced(records...)
				r.awaitCommitted(257)

				// It is read by two members.
				losesCommits.Store(true)
				r.sendPlaced(placed(1, 0, spellings[1]), placed(1, 1, spellings[1]))
				r.await(func() bool { return r.rows("SELECT count(*)::text FROM readings WHERE sensor = 'm.a'") == "258" })
				if _, err := stop(); err != nil || r.committed() != 257 {
					t.Fatal(err, r.committed())
				}
				losesCommits.Store(false)
				r.start()
				r.awaitCommitted(259)
				r.expect("SELECT sensor || ' ' || count(*) FROM readings GROUP BY sensor ORDER BY 1", "b 257", "m.a 258")
				r.expect("SELECT sensor || ' ' || count(DISTINCT value) FROM text_readings GROUP BY sensor ORDER BY 1", "b.kafka_record 257", "m.a.kafka_record 258")
				r.expect("SELECT concat_ws(' ', (date_part('epoch', ts - '2024-03-13 10:00Z') * 1e6)::int8, sensor, reason, value) FROM rejected_text_readings",
					"0 m.a.kafka_record conflict "+topic+"/1/0")
			})
		}
	}
}

func TestEqualRecordsThatGetOneTimeInTwoPartitionsAreBothAccountedFor(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 2)
	r.start()
	for partition := range int32(2) {
		r.sendPlaced(placed(partition, 0, `{"a": 1}`))
		r.awaitCommitted(int64(partition) + 1)
	}
	r.expect(everything, "p/l/d a 0 1")
	r.expect("SELECT concat_ws(' ', sensor, reason, value) FROM rejected_text_readings", "a.kafka_record conflict "+topic+"/1/0")
}

func TestARecordGetsTheSameTimeWhereverReadingResumes(t *testing.T) {
	t.Parallel()
	for format, values := range map[string][4]string{
		"json": {`{"m.a": 1}`, `{"sensor": "m", "value": {"a": 1}}`, `{"m.a": 0}`, `{"b": 1}`},
		"line": {"readings m.a=1", "readings,sensor=m.a value=1", "readings m.a=0", "readings b=1"},
	} {
		for _, late := range []string{"reject", "store"} {
			t.Run(format+", "+late, func(t *testing.T) {
				t.Parallel()
				r := newRig(t, 1, 1)
				_, err := r.conn.Exec(t.Context(), fmt.Sprintf("ALTER TABLE readings SET (late_readings = '%s')", late))
				r.must(err)
				r.config.Format = format
				on, respelled, off, other := values[0], values[1], values[2], values[3]
				r.sendPlaced(placed(0, 0, other), placed(0, 0, on), placed(0, 1, other), placed(0, 0, respelled), placed(0, 0, off), placed(0, 2, off))
				// An operator sets the group back to each record in turn.
				for _, offset := range []int64{0, 1, 4} {
					r.commit(offset)
					stop := r.start()
					r.awaitCommitted(6)
					_, err := stop()
					r.must(err)
					r.expect(everything, "p/l/d b 0 1", "p/l/d b 1002 1", "p/l/d m.a 1 1", "p/l/d m.a 3 1", "p/l/d m.a 4 0", "p/l/d m.a 2005 0")
					r.expect(rejected, "0")
				}
			})
		}
	}
}

func TestATimestampInAnotherUnitIsNone(t *testing.T) {
	t.Parallel()
	for minutes := range int64(360) {
		millis := sent.UnixMilli() + 60_000*minutes
		for stamp, want := range map[int64]int64{millis: millis * 1e6, 0: 0, -1: 0, millis / 1000: 0, millis * 1000: 0, millis * 1e6: 0} {
			// This is how the client reads it.
			if got := timeOf(&kgo.Record{Timestamp: time.Unix(0, stamp*1e6)}); got != want {
				t.Fatalf("the timestamp %d gives %s", stamp, time.Unix(0, got))
			}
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
	r.expect("SELECT concat_ws(' ', device, sensor, value) FROM text_readings ORDER BY 1", "named a.kafka_record "+topic+"/0/2", "senml a.kafka_record "+topic+"/0/3")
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
	r.expect("SELECT sensor || ' ' || reason FROM rejected_readings ORDER BY 1", "a doubtful time", "c doubtful time")
	r.expectRefused("substring(reason FROM 'no timestamp') || substring(reason FROM ' \\(.*')", "no timestamp (partition 0, offset 0)", "no timestamp (partition 0, offset 2)")
}

func TestEverySpellingOfASensorHasOneReceipt(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	r.config.Format = "line"
	for i, line := range []string{`readings value=1`, `readings,sensor=value value=1`, `readings,axis=x a\ b\,c=1,s="x=1,y=\"2"`, `readings,sensor=a\ b\,c,axis=x value=1`, `readings a=`} {
		r.send(placed(0, i, line))
	}
	r.start()
	r.awaitCommitted(5)
	r.expect("SELECT sensor || ' ' || count(*) FROM text_readings GROUP BY sensor ORDER BY 1",
		"a b,c.kafka_record,axis=x 2", "kafka_record 1", "s,axis=x 1", "s.kafka_record,axis=x 1", "value.kafka_record 2")
	r.expectRefused("substring(reason FROM 'has no value')", "has no value")
}

func (r *rig) storeLate() {
	_, err := r.conn.Exec(r.t.Context(), "ALTER TABLE readings SET (late_readings = 'store')")
	r.must(err)
}

// burst returns one device's records from one number to another, of which 1,500 share a millisecond.
func burst(from, to int) (records []*kgo.Record) {
	for i := from; i < to; i++ {
		records = append(records, placed(0, i/1500, fmt.Sprintf(`{"part": %d}`, i)))
	}
	return records
}

func TestABurstWithNoTimesIsStoredWhole(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	r.storeLate()
	ledger, from := kafkatest.NewLedger(), 0
	// Each member resumes in the burst, and the first just where the digits start again.
	for _, to := range []int{1000, 2001, reach + 3000, reach + 3100} {
		records := burst(from, to)
		r.sendPlaced(records...)
		r.must(ledger.Add(records...))
		stop := r.start()
		r.awaitCommitted(int64(to))
		_, err := stop()
		r.must(err)
		from = to
	}
	r.expectLedger(ledger)
}

func TestAMemberThatLooksBackToTheRootFindsTheSameTimes(t *testing.T) {
	draw := rand.New(rand.NewPCG(1, 2))
	type entry struct {
		*kgo.Record
		sensors     []uint64
		nanos, root int64
	}
	var log []entry
	var whole places
	// Bursts and lulls of a few busy sensors and many rare ones, from producers whose clocks differ.
	for micros, pace := 0.0, 0.0; len(log) < 12*reach; micros += pace {
		if len(log)%(3*reach/2) == 0 {
			pace = []float64{0.05, 0.3, 2, 500}[len(log)/(3*reach/2)%4]
		}
		sensor := uint64(draw.IntN(1 << draw.IntN(14)))
		each := entry{Record: placed(0, int(micros/1000)+int(sensor%3), ""), sensors: []uint64{sensor, sensor + 3}, root: whole.rootOf(int64(len(log)))}
		each.Offset = int64(len(log))
		each.nanos, _ = whole.put(each.Record, each.sensors)
		log = append(log, each)
	}
	for commit := 1; commit < len(log)-reach; commit += 4999 {
		var resumed places
		for _, each := range log[log[commit].root : commit+reach] {
			if nanos, _ := resumed.put(each.Record, each.sensors); each.Offset >= int64(commit) && nanos != each.nanos {
				t.Fatalf("after a commit of %d, the record %d is %d ns off", commit, each.Offset, nanos-each.nanos)
			}
		}
	}
}

func TestAReadingIsSetAsideIfALaterOneOfItsMillisecondIsOutOfReach(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	r.storeLate()
	var records []*kgo.Record
	for i := range reach + 1003 {
		records = append(records, placed(0, 0, map[int]string{999: `{"a": 1}`, reach + 1000: `{"a": 2}`, reach + 1001: `{"a": 3}`, reach + 1002: `{"b": 4}`}[i]))
	}
	r.sendPlaced(records...)
	r.start()
	r.awaitCommitted(reach + 1003)
	r.expect(everything, "p/l/d a 999 1", "p/l/d b 2 4")
	r.expect("SELECT reason || ' ' || value FROM rejected_readings ORDER BY ts", "doubtful time 2", "doubtful time 3")
}

func TestARewindPastRecordsThatAreGoneDoublesNoReadingOfABurst(t *testing.T) {
	t.Parallel()
	for name, rewind := range map[string]func(*rig){
		"to the first that is left": func(r *rig) { r.commit(1000) },
		"to one that is gone":       func(r *rig) { r.commit(0) },
		"to a later one":            func(r *rig) { r.commit(1001) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 1, 1)
			r.storeLate()
			// The records from 1000 on are moved to the next millisecond, and would fit in before the one that moves them.
			var records []*kgo.Record
			for i := range 1002 {
				records = append(records, placed(0, 0, map[bool]string{false: `{"other": 1}`, true: `{"parts": 1}`}[i >= 999]))
			}
			r.sendPlaced(append(records, placed(0, 50, `{"parts": 1}`), placed(0, 60, `{"parts": 1}`))...)
			readAll := func() {
				r.readAll(1004)
				r.expect("SELECT sum(value)::text FROM readings WHERE sensor = 'parts'", "5")
				r.expect(rejected, "0")
			}
			readAll()
			r.must(r.brokers.DeleteRecords(topic, 0, 1000))
			rewind(r)
			readAll()
		})
	}
}

func TestABurstKeepsItsOrderHoweverItsSensorIsSpelled(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	r.config.Format = "line"
	r.storeLate()
	var records []*kgo.Record
	for range 999 {
		records = append(records, placed(0, 0, "readings before=1"))
	}
	// The offset's digits start again after the first.
	for _, value := range []string{
		"readings,a=1,b=2,host=main,quality=Good x=1", "readings,b=2,a=1 x=2", "readings,Quality=Good,a=1,host=standby,b=2 x=3",
		"readings,a=1,b=2,sensor=x value=4", `readings,a=1,b=2,sensor=x.quality value="Bad"`,
	} {
		records = append(records, placed(0, 1, value))
	}
	r.sendPlaced(records...)
	r.start()
	r.awaitCommitted(int64(len(records)))
	r.expect(`SELECT value FROM (SELECT ts, value::text FROM readings WHERE sensor = 'x,a=1,b=2'
		UNION ALL SELECT ts, value FROM text_readings WHERE value = 'Bad') r ORDER BY ts`, "1", "2", "3", "4", "Bad")
}

func TestAPartitionThatEndsBeforeItsCommitIsReadAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	r.sendPlaced(placed(0, 0, `{"a": 1}`), placed(0, 1, `{"a": 2}`))
	r.commit(10)
	r.start()
	r.awaitCommitted(2)
	r.expect("SELECT value::text FROM readings ORDER BY ts", "1", "2")
	r.expect("SELECT count(*)::text FROM shoal.refused_lines WHERE reason LIKE '%ends before the offset 10%'", "1")
}
