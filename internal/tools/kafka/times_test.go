package kafka

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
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

func TestRecordsOfOneMillisecondAreEachSavedOnceAndInOrder(t *testing.T) {
	t.Parallel()
	for format, values := range map[string][4]string{
		"json": {`{"a": 1}`, `{"sensor": "a", "value": 1}`, `{"a": 2}`, `{"b": 1}`},
		"line": {"readings a=1", "readings,sensor=a value=1", "readings a=2", "readings b=1"},
	} {
		t.Run(format, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 1, 2)
			r.config.Format = format
			one, respelled, two, other := values[0], values[1], values[2], values[3]
			losesCommits := r.commitLoss()
			stop := r.start()
			// Another producer's records come between them.
			r.sendPlaced(placed(0, 0, one), placed(0, 1, other), placed(0, 0, respelled), placed(0, 2, other))
			r.awaitCommitted(4)

			// Two members read these, and the second knows only what was committed.
			losesCommits.Store(true)
			r.sendPlaced(placed(0, 0, two), placed(0, 3, other))
			r.await(func() bool { return r.rows("SELECT count(*)::text FROM readings WHERE sensor = 'b'") == "3" })
			if _, err := stop(); err != nil || r.committed() != 4 {
				t.Fatal(err, r.committed())
			}
			losesCommits.Store(false)
			r.sendPlaced(placed(0, 0, one))
			r.start()
			r.awaitCommitted(7)
			r.sendPlaced(placed(1, 0, one), placed(1, 0, two))
			r.awaitCommitted(9)
			r.expect(everything, "p/l/d a 0 1", "p/l/d a 1 1", "p/l/d a 2 2", "p/l/d a 3 1", "p/l/d a 256 1", "p/l/d a 257 2",
				"p/l/d b 1000 1", "p/l/d b 2000 1", "p/l/d b 3000 1")
			r.expect(rejected, "0")
		})
	}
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
				// The last of these reaches the other partition's first microsecond.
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
					"256 m.a.kafka_record conflict "+topic+"/1/0")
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
	r.expectRefused("substring(reason FROM 'not known.*')", "not known (partition 0, offset 0)", "not known (partition 0, offset 2)")
}

func TestEverySpellingOfASensorHasOneReceipt(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	r.config.Format = "line"
	for _, line := range []string{`readings value=1`, `readings,sensor=value value=1`, `readings,axis=x a\ b\,c=1,s="x=1,y=\"2"`, `readings,sensor=a\ b\,c,axis=x value=1`, `readings a=`} {
		r.send(record("p/l/d", line))
	}
	r.start()
	r.awaitCommitted(5)
	r.expect("SELECT sensor || ' ' || count(*) FROM text_readings GROUP BY sensor ORDER BY 1",
		"a b,c.kafka_record,axis=x 2", "kafka_record 1", "s,axis=x 1", "s.kafka_record,axis=x 1", "value.kafka_record 2")
	r.expectRefused("substring(reason FROM 'has no value')", "has no value")
}

func TestEachRecordGetsTheFirstFreeMicrosecondWhereverReadingResumes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		random, isTaken := rand.New(rand.NewPCG(seed, 0)), map[int64]bool{}
		var times taken
		for range 60 {
			// Some bursts run on into others, or end where those start.
			millis := sent.UnixMilli() + random.Int64N(40)
			micros := millis * microsPerMilli
			for range []int{1, 1, 2, 30, 999, 1000, 1500}[random.IntN(7)] {
				for isTaken[micros] {
					micros++
				}
				if got := times.take(millis); got != micros {
					t.Fatalf("seed %d: %d got %d, want %d", seed, millis, got, micros)
				}
				isTaken[micros] = true
			}
			times = takenOf(times.metadata())
		}
	}
}

func TestACommitHoldsTheMillisecondsThatWereUsedLast(t *testing.T) {
	t.Parallel()
	var times taken
	for i := range int64(1000) {
		if times.take(1 + i); i%(mostRuns-1) == 0 && times.take(0) != i/(mostRuns-1) {
			t.Fatalf("a millisecond was forgotten by record %d", i)
		}
	}
	for i := range times {
		from := int64(i%2) * latestMillis * microsPerMilli
		times[i] = run{from, from + 1<<33}
	}
	if text := times.metadata(); len(times) != mostRuns || len(text) > 4096 || !slices.Equal(takenOf(text), times) {
		t.Errorf("%d runs take %d bytes, or are not read back", len(times), len(text))
	}
	for _, other := range []string{"", "AgI", "shoal 1+2 3", "shoal gA"} {
		if got := takenOf(other); got != nil {
			t.Errorf("%q gave %v", other, got)
		}
	}
}
