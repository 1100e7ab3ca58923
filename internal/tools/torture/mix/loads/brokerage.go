package loads

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"sync/atomic"
	"syscall"
	"time"

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/traffic"
	"shoal/internal/tools/torture/runner"
)

const (
	publishers = 6
	// Message i has i as a number and as a text. A Kafka record with no time also leaves a note of its offset.
	publishedSQL = `SELECT plant, line, device, count(*), sum(v) FROM (SELECT plant, line, device, value AS v FROM @%[1]s
		UNION ALL SELECT plant, line, device, substr(value, 2)::float8 FROM text_@%[1]s WHERE sensor NOT LIKE '%%.kafka_record') p GROUP BY 1, 2, 3`
	setApartSQL = `SELECT reason FROM rejected_@%[1]s UNION ALL SELECT reason FROM rejected_text_@%[1]s`
)

var messageFormats = [...]string{"json", "line"}

// A broker has a topic for each format.
type broker interface {
	start(ctx context.Context) error
	// subscriber returns the arguments of a new command that reads a format's topic.
	subscriber(ctx context.Context, format string) []string
	// hasSettled reports whether that command may be disturbed.
	hasSettled(ctx context.Context, format string) bool
	// send returns once the broker has a publisher's message. The key is plant/line/device.
	send(ctx context.Context, publisher int, format, key, body string) error
}

// A brokerage is a broker, devices that count up through it into a table, and a subscriber for each format.
type brokerage struct {
	*traffic.Run
	broker broker
	table  string
	// The last untimed publishers send no times.
	untimed     int
	subscribers [len(messageFormats)]*runner.Process
	// Each device's newest message that was sent, and that a query has seen.
	sent, shown [publishers]atomic.Int64
}

func (b *brokerage) work() *traffic.Work {
	look := func(ctx context.Context, w *traffic.Writer) { _ = b.look(ctx, w.AnyNode()) } // Errors are counted.
	return &traffic.Work{Schema: []string{"CREATE TABLE IF NOT EXISTS @" + b.table + " (LIKE readings INCLUDING ALL)"}, Prepare: b.start,
		Clients: []traffic.Client{{Copies: publishers, Pause: 20 * time.Millisecond, Step: b.publish},
			{Copies: len(messageFormats), Pause: 8 * time.Second, Step: b.disturb},
			{Copies: 1, Pause: 400 * time.Millisecond, Step: look}},
		Finish: b.finish, Needs: []string{history.Long + b.table, b.table + " subscriber killed"}}
}

func publisherDevice(i int) int { return i*fleet.Devices/publishers + 2 }

func (b *brokerage) start(ctx context.Context) error {
	err := b.broker.start(ctx)
	for i := 0; err == nil && i < len(b.subscribers); i++ {
		err = b.subscribe(ctx, i)
	}
	if err != nil {
		return err
	}
	return traffic.Retry(ctx, func() error { // A broker may keep nothing for a subscriber that has yet to come.
		for i := range b.subscribers {
			if err := b.tell(ctx, i, publisherDevice(i)+1, 0); err != nil {
				return err
			}
		}
		if res, err := b.SQL(ctx, "setup", b.Nodes[0], publishedSQL, b.table); len(res.Rows) < len(b.subscribers) {
			return errors.Join(errors.New("a subscriber has saved nothing"), err)
		}
		return nil
	})
}

func (b *brokerage) subscribe(ctx context.Context, i int) (err error) {
	format := messageFormats[i]
	cmd := exec.Command(b.Program, append(b.broker.subscriber(ctx, format), "--format", format, "--token", b.Token)...)
	if format == "json" {
		cmd.Args = append(cmd.Args, "--table", b.Named("@"+b.table), "--sensor-keys", "s")
	}
	for _, n := range b.Nodes {
		cmd.Args = append(cmd.Args, "--url", n.HTTPURL)
	}
	b.subscribers[i], err = b.Spawn("subscriber-"+b.table+"-"+format, cmd)
	return err
}

// tell sends one message of a device, as publisher i does.
func (b *brokerage) tell(ctx context.Context, i, d int, value int64) error {
	plant, line, device := b.Fleet.Key(d)
	format, at := messageFormats[i%len(messageFormats)], b.Began.UnixMicro()+b.Now().Microseconds()
	jsonTime, lineTime := fmt.Sprintf(`"ts": %d, `, at), fmt.Sprintf(" %d000", at)
	if i >= publishers-b.untimed {
		jsonTime, lineTime = "", ""
	}
	// Changing text would be taken for the name of a device, but for a known key and one that a flag names.
	textKey := [...]string{"s", "message"}[i/len(messageFormats)%2]
	body := fmt.Sprintf(`{%s"n": %d, %q: "t%[2]d"}`, jsonTime, value, textKey)
	if format == "line" {
		body = fmt.Sprintf(`%s n=%d,s="t%[2]d"%s`, b.Named("@"+b.table), value, lineTime)
	}
	return b.broker.send(ctx, i, format, plant+"/"+line+"/"+device, body)
}

func (b *brokerage) publish(ctx context.Context, w *traffic.Writer) {
	i := w.Home
	if err := b.tell(ctx, i, publisherDevice(i), b.sent[i].Add(1)); err != nil {
		b.Violate("audit", "the broker did not take a message at %v: %v", b.Now(), err)
	}
	b.Count("message published")
}

// disturb kills, stops or pauses a subscriber, whatever the nodes are suffering.
func (b *brokerage) disturb(ctx context.Context, w *traffic.Writer) {
	if !b.broker.hasSettled(ctx, messageFormats[w.Home]) {
		return
	}
	s, sig := b.subscribers[w.Home], []syscall.Signal{syscall.SIGKILL, syscall.SIGKILL, syscall.SIGTERM, syscall.SIGSTOP}[w.Rand.IntN(4)]
	if s.Signal(sig) != nil {
		b.Violate("crash", "the subscriber of %s had ended by itself at %v", messageFormats[w.Home], b.Now())
	}
	b.Count(b.table + " subscriber " + sig.String())
	if runner.Sleep(ctx, 10*time.Millisecond<<w.Rand.IntN(9)); sig == syscall.SIGSTOP && s.Signal(syscall.SIGCONT) == nil {
		return
	}
	if !s.EndsWithin(traffic.Patience) {
		b.Violate("recovery", "the subscriber of %s did not obey signal %d", messageFormats[w.Home], sig)
	} else if err := b.subscribe(ctx, w.Home); err != nil {
		b.subscribers[w.Home] = s
		b.Violate("audit", "a subscriber could not be started: %v", err)
	}
}

func (b *brokerage) look(ctx context.Context, n *traffic.Node) error {
	var floors [publishers]int64
	for i := range floors {
		floors[i] = b.shown[i].Load()
	}
	res, err := b.SQL(ctx, history.Long+b.table, n, publishedSQL, b.table)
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
		res, err := b.SQL(ctx, "audit", b.Nodes[0], setApartSQL, b.table)
		if len(res.Rows) > 0 {
			b.Violate("rejected", "%d published readings were kept apart, such as for %v", len(res.Rows), res.Rows[0])
		}
		return err
	})
}
