package loads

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

	mqtt "github.com/eclipse/paho.mqtt.golang"

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/traffic"
	"shoal/internal/tools/torture/runner"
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
	*traffic.Run
	client      mqtt.Client
	subscribers [len(messageFormats)]*runner.Process
	// Each device's newest message that was sent, and that a query has seen.
	sent, shown [publishers]atomic.Int64
}

func newMQTT(r *traffic.Run) *traffic.Work {
	b := &brokerage{Run: r}
	return &traffic.Work{Schema: []string{"CREATE TABLE IF NOT EXISTS @published (LIKE readings INCLUDING ALL)"}, Prepare: b.start,
		Clients: []traffic.Client{{Copies: publishers, Pause: 20 * time.Millisecond, Step: func(_ context.Context, w *traffic.Writer) { b.publish(w.Home) }},
			{Copies: len(messageFormats), Pause: 8 * time.Second, Step: b.disturb},
			{Copies: 1, Pause: 400 * time.Millisecond, Step: func(ctx context.Context, w *traffic.Writer) { _ = b.look(ctx, w.AnyNode()) }}},
		Finish: b.finish, Needs: []string{history.Long + "published", "subscriber killed"}}
}

func publisherDevice(i int) int { return i*fleet.Devices/publishers + 2 }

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
	err := traffic.Retry(ctx, func() error { return awaited(b.client.Connect()) })
	for i := 0; err == nil && i < len(b.subscribers); i++ {
		err = b.subscribe(i)
	}
	if err != nil {
		return err
	}
	return traffic.Retry(ctx, func() error { // The broker keeps nothing for a subscriber that has yet to come.
		for i := range b.subscribers {
			if err := b.tell(i, publisherDevice(i)+1, 0); err != nil {
				return err
			}
		}
		if res, err := b.SQL(ctx, "setup", b.Nodes[0], publishedSQL); len(res.Rows) < len(b.subscribers) {
			return errors.Join(errors.New("a subscriber has saved nothing"), err)
		}
		return nil
	})
}

func awaited(token mqtt.Token) error {
	if !token.WaitTimeout(traffic.Patience) {
		return errors.New("the broker does not answer")
	}
	return token.Error()
}

func (b *brokerage) subscribe(i int) (err error) {
	format := messageFormats[i]
	cmd := exec.Command(b.Program, "mqtt", "--broker", "mqtt://127.0.0.1:"+brokerPort, "--format", format, "--topic", format+"/{plant}/{line}/{device}",
		"--token", b.Token, "--state-dir", filepath.Join(b.Dir, "torture-subscribers"))
	if format == "json" {
		cmd.Args = append(cmd.Args, "--table", b.Named("@published"))
	}
	for _, n := range b.Nodes {
		cmd.Args = append(cmd.Args, "--url", n.HTTPURL)
	}
	b.subscribers[i], err = b.Spawn("subscriber-"+format, cmd)
	return err
}

// tell publishes one message with QoS 1, in the format of publisher i.
func (b *brokerage) tell(i, d int, value int64) error {
	plant, line, device := b.Fleet.Key(d)
	format, at := messageFormats[i%len(messageFormats)], b.Began.UnixMicro()+b.Now().Microseconds()
	// Changing text under most other keys would be taken for the name of a device.
	body := fmt.Sprintf(`{"ts": %d, "n": %d, "message": "t%[2]d"}`, at, value)
	if format == "line" {
		body = fmt.Sprintf(`%s n=%d,s="t%[2]d" %d000`, b.Named("@published"), value, at)
	}
	return awaited(b.client.Publish(format+"/"+plant+"/"+line+"/"+device, 1, false, body))
}

func (b *brokerage) publish(i int) {
	if err := b.tell(i, publisherDevice(i), b.sent[i].Add(1)); err != nil {
		b.Violate("audit", "the broker did not take a message at %v: %v", b.Now(), err)
	}
	b.Count("message published")
}

// disturb kills, stops or pauses a subscriber, whatever the nodes are suffering.
func (b *brokerage) disturb(ctx context.Context, w *traffic.Writer) {
	s, sig := b.subscribers[w.Home], []syscall.Signal{syscall.SIGKILL, syscall.SIGKILL, syscall.SIGTERM, syscall.SIGSTOP}[w.Rand.IntN(4)]
	if s.Signal(sig) != nil {
		b.Violate("crash", "the subscriber of %s had ended by itself at %v", messageFormats[w.Home], b.Now())
	}
	b.Count("subscriber " + sig.String())
	if runner.Sleep(ctx, 10*time.Millisecond<<w.Rand.IntN(9)); sig == syscall.SIGSTOP && s.Signal(syscall.SIGCONT) == nil {
		return
	}
	if !s.EndsWithin(traffic.Patience) {
		b.Violate("recovery", "the subscriber of %s did not obey signal %d", messageFormats[w.Home], sig)
	} else if err := b.subscribe(w.Home); err != nil {
		b.subscribers[w.Home] = s
		b.Violate("audit", "a subscriber could not be started: %v", err)
	}
}

func (b *brokerage) look(ctx context.Context, n *traffic.Node) error {
	var floors [publishers]int64
	for i := range floors {
		floors[i] = b.shown[i].Load()
	}
	res, err := b.SQL(ctx, history.Long+"published", n, publishedSQL)
	for i := 0; err == nil && i < publishers; i++ {
		got := totalOf(b.Fleet, publisherDevice(i), res.Rows)
		checkPublished(&b.History, fmt.Sprintf("device %d on %s", publisherDevice(i), b.Place(n)), got, floors[i], b.sent[i].Load())
		traffic.Raise(&b.shown[i], got[0]/2)
	}
	return err
}

// checkPublished wants the count and sum of the two readings of each message up to one in [least, most].
func checkPublished(h *history.History, where string, got [2]int64, least, most int64) {
	if n := got[0] / 2; got != [2]int64{2 * n, n * (n + 1)} || n < least || n > most {
		h.Violate("published", "%s has the count and sum %v, which are not those of its first %d to %d messages", where, got, least, most)
	}
}

// finish wants every message to be saved in the end, and none to be kept apart.
func (b *brokerage) finish(ctx context.Context) error {
	if err := traffic.Retry(ctx, func() error {
		err := b.look(ctx, b.Nodes[0])
		for i := range publishers {
			if shown, sent := b.shown[i].Load(), b.sent[i].Load(); shown < sent {
				err = errors.Join(err, fmt.Errorf("device %d has %d of %d messages", publisherDevice(i), shown, sent))
			}
		}
		return err
	}); err != nil {
		b.Violate("lost", "%v after the last was published: %v", traffic.Patience, err)
	}
	return traffic.Retry(ctx, func() error {
		res, err := b.SQL(ctx, "audit", b.Nodes[0], setApartSQL)
		if len(res.Rows) > 0 {
			b.Violate("rejected", "%d published readings were kept apart, such as for %v", len(res.Rows), res.Rows[0])
		}
		return err
	})
}
