package acceptance

import (
	"bufio"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/eclipse/paho.golang/paho"

	"shoal/internal/tests/tier"
	"shoal/internal/tools/cli/clitest"
	"shoal/internal/tools/mqtt/mqtttest"
)

// subscribe returns a running shoal mqtt once it has subscribed.
func subscribe(t *testing.T, flags ...string) *exec.Cmd {
	t.Helper()
	process := exec.Command(clitest.Program(t), append([]string{"mqtt"}, flags...)...)
	log, err := process.StderrPipe()
	check(t, err)
	start(t, process)
	for lines := bufio.NewScanner(log); !strings.Contains(lines.Text(), "subscribed"); t.Log(lines.Text()) {
		if !lines.Scan() {
			t.Fatal("shoal mqtt has ended")
		}
	}
	go func() { _, _ = io.Copy(io.Discard, log) }()
	return process
}

func TestNoMessageIsLostOrDoubledWhenTheSubscriberOrANodeIsKilled(t *testing.T) {
	tier.Long(t)
	const devices, step = 7, 2000
	dir, broker := t.TempDir(), mqtttest.Start(t)
	c := startCluster(t, dir, 3)
	flags := []string{"--cluster", dir, "--state-dir", t.TempDir(), "--broker", broker.Address, "--topic", "plants/{plant}/{line}/{device}"}
	subscriber, publisher, s := subscribe(t, flags...), broker.Connect(nil), c.connect(t, 2)

	var stopping atomic.Bool
	var sent atomic.Int64
	published := make(chan error)
	go func() {
		var err error
		for n := int64(0); err == nil && !stopping.Load(); n = sent.Add(1) {
			_, err = publisher.Publish(t.Context(), &paho.Publish{QoS: 1, Topic: fmt.Sprint("plants/p/l/", n%devices), Payload: fmt.Appendf(nil, `{"ts": %d, "a": %d, "b": 1}`, 1710324000000+n, n)})
		}
		published <- err
	}()
	// saved also checks the order: what is visible of a device has no hole.
	saved := func(atLeast int64) error {
		got, err := s.run(`SELECT coalesce(sum(n), 0)::bigint >= $1, count(*) FILTER (WHERE n <> last::bigint / $2 + 1)
			FROM (SELECT count(*) AS n, max(value) AS last FROM readings WHERE sensor = 'a' GROUP BY device) t`, atLeast, devices)
		if err == nil && !strings.HasSuffix(got, "|0") {
			t.Fatalf("some devices lack a reading before their newest: %s", got)
		} else if err == nil && got != "t|0" {
			err = fmt.Errorf("fewer than %d are saved", atLeast)
		}
		return err
	}
	signalNode := func(node int, signal syscall.Signal) { check(t, syscall.Kill(c.Nodes[node].PID, signal)) }
	killSubscriber := func() {
		check(t, subscriber.Process.Kill())
		_ = subscriber.Wait()
		subscriber = subscribe(t, flags...)
	}
	for _, fault := range []func(){
		killSubscriber, killSubscriber,
		func() { signalNode(0, syscall.SIGSTOP) },
		func() { signalNode(0, syscall.SIGCONT) },
		killSubscriber,
		func() { signalNode(0, syscall.SIGKILL) },
		killSubscriber,
	} {
		fault()
		goal := sent.Load() + step
		eventually(t, func() error { return saved(goal) })
	}
	stopping.Store(true)
	check(t, <-published)
	total := sent.Load()
	eventually(t, func() error { return saved(total) })
	got, err := s.run("SELECT count(*), sum(value)::bigint, (SELECT count(*) FROM rejected_readings), (SELECT count(*) FROM shoal.refused_lines) FROM readings")
	if want := fmt.Sprintf("%d|%d|0|0", 2*total, total*(total+1)/2); got != want || err != nil {
		t.Errorf("got %s, %v, want %s", got, err, want)
	}
	check(t, stop(subscriber))
}
