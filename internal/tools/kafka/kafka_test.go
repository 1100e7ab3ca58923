package kafka

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"shoal/internal/tools/bridge"
	"shoal/internal/tools/kafka/kafkatest"
)

func TestRecordsAreReadAsMessagesAre(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	r.send(record("p/l/a", `{"ts": 1710324001, "temp": 21.5, "motor": {"rpm": 900}}`), record("p/l/b", "\x00\x00\x00\x00\x07"+`{"temp": 7}`),
		record("p/l/a", `{"temp": `), record("d", `{"temp": 1}`), record("p/l/a", ""), record("p/l/c", `{"sensor": "t", "value": 3, "quality": "Bad", "ts": 1710324000}`))
	stop := r.start()
	r.awaitCommitted(6)
	r.expect(everything, "p/l/a motor.rpm 1000000 900", "p/l/a temp 1000000 21.5", "p/l/b temp 1 7")
	r.expect("SELECT device || ' ' || reason FROM rejected_readings", "c bad")
	r.expectRefused("substring(reason FROM 'not JSON|does not fit') || substring(reason FROM ' \\(.*')",
		"does not fit (partition 0, offset 3)", "not JSON (partition 0, offset 2)")
	if counts, err := stop(); err != nil || counts.Messages != 6 || counts.Refused != 2 {
		t.Errorf("it ended with %v and %v", counts, err)
	}
}

func TestTopicsAndKeysGiveLinesTheNamesThatTheyLack(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, kfake.SeedTopics(1, "plants.p1", "plants.p2", "plantsXp3"))
	r.config.Topics, r.config.RecordKey, r.config.Format, r.config.Names[bridge.LineName] = []string{"plants.{plant}", topic}, "{plant}:{device}", "line", "l"
	for _, name := range []string{"plants.p1", "plants.p2", "plantsXp3", topic} {
		each := record("own:d", "readings a=1\nreadings,device=e a=2 1710324000000005000")
		each.Topic = name
		r.send(each)
	}
	r.start()
	r.awaitCommitted(3)
	r.expect(everything, "own/l/d a 0 1", "own/l/e a 5 2", "p1/l/d a 0 1", "p1/l/e a 5 2", "p2/l/d a 0 1", "p2/l/e a 5 2")
}

// gate stands before the cluster, and answers posts of readings with 503 while it is shut.
type gate struct {
	// isCut makes it fail every request.
	isShut, isCut atomic.Bool
	refused       atomic.Int64
}

func (r *rig) gate() *gate {
	target, err := url.Parse(r.config.Cluster.URLs[0])
	r.must(err)
	g, proxy := new(gate), httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if g.isCut.Load() || g.isShut.Load() && request.Method == http.MethodPost && request.ContentLength > 0 {
			g.refused.Add(1)
			http.Error(w, `{"code": "unavailable"}`, http.StatusServiceUnavailable)
			return
		}
		proxy.ServeHTTP(w, request)
	}))
	r.t.Cleanup(server.Close)
	r.config.Cluster.URLs = []string{server.URL}
	return g
}

func TestNothingIsCommittedBeforeItIsSaved(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	g := r.gate()
	r.start()
	r.send(record("p/l/d", `{"a": 1}`))
	r.awaitCommitted(1)
	g.isShut.Store(true)
	r.send(placed(0, 1, `{"a": 2}`))
	// Each try outlasts two commits.
	if r.await(func() bool { return g.refused.Load() > 2 }); r.committed() != 1 {
		t.Fatal("a record was committed that is not saved")
	}
	g.isShut.Store(false)
	r.awaitCommitted(2)
	r.expect(everything, "p/l/d a 0 1", "p/l/d a 1001 2")
}

func TestDeferredLinesHoldBackTheCommitAndNoOtherReading(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	r.rows("SELECT shoal.limit_to_plants('kafka', '{p}')::text")
	r.send(record("q/l/d", `{"a": 1}`), record("p/l/d", `{"a": 2}`))
	stop := r.start()
	r.await(func() bool { return r.rows(everything) != "" })
	if _, err := stop(); err == nil || !strings.Contains(err.Error(), `plant "q"`) || r.committed() != 0 {
		t.Fatalf("it committed %d, and ended with %v", r.committed(), err)
	}
	r.start()
	r.rows("SELECT shoal.limit_to_plants('kafka', NULL)::text")
	r.awaitCommitted(2)
	r.expect(everything, "p/l/d a 1 2", "q/l/d a 0 1")
}

