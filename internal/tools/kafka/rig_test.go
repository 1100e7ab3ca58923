package kafka

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tools/bridge"
	"shoal/internal/tools/kafka/kafkatest"
)

const topic, group = "telemetry81", "plant"

// sent is 2024-03-13T10:00:00Z.
var sent = time.Unix(1710324000, 0)

// rig is some brokers and a cluster.
type rig struct {
	t       testing.TB
	brokers *kfake.Cluster
	cluster *nodetest.Cluster
	conn    *pgx.Conn
	config  Config
}

func newRig(t testing.TB, nodes int, partitions int32, options ...kfake.Opt) *rig {
	brokers, err := kfake.NewCluster(append(options, kfake.NumBrokers(2), kfake.SeedTopics(partitions, topic))...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(brokers.Close)
	r := &rig{t: t, brokers: brokers, cluster: nodetest.Start(t, nodes)}
	r.conn = r.cluster.Connect(0)
	r.config = Config{
		Brokers: Brokers{Addresses: brokers.ListenAddrs()}, Topics: []string{topic}, RecordKey: "{plant}/{line}/{device}", Group: group,
		Settings: bridge.Settings{
			Format: "json", Table: "readings", Precision: time.Nanosecond, Log: slog.New(slog.NewTextHandler(t.Output(), nil)),
			Cluster: bridge.Cluster{URLs: []string{r.cluster.HTTPURL(0)}, Token: r.rows("SELECT shoal.create_token('kafka', 'ingest')")},
		},
	}
	return r
}

// start runs a member, and returns what stops it.
func (r *rig) start() (stop func() (bridge.Counts, error)) {
	ctx, cancel := context.WithCancel(r.t.Context())
	var counts bridge.Counts
	var err error
	var running sync.WaitGroup
	config := r.config
	running.Go(func() { counts, err = Run(ctx, config) })
	stop = func() (bridge.Counts, error) {
		cancel()
		running.Wait()
		return counts, err
	}
	r.t.Cleanup(func() { _, _ = stop() })
	return stop
}

func (r *rig) producer(options ...kgo.Opt) *kgo.Client {
	client, err := kgo.NewClient(append([]kgo.Opt{kgo.SeedBrokers(r.brokers.ListenAddrs()...), kgo.DefaultProduceTopic(topic)}, options...)...)
	r.must(err)
	r.t.Cleanup(client.Close)
	return client
}

func record(key, value string) *kgo.Record {
	return &kgo.Record{Key: []byte(key), Value: []byte(value), Timestamp: sent}
}

func (r *rig) send(records ...*kgo.Record) {
	r.t.Helper()
	r.must(r.producer().ProduceSync(r.t.Context(), records...).FirstErr())
}

// commit sets the offset of the first partition, as an operator's tool does.
func (r *rig) commit(offset int64) {
	r.t.Helper()
	request := kmsg.NewPtrOffsetCommitRequest()
	request.Group, request.Topics = group, []kmsg.OffsetCommitRequestTopic{{Topic: topic, TopicID: r.brokers.TopicInfo(topic).TopicID,
		Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: offset, LeaderEpoch: -1}}}}
	if _, err := request.RequestWith(r.t.Context(), r.producer()); err != nil || r.committed() != offset {
		r.t.Fatalf("the offset is %d: %v", r.committed(), err)
	}
}

func (r *rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) rows(query string) string {
	r.t.Helper()
	return strings.Join(r.texts(query), "; ")
}

func (r *rig) texts(query string) []string {
	r.t.Helper()
	rows, _ := r.conn.Query(r.t.Context(), query)
	texts, err := pgx.CollectRows(rows, pgx.RowTo[string])
	r.must(err)
	return texts
}

// everything lists the readings, with their microseconds after sent.
const everything = `SELECT concat_ws(' ', concat_ws('/', plant, line, device), sensor, (date_part('epoch', ts - '2024-03-13 10:00Z') * 1e6)::int8, value) FROM readings ORDER BY plant, line, device, sensor, ts`

func (r *rig) expect(query string, want ...string) {
	r.t.Helper()
	if got := r.rows(query); got != strings.Join(want, "; ") {
		r.t.Errorf("%s gave\n%s\nwant\n%s", query, got, strings.Join(want, "; "))
	}
}

func (r *rig) expectLedger(ledger *kafkatest.Ledger) {
	r.t.Helper()
	if missing, err := ledger.Check(r.texts(kafkatest.StoredQuery)); missing != 0 || err != nil {
		r.t.Errorf("%d readings are missing: %v", missing, err)
	}
	r.expect(rejected, "0")
}

// expectRefused is expect for a column of the refused lines, which are recorded in the background.
func (r *rig) expectRefused(column string, want ...string) {
	r.t.Helper()
	r.await(func() bool {
		return r.rows(fmt.Sprintf("SELECT (count(*) >= %d)::text FROM shoal.refused_lines", len(want))) == "true"
	})
	r.expect("SELECT "+column+" FROM shoal.refused_lines ORDER BY 1", want...)
}

func (r *rig) await(done func() bool) {
	r.t.Helper()
	r.cluster.Eventually(func(context.Context) error {
		if !done() {
			return fmt.Errorf("%d records are committed", r.committed())
		}
		return nil
	})
}

// committed returns the sum of the group's offsets.
func (r *rig) committed() int64 { return r.committedBy(group) }

func (r *rig) committedBy(name string) (total int64) {
	if info := r.brokers.GroupInfo(name); info != nil {
		for _, partitions := range info.Commits {
			for _, commit := range partitions {
				total += commit.Offset
			}
		}
	}
	return total
}

func (r *rig) awaitCommitted(total int64) { r.await(func() bool { return r.committed() == total }) }
