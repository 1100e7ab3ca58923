package acceptance

import (
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"

	"shoal/internal/tests/tier"
	"shoal/internal/tools/cli/clitest"
)

func TestNoRecordIsLostOrDoubledWhenAConsumerOrANodeIsKilled(t *testing.T) {
	tier.Long(t)
	const devices, step = 7, 7000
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
	consumer, s, sent := consume(), c.connect(t, 2), 0
	// The records have no times, and those of different devices share a timestamp.
	send := func() {
		var records []*kgo.Record
		for end := sent + step; sent < end; sent++ {
			record := kgo.KeyStringRecord(fmt.Sprint("p/l/", sent%devices), fmt.Sprintf(`{"a": %d}`, sent/devices))
			record.Timestamp = time.UnixMilli(1710324000000 + int64(sent/devices))
			records = append(records, record)
		}
		check(t, producer.ProduceSync(t.Context(), records...).FirstErr())
	}
	// saved also checks the order: what is visible of a device has no hole.
	saved := func() error {
		got, err := s.run(`SELECT count(*), count(*) FILTER (WHERE value <> n - 1) FROM (SELECT value, row_number() OVER (PARTITION BY device ORDER BY ts) AS n FROM readings) t`)
		if err == nil && !strings.HasSuffix(got, "|0") {
			t.Fatalf("some readings are out of place: %s", got)
		} else if err == nil && got != fmt.Sprint(sent, "|0") {
			err = fmt.Errorf("of %d, %s are saved", sent, got)
		}
		return err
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
		eventually(t, saved)
	}
	got, err := s.run("SELECT (SELECT count(*) FROM rejected_readings), (SELECT count(*) FROM shoal.refused_lines)")
	if got != "0|0" || err != nil {
		t.Errorf("%s were rejected and refused: %v", got, err)
	}
	check(t, stop(consumer))
}