// commitLoss returns a switch that makes the brokers drop the commits that move an offset, which leaves what a kill would.
func (r *rig) commitLoss() *atomic.Bool {
	var losesCommits atomic.Bool
	offsets := map[int32]int64{0: r.committed()}
	r.brokers.ControlKey(kmsg.OffsetCommit.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		partitions := request.(*kmsg.OffsetCommitRequest).Topics[0].Partitions
		moves := func(p kmsg.OffsetCommitRequestTopicPartition) bool { return p.Offset != offsets[p.Partition] }
		if !losesCommits.Load() || !slices.ContainsFunc(partitions, moves) {
			for _, p := range partitions {
				offsets[p.Partition] = p.Offset
			}
			return nil, nil, false
		}
		r.brokers.KeepControl()
		return request.ResponseKind(), nil, true
	})
	return &losesCommits
}

func TestRecordsWithNoTimeAreStoredOnceWhereverReadingResumes(t *testing.T) {
	t.Parallel()
	for millisApart, want := range [][]string{
		{"p/l/d a 0 1", "p/l/d a 1 2", "p/l/d a 2 3", "p/l/d a 3 4"},
		{"p/l/d a 0 1", "p/l/d a 1001 2", "p/l/d a 2002 3", "p/l/d a 3003 4"},
	} {
		t.Run(fmt.Sprint(millisApart, " ms apart"), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 1, 1)
			stop := r.start()
			r.send(placed(0, 0, `{"a": 1}`), placed(0, millisApart, `{"a": 2}`))
			r.awaitCommitted(2)
			losesCommits := r.commitLoss()
			losesCommits.Store(true)
			r.send(placed(0, 2*millisApart, `{"a": 3}`))
			r.await(func() bool { return r.rows("SELECT count(*)::text FROM readings") == "3" })
			if _, err := stop(); err != nil || r.committed() != 2 {
				t.Fatal(err, r.committed())
			}
			losesCommits.Store(false)
			r.send(placed(0, 3*millisApart, `{"a": 4}`))
			r.start()
			r.awaitCommitted(4)
			r.expect(everything, want...)
			r.expect("SELECT count(*)::text FROM rejected_readings", "0")
		})
	}
}

func TestMembersThatComeAndGoKeepEachPartitionsOrder(t *testing.T) {
	t.Parallel()
	for _, perMilli := range []int{1, 3} {
		t.Run(fmt.Sprint(perMilli, " of a device in a millisecond"), func(t *testing.T) {
			t.Parallel()
			membersComeAndGo(t, perMilli)
		})
	}
}

func membersComeAndGo(t *testing.T, perMilli int) {
	const devices, rounds = 20, 20
	r := newRig(t, 1, 6)
	producer, total, ledger := r.producer(), 0, kafkatest.NewLedger()
	sendSome := func() {
		for range rounds {
			var records []*kgo.Record
			for device := range devices {
				each := record(fmt.Sprint("p/l/d", device), fmt.Sprintf(`{"n": %d}`, total/devices))
				each.Timestamp = sent.Add(time.Duration(total/devices/perMilli) * time.Millisecond)
				records, total = append(records, each), total+1
			}
			r.must(producer.ProduceSync(t.Context(), records...).FirstErr())
			r.must(ledger.Add(records...))
		}
	}
	awaitMembers := func(count int) {
		r.await(func() bool {
			info := r.brokers.GroupInfo(group)
			sendSome()
			return info != nil && info.State == "Stable" && len(info.Members) == count
		})
	}
	stop := r.start()
	awaitMembers(1)
	r.start()
	awaitMembers(2)
	r.brokers.ShufflePartitionLeaders()
	sendSome()
	if _, err := stop(); err != nil {
		t.Error(err)
	}
	sendSome()
	r.awaitCommitted(int64(total))
	r.expectLedger(ledger)
}

func TestOnlyCommittedTransactionsAreSaved(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	producer := r.producer(kgo.TransactionalID("line"))
	for _, end := range []kgo.TransactionEndTry{kgo.TryAbort, kgo.TryCommit, kgo.TryAbort} {
		r.must(producer.BeginTransaction())
		r.must(producer.ProduceSync(t.Context(), record(fmt.Sprint("p/l/", end), `{"a": 1}`)).FirstErr())
		r.must(producer.EndTransaction(t.Context(), end))
	}
	r.start()
	r.awaitCommitted(6)
	r.expect(everything, "p/l/true a 2 1")
}

