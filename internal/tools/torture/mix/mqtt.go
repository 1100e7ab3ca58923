package mix

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"shoal/internal/tools/torture/runner"

	mqtt "github.com/eclipse/paho.mqtt.golang"
)

const (
	brokerPort = "10890"
	// The broker has the room that mqtt.md asks for. It keeps its user, as a change would untie it from this program.
	brokerConfig = "listener " + brokerPort + " 127.0.0.1\nallow_anonymous true\nuser root\nmax_queued_messages 0\nmax_inflight_messages 20000\n"
	publishers   = 6
	// Message i has i as a number and as a text.
	publishedSQL = `SELECT plant, line, device, count(*), sum(v) FROM (SELECT plant, line, device, value AS v FROM @published
		UNION ALL SELECT plant, line, device, substr(value, 2)::float8 FROM text_@published) p GROUP BY 1, 2, 3`
	setApartSQL = `SELECT reason FROM rejected_@published UNION ALL SELECT reason FROM rejected_text_@published`
)

var messageFormats = [...]string{"json", "line"}

// A brokerage is a real broker, devices that count up through it, and a `shoal mqtt` for each format.
type brokerage struct {
	*run
	client      mqtt.Client
	subscribers [len(messageFormats)]*runner.Process
	// Each device's newest message that was sent, and that a query has seen.
	sent, shown [publishers]atomic.Int64
}

func newMQTT(r *run) *work {
	b := &brokerage{run: r}
	return &work{schema: []string{"CREATE TABLE IF NOT EXISTS @published (LIKE readings INCLUDING ALL)"}, prepare: b.start,
		clients: []client{{publishers, 20 * time.Millisecond, func(_ context.Context, w *writer) { b.publish(w.home) }},
			{len(messageFormats), 8 * time.Second, b.disturb},
			{1, 400 * time.Millisecond, func(ctx context.Context, w *writer) { _ = b.look(ctx, w.any()) }}},
		finish: b.finish, needs: []string{long + "published", "subscriber killed"}}
}

func publisherDevice(i int) int { return i*devices/publishers + 2 }

func (b *brokerage) start(ctx context.Context) error {
	if err := runner.CheckIsolated("a broker"); err != nil {
		return err
	}
	config := filepath.Join(b.Dir, "torture-broker.conf")
	if err := os.WriteFile(config, []byte(brokerConfig), 0o600); err != nil {
		return err
	}
	if _, err := b.Spawn("broker", exec.Command("mosquitto", "-c", config)); err != nil {
		return err
	}
	b.client = mqtt.NewClient(mqtt.NewClientOptions().AddBroker("tcp://127.0.0.1:" + brokerPort).SetAutoReconnect(false))
	err := retry(ctx, func() error { return awaited(b.client.Connect()) })
	for i := 0; err == nil && i < len(b.subscribers); i++ {
		err = b.subscribe(i)
	}
	if err != nil {
		return err
	}
	return retry(ctx, func() error { // The broker keeps nothing for a subscriber that has yet to come.
		for i := range b.subscribers {
			if err := b.tell(i, publisherDevice(i)+1, 0); err != nil {
				return err
			}
		}
		if res, err := b.sql(ctx, "setup", b.Nodes[0], publishedSQL); len(res.rows) < len(b.subscribers) {
			return errors.Join(errors.New("a subscriber has saved nothing"), err)
		}
		return nil
	})
}

func awaited(token mqtt.Token) error {
	if !token.WaitTimeout(patience) {
		return errors.New("the broker does not answer")
	}
	return token.Error()
}

func (b *brokerage) subscribe(i int) (err error) {
	format := messageFormats[i]
	cmd := exec.Command(b.Program, "mqtt", "--broker", "mqtt://127.0.0.1:"+brokerPort, "--format", format, "--topic", format+"/{plant}/{line}/{device}",
		"--token", b.Token, "--state-dir", filepath.Join(b.Dir, "torture-subscribers"))
	if format == "json" {
		cmd.Args = append(cmd.Args, "--table", b.named("@published"))
	}
	for _, n := range b.Nodes {
		cmd.Args = append(cmd.Args, "--url", n.HTTPURL)
	}
	b.subscribers[i], err = b.Spawn("subscriber-"+format, cmd)
	return err
}

