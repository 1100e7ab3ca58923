package acceptance

import (
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"

	"shoal/internal/tests/tier"
	"shoal/internal/tools/cli/clitest"
	"shoal/internal/tools/kafka/kafkatest"
)

func TestNoRecordIsLostOrDoubledWhenAConsumerOrANodeIsKilled(t *testing.T) {
	tier.Long(t)
	const devices = 7
	for name, perMilli := range map[string]int{"bursts": 100, "one of a device in a millisecond": devices} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			consumeThroughFaults(t, devices, perMilli)
		})
	}
}

// consumeThroughFaults sends records with no times, of which perMilli share a timestamp.
func consumeThroughFaults(t *testing.T, devices, perMilli int) {
	const step = 7000
	brokers, err := kfake.NewCluster(kfake.SeedTopics(4, "telemetry"))
	check(t, err)
	defer brokers.Close()
	producer, err := kgo.NewClient(kgo.SeedBrokers(brokers.ListenAddrs()...), kgo.DefaultProduceTopic("telemetry"))
	check(t, err)
	defer producer.Close()
	dir := t.TempDir()
	c := startCluster(t, dir, 3)
	consume := func() *exec.Cmd {
		process := exec.Command(clitest.Program(t), "kafka", "--cluster", dir, "--broker", strings.Join(brokers.ListenAddrs(), ","), "--topic", "telemetry", "--record-key", "{plant}/{line}/{device}")
		process.Stderr = t.Output()
		start(t, process)
		return process
	}
	consumer, s, sent, ledger := consume(), c.connect(t, 2), 0, kafkatest.NewLedger()
	send := func() {
		var records []*kgo.Record
		for end := sent + step; sent < end; sent++ {
			record := kgo.KeyStringRecord(fmt.Sprint("p/l/", sent%devices), fmt.Sprintf(`{"a": %d}`, sent/devices))
			record.Timestamp = time.UnixMilli(1710324000000 + int64(sent/perMilli))
			records = append(records, record)
		}
		check(t, producer.ProduceSync(t.Context(), records...).FirstErr())
		check(t, ledger.Add(records...))
	}
	signalNode := func(node int, signal syscall.Signal) { check(t, syscall.Kill(c.Nodes[node].PID, signal)) }
	for _, fault := range []func(){
		func() {},
		func() { signalNode(0, syscall.SIGSTOP) },
		func() { signalNode(0, syscall.SIGCONT) },
		func() {
			check(t, consumer.Process.Kill())
			_ = consumer.Wait()
			consumer = consume()
			signalNode(0, syscall.SIGKILL)
		},
	} {
		send()
		fault()
		send()
		eventually(t, func() error { return accountedFor(t, s, ledger) })
	}
	got, err := s.run("SELECT (SELECT count(*) FROM rejected_readings), (SELECT count(*) FROM shoal.refused_lines)")
	if got != "0|0" || err != nil {
		t.Errorf("%s were rejected and refused: %v", got, err)
	}
	check(t, stop(consumer))
}

// accountedFor also checks the order: what is visible of a device has no hole.
func accountedFor(t *testing.T, s session, ledger *kafkatest.Ledger) error {
	rows, _ := s.Query(t.Context(), kafkatest.StoredQuery)
	stored, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return err
	}
	missing, err := ledger.Check(stored)
	check(t, err)
	if missing > 0 {
		return fmt.Errorf("%d readings are missing", missing)
	}
	return nil
}