func TestRecordsThatTheBrokerDeletedUnreadAreRecorded(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	stop := r.start()
	r.send(record("p/l/d", `{"a": 1}`))
	r.awaitCommitted(1)
	_, err := stop()
	r.must(err)
	for _, device := range []string{"e", "f", "g"} {
		r.send(record("p/l/"+device, `{"a": 1}`))
	}
	r.must(r.brokers.DeleteRecords(topic, 0, 3))
	stop = r.start()
	r.awaitCommitted(4)
	r.expectRefused("reason", topic+", partition 0: a gap: the broker deleted the offsets from 1 to 2 before they were read")
	if counts, err := stop(); err != nil || counts.Missed != 2 {
		t.Error(counts, err)
	}
}

func TestALabelThatAnotherMemberHasClaimedKeepsItsSensor(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	for i, serial := range []string{"A", "B"} {
		stop := r.start()
		r.send(record("p/l/d", fmt.Sprintf(`{"serial": %q, "temp": %d}`, serial, i)))
		r.awaitCommitted(int64(i + 1))
		_, err := stop()
		r.must(err)
	}
	r.expect(everything, "p/l/d temp 0 0")
	r.expect("SELECT sensor || ' ' || reason FROM rejected_readings", "temp,serial=B doubtful name")
}

// refuseOneLogin answers as Kafka does to a wrong password, at which these brokers only hang up.
func (r *rig) refuseOneLogin() {
	r.brokers.ControlKey(kmsg.SASLAuthenticate.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		return &kmsg.SASLAuthenticateResponse{Version: request.GetVersion(), ErrorCode: kerr.SaslAuthenticationFailed.Code}, nil, true
	})
}

func TestASettingThatCannotWorkEndsTheCommand(t *testing.T) {
	t.Parallel()
	server := httptest.NewUnstartedServer(nil)
	server.StartTLS()
	defer server.Close()
	trusted := &tls.Config{RootCAs: x509.NewCertPool()}
	trusted.RootCAs.AddCert(server.Certificate())
	r := newRig(t, 1, 1, kfake.TLS(&tls.Config{Certificates: server.TLS.Certificates}), kfake.EnableSASL(), kfake.Superuser("SCRAM-SHA-512", "shoal", "secret"))
	r.config.Brokers = Brokers{Addresses: r.brokers.ListenAddrs(), TLS: func() (*tls.Config, error) { return trusted, nil }, User: "shoal", Password: "secret", Mechanism: "scram-sha-512"}
	options, err := r.config.Brokers.options()
	r.must(err)
	r.must(r.producer(options...).ProduceSync(t.Context(), record("p/l/d", `{"a": 1}`)).FirstErr())
	for want, spoil := range map[string]func(*Config){
		"give --broker-ca":                      func(c *Config) { c.Brokers.TLS = func() (*tls.Config, error) { return nil, nil } },
		kerr.SaslAuthenticationFailed.Message:   func(*Config) { r.refuseOneLogin() },
		"--sasl is plain":                       func(c *Config) { c.Brokers.Mechanism = "gssapi" },
		`no table named "reading"`:              func(c *Config) { c.Table = "reading" },
		"the cluster answers 401":               func(c *Config) { c.Cluster.Token = "wrong" },
		`json or line, not "sparkplug"`:         func(c *Config) { c.Format = "sparkplug" },
		"--record-key device names nothing":     func(c *Config) { c.RecordKey = "device" },
		"{site} in \"{site}.all\" is none of {": func(c *Config) { c.Topics = []string{"{site}.all"} },
	} {
		config := r.config
		spoil(&config)
		if _, err := Run(t.Context(), config); err == nil || !strings.Contains(err.Error(), want) || r.committed() != 0 {
			t.Errorf("it committed %d, and ended with %v; want %s", r.committed(), err, want)
		}
	}
	r.start()
	r.awaitCommitted(1)
}

func TestDeferredLinesHoldBackOnlyTheirOwnPartition(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 2)
	r.rows("SELECT shoal.limit_to_plants('kafka', '{p}')::text")
	forbidden := record("q/l/d", `{"a": 1}`)
	r.sendPlaced(forbidden, placed(0, 0, `{"b": 1}`), placed(1, 0, `{"a": 1}`), placed(1, 1, `{"a": 2}`), placed(1, 2, `{"a": 3}`))
	r.start()
	r.awaitCommitted(3)
	r.rows("SELECT shoal.limit_to_plants('kafka', NULL)::text")
	r.awaitCommitted(5)
}
