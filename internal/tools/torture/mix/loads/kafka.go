package loads

import (
	"context"
	"sync"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"shoal/internal/tools/torture/mix/traffic"
)

// mockKafka is a broker in this process, with a partition for each publisher and a group for each topic. It ends with the process.
type mockKafka struct {
	address string
	client  *kgo.Client
	// former has the id of each group's member from before its present command.
	former sync.Map
}

func newKafka(r *traffic.Run) *traffic.Work {
	return (&brokerage{Run: r, broker: new(mockKafka), table: "consumed", untimed: len(messageFormats)}).work()
}

func (k *mockKafka) start(context.Context) error {
	brokers, err := kfake.NewCluster(kfake.NumBrokers(1), kfake.SeedTopics(publishers, messageFormats[:]...))
	if err != nil {
		return err
	}
	k.address = brokers.ListenAddrs()[0]
	k.client, err = kgo.NewClient(kgo.SeedBrokers(k.address), kgo.RecordPartitioner(kgo.ManualPartitioner()))
	return err
}

func (k *mockKafka) subscriber(ctx context.Context, format string) []string {
	k.former.Store(format, k.loneMember(ctx, format))
	return []string{"kafka", "--broker", k.address, "--topic", format, "--group", format, "--record-key", "{plant}/{line}/{device}"}
}

// hasSettled spares a member that is joining. Unlike Kafka, the mock would never expire one that is killed then.
func (k *mockKafka) hasSettled(ctx context.Context, format string) bool {
	former, _ := k.former.Load(format)
	member := k.loneMember(ctx, format)
	return member != "" && member != former
}

// loneMember returns "" unless a group is stable and has one member.
func (k *mockKafka) loneMember(ctx context.Context, group string) string {
	reply, err := (&kmsg.DescribeGroupsRequest{Groups: []string{group}}).RequestWith(ctx, k.client)
	if err != nil || len(reply.Groups) != 1 || reply.Groups[0].State != "Stable" || len(reply.Groups[0].Members) != 1 {
		return ""
	}
	return reply.Groups[0].Members[0].MemberID
}

func (k *mockKafka) send(ctx context.Context, publisher int, format, key, body string) error {
	return k.client.ProduceSync(ctx, &kgo.Record{Topic: format, Partition: int32(publisher), Key: []byte(key), Value: []byte(body)}).FirstErr()
}
