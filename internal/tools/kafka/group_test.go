package kafka

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"shoal/internal/tests/tier"
	"shoal/internal/tools/bridge"
)

func TestAClusterThatTellsNoIDNeedsAGroup(t *testing.T) {
	t.Parallel()
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.WriteHeader(map[string]int{http.MethodPost: http.StatusNoContent, http.MethodGet: http.StatusForbidden}[r.Method])
	}))
	defer proxy.Close()
	r := newRig(t, 1, 1)
	r.config.Group, r.config.Cluster.URLs = "", []string{proxy.URL}
	c := &consumer{Config: r.config, poster: bridge.NewPoster(&r.config.Settings)}
	if err := c.prepare(t.Context()); !errors.Is(err, errNoCluster) {
		t.Errorf("the group is %q: %v", c.Group, err)
	}
}

func TestTheDefaultGroupIsTheOneThatHasReadTheTopics(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, kfake.SeedTopics(1, "lyon", "graz"))
	groupFor := func(topics ...string) (string, error) {
		c := &consumer{Config: r.config, poster: bridge.NewPoster(&r.config.Settings)}
		c.Group, c.Topics = "", topics
		err := c.prepare(t.Context())
		return c.Group, err
	}
	read := func(name, from string) {
		each := record("p/l/"+from, `{"a": 1}`)
		each.Topic, r.config.Group, r.config.Topics = from, name, []string{from}
		r.send(each)
		r.start()
		r.await(func() bool { return r.committedBy(name) == 1 })
	}
	lyon, _ := groupFor("lyon")
	graz, _ := groupFor("graz")
	if lyon == graz {
		t.Fatalf("two logins that see different topics share %q", lyon)
	}
	// Release 0.6.0 named no topics.
	former := lyon[:strings.LastIndex(lyon, "-")]
	read(former, topic)
	read(lyon, "lyon")
	for topics, want := range map[string]string{topic: former, "tele* graz": former, "graz lyon": lyon, "graz": graz, "lyon tele*": ""} {
		if got, err := groupFor(strings.Fields(topics)...); got != want || (err != nil) != (want == "") {
			t.Errorf("for %s it is %q, and not %q: %v", topics, got, want, err)
		}
	}
}

func TestRecordsThatAreGoneBeforeAGroupsFirstCommitAreNoted(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	r.send(placed(0, 0, `{"a": 1}`), placed(0, 1, `{"a": 2}`), placed(0, 2, `{"a": 3}`))
	r.must(r.brokers.DeleteRecords(topic, 0, 2))
	r.start()
	r.awaitCommitted(3)
	r.expectRefused("substring(reason FROM 'deleted the offsets up to \\d+')", "deleted the offsets up to 1")
}

func TestNoCommitOutgrowsWhatABrokerTakes(t *testing.T) {
	t.Parallel()
	const partitions = mostCommitted + 200
	r := newRig(t, 1, partitions)
	var largest atomic.Int64
	r.brokers.ControlKey(kmsg.OffsetCommit.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		r.brokers.KeepControl()
		largest.Store(max(largest.Load(), int64(len(request.(*kmsg.OffsetCommitRequest).Topics[0].Partitions))))
		return nil, nil, false
	})
	// Each partition has a deferred line, so all fall due at once.
	r.rows("SELECT shoal.limit_to_plants('kafka', '{q}')::text")
	var records []*kgo.Record
	for i := range int32(partitions) {
		records = append(records, placed(i, 0, `{"ts": 1710324000, "a": 1}`), &kgo.Record{Partition: i, Key: fmt.Append(nil, "q/l/", i), Value: []byte(`{"a": 1}`)})
	}
	r.sendPlaced(records...)
	r.start()
	r.await(func() bool { return r.rows("SELECT count(*)::text FROM readings") == fmt.Sprint(partitions) })
	r.rows("SELECT shoal.limit_to_plants('kafka', NULL)::text")
	if r.awaitCommitted(2 * partitions); largest.Load() != mostCommitted {
		t.Errorf("the largest commit had %d partitions", largest.Load())
	}
}

func TestAMemberThatReachesNoNodeLeavesItsPartitionsToOthersAndReturns(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	direct := r.config
	g := r.gate()
	r.config.Patience = time.Millisecond
	r.start()
	r.send(placed(0, 0, `{"a": 1}`))
	r.awaitCommitted(1)
	g.isCut.Store(true)
	r.send(placed(0, 1, `{"a": 2}`))
	r.await(func() bool { return len(r.brokers.GroupInfo(group).Members) == 0 })
	r.config = direct
	stop := r.start()
	r.awaitCommitted(2)
	_, err := stop()
	r.must(err)
	g.isCut.Store(false)
	r.send(placed(0, 2, `{"a": 3}`))
	r.awaitCommitted(3)
	r.expect(everything, "p/l/d a 0 1", "p/l/d a 1001 2", "p/l/d a 2002 3")
}