// tell publishes one message with QoS 1, in the format of publisher i.
func (b *brokerage) tell(i, d int, value int64) error {
	plant, line, device := b.fleet.key(d)
	format, at := messageFormats[i%len(messageFormats)], b.began.UnixMicro()+b.now().Microseconds()
	body := fmt.Sprintf(`{"ts": %d, "n": %d, "s": "t%[2]d"}`, at, value)
	if format == "line" {
		body = fmt.Sprintf(`%s n=%d,s="t%[2]d" %d000`, b.named("@published"), value, at)
	}
	return awaited(b.client.Publish(format+"/"+plant+"/"+line+"/"+device, 1, false, body))
}

func (b *brokerage) publish(i int) {
	if err := b.tell(i, publisherDevice(i), b.sent[i].Add(1)); err != nil {
		b.violate("audit", "the broker did not take a message at %v: %v", b.now(), err)
	}
	b.Count("message published")
}

// disturb kills, stops or pauses a subscriber, whatever the nodes are suffering.
func (b *brokerage) disturb(ctx context.Context, w *writer) {
	s, sig := b.subscribers[w.home], []syscall.Signal{syscall.SIGKILL, syscall.SIGKILL, syscall.SIGTERM, syscall.SIGSTOP}[w.rng.IntN(4)]
	if s.Signal(sig) != nil {
		b.violate("crash", "the subscriber of %s had ended by itself at %v", messageFormats[w.home], b.now())
	}
	b.Count("subscriber " + sig.String())
	if runner.Sleep(ctx, 10*time.Millisecond<<w.rng.IntN(9)); sig == syscall.SIGSTOP && s.Signal(syscall.SIGCONT) == nil {
		return
	}
	if !s.EndsWithin(patience) {
		b.violate("recovery", "the subscriber of %s did not obey signal %d", messageFormats[w.home], sig)
	} else if err := b.subscribe(w.home); err != nil {
		b.subscribers[w.home] = s
		b.violate("audit", "a subscriber could not be started: %v", err)
	}
}

func (b *brokerage) look(ctx context.Context, n *node) error {
	var floors [publishers]int64
	for i := range floors {
		floors[i] = b.shown[i].Load()
	}
	res, err := b.sql(ctx, long+"published", n, publishedSQL)
	for i := 0; err == nil && i < publishers; i++ {
		got := b.fleet.totalOf(publisherDevice(i), res.rows)
		b.checkPublished(fmt.Sprintf("device %d on %s", publisherDevice(i), b.place(n)), got, floors[i], b.sent[i].Load())
		raise(&b.shown[i], got[0]/2)
	}
	return err
}

// checkPublished wants the count and sum of the two readings of each message up to one in [least, most].
func (h *history) checkPublished(where string, got [2]int64, least, most int64) {
	if n := got[0] / 2; got != [2]int64{2 * n, n * (n + 1)} || n < least || n > most {
		h.violate("published", "%s has the count and sum %v, which are not those of its first %d to %d messages", where, got, least, most)
	}
}

// finish wants every message to be saved in the end, and none to be kept apart.
func (b *brokerage) finish(ctx context.Context) error {
	if err := retry(ctx, func() error {
		err := b.look(ctx, b.Nodes[0])
		for i := range publishers {
			if shown, sent := b.shown[i].Load(), b.sent[i].Load(); shown < sent {
				err = errors.Join(err, fmt.Errorf("device %d has %d of %d messages", publisherDevice(i), shown, sent))
			}
		}
		return err
	}); err != nil {
		b.violate("lost", "%v after the last was published: %v", patience, err)
	}
	return retry(ctx, func() error {
		res, err := b.sql(ctx, "audit", b.Nodes[0], setApartSQL)
		if len(res.rows) > 0 {
			b.violate("rejected", "%d published readings were kept apart, such as for %v", len(res.rows), res.rows[0])
		}
		return err
	})
}