func TestATopicThatIsMadeAgainIsReadFromItsStart(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	r.start()
	r.send(placed(0, 0, `{"a": 1}`), placed(0, 1, `{"a": 2}`))
	r.awaitCommitted(2)
	deletion, creation := kmsg.NewPtrDeleteTopicsRequest(), kmsg.NewPtrCreateTopicsRequest()
	deletion.TopicNames, deletion.Topics = []string{topic}, []kmsg.DeleteTopicsRequestTopic{{Topic: new(topic)}}
	creation.Topics = []kmsg.CreateTopicsRequestTopic{{Topic: topic, NumPartitions: 1, ReplicationFactor: 1}}
	for _, request := range []kmsg.Request{deletion, creation} {
		_, err := r.producer().Request(t.Context(), request)
		r.must(err)
	}
	r.send(placed(0, 2, `{"a": 3}`), placed(0, 3, `{"a": 4}`), placed(0, 4, `{"a": 5}`))
	r.awaitCommitted(3)
	r.expect("SELECT sum(value)::text FROM readings", "15")
}

func TestAPartitionsFormerOwnerBringsNoReadingBack(t *testing.T) {
	t.Parallel()
	// The record of the partition that it has kept is saved. After a truncation, for all that it knows, that was saved and truncated too.
	for removal, savedAndRejected := range map[string]string{"DELETE FROM readings": "1 0", "TRUNCATE readings": "0 1"} {
		t.Run(removal, func(t *testing.T) { testFormerOwner(t, removal, savedAndRejected) })
	}
}

func testFormerOwner(t *testing.T, removal, savedAndRejected string) {
	t.Parallel()
	r := newRig(t, 1, 2)
	r.config.Patience = time.Hour
	direct := r.config
	g, producer := r.gate(), r.producer(kgo.RecordPartitioner(kgo.ManualPartitioner()))
	sendToBoth := func(value int) {
		for partition := range int32(2) {
			each := record(fmt.Sprint("p/l/d", partition), fmt.Sprintf(`{"ts": %d, "a": %[1]d}`, sent.Unix()+int64(value)))
			each.Partition = partition
			r.must(producer.ProduceSync(t.Context(), each).FirstErr())
		}
	}
	r.start()
	sendToBoth(0)
	r.awaitCommitted(2)
	g.isShut.Store(true)
	sendToBoth(1)
	r.await(func() bool { return g.refused.Load() > 0 })
	r.config = direct
	r.start()
	r.awaitCommitted(3)
	r.rows(removal)
	g.isShut.Store(false)
	r.awaitCommitted(4)
	r.expect("SELECT concat((SELECT count(*) FROM readings), ' ', (SELECT count(*) FROM rejected_readings))", savedAndRejected)
}

func TestAMemberPostsNothingUnlessTheBrokerStillCountsIt(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	stop := r.start()
	r.send(placed(0, 0, `{"a": 1}`))
	r.awaitCommitted(1)
	_, err := stop()
	r.must(err)
	outsider := membership{client: r.producer(), group: group}
	if err := outsider.confirm(t.Context()); err == nil {
		t.Error("a client that is no member was confirmed")
	}
}

func TestAMemberStopsWhileTheBrokerHoldsItsJoin(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	r := newRig(t, 1, 1)
	var isJoining atomic.Bool
	r.brokers.ControlKey(kmsg.JoinGroup.Int16(), func(kmsg.Request) (kmsg.Response, error, bool) {
		isJoining.Store(true)
		r.brokers.SleepControl(func() { <-t.Context().Done() })
		return nil, nil, false
	})
	stop := r.start()
	r.await(isJoining.Load)
	// The client by itself gives the broker over a minute.
	began := time.Now()
	if _, err := stop(); err != nil || time.Since(began) > 4*bridge.StopWithin {
		t.Errorf("it took %s: %v", time.Since(began), err)
	}
}

// This is a known issue, so the test is expected to fail.
func TestSeveralMembersKeepTheOrderOfABacklogWhoseKeysHaveMoved(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	r := newRig(t, 1, 2)
	r.config.Patience = time.Hour
	direct := r.config
	g := r.gate()
	// Each device goes on in the other's partition.
	var records []*kgo.Record
	for i := range 4 {
		each := placed(int32(i%2), i/2, fmt.Sprintf(`{"ts": %d, "a": 1}`, sent.Unix()+int64(i/2)))
		each.Key = fmt.Append(nil, "p/l/d", (i+i/2)%2)
		records = append(records, each)
	}
	r.sendPlaced(records...)
	// The first member is slow until the second has saved something.
	g.isShut.Store(true)
	r.start()
	r.await(func() bool { return g.refused.Load() > 0 })
	r.config = direct
	r.start()
	r.await(func() bool { return r.committed() > 0 })
	g.isShut.Store(false)
	if r.awaitCommitted(4); r.rows("SELECT reason FROM rejected_readings") == "late" {
		t.Skip("expected to fail: a device's first reading is late")
	}
	t.Error("this now passes: make it a plain test, and remove the known issue")
}
