package mqtt

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/paho"

	"shoal/internal/tests/tier"
	"shoal/internal/tools/bridge"
	"shoal/internal/tools/mqtt/mqtttest"
)

func sample(second int) string { return fmt.Sprintf(`{"ts": %d, "a": %d}`, 1710324000+second, second) }

func (r *rig) mustStop() {
	r.t.Helper()
	if _, err := r.stop(); err != nil {
		r.t.Fatal(err)
	}
}

func TestAForbiddenPlantsMessagesStayAtTheBrokerWhileOthersPass(t *testing.T) {
	tier.Long(t)
	inEachVersion(t, "json", "+/+/+", func(t *testing.T, r *rig) {
		r.rows("SELECT shoal.limit_to_plants('broker', '{p}')::text")
		client := r.mustStart()
		client.Send("q/l/d", sample(1))
		// These are more than a broker of 3.1.1 has in flight.
		for range 50 {
			client.Send("p/l/d", `{"note": "two\nlines", "parts": 1}`)
		}
		client.Send("q/l/d", sample(2))
		const counts = "SELECT plant || count(*) FROM readings GROUP BY plant ORDER BY 1"
		r.await(counts, "p50")
		if _, err := r.stop(); !strings.Contains(fmt.Sprint(err), `plant "q"`) {
			t.Fatalf("got %v", err)
		}
		r.mustStart().Send("q/l/d", sample(3))
		r.rows("SELECT shoal.limit_to_plants('broker', NULL)::text")
		r.await(counts, "p50", "q3")
	})
}

func TestLinesWaitForATableThatIsMissingForAWhile(t *testing.T) {
	r := newRig(t, "line", "+/+/+")
	link := r.broker.Link(r.broker.Address)
	r.config.Broker.Host = link.Address
	client := r.mustStart()
	client.Send("p/l/d", "power a=1\nreadings a=1")
	r.await("SELECT count(*)::text FROM readings", "1")
	link.Cut()
	client.Send("p/l/d", "power a=2\nreadings a=2")
	r.await("SELECT sum(value)::text FROM readings", "3")
	r.rows("CREATE TABLE power (LIKE readings INCLUDING ALL)")
	r.await("SELECT value::text FROM power ORDER BY ts", "1", "2")
	r.mustStop()
	r.mustStart().Send("p/l/d", "power a=3")
	r.await("SELECT value::text FROM power ORDER BY ts", "1", "2", "3")
}

func TestAMistypedMeasurementStopsNoOtherMessage(t *testing.T) {
	r := newRigThatWaits(t, time.Second, "line", "+/+/+")
	r.config.Broker.Host = r.broker.Old("")
	client := r.mustStart()
	// These are more than may wait in the subscriber, and than the broker has in flight.
	client.Send("p/l/d", strings.Repeat(`raedings note="`+strings.Repeat("x", 60_000)+"\" 1710324000000000000\n", bridge.BatchBytes/60_000+1))
	for range 50 {
		client.Send("p/l/d", "raedings a=1")
	}
	client.Send("p/l/d", "readings a=1")
	r.await("SELECT concat_ws(' ', (SELECT count(*) FROM readings), (SELECT count(*) FROM rejected_readings WHERE sensor = 'stray:raedings.a'), (SELECT count(*) FROM rejected_text_readings))", "1 50 1")
	r.mustStop()
}

func TestJSONWaitsForItsTableHoweverLong(t *testing.T) {
	r := newRigThatWaits(t, time.Nanosecond, "json", "+/+/+")
	r.config.Table = "power"
	p := bridge.NewPoster(&r.config.Settings)
	p.Counts.Saved = 1
	for _, lines := range []string{"power,plant=p,line=l,device=d a=1 1000\n", ""} {
		if _, err := p.Save(t.Context(), &bridge.Batch{Lines: []byte(lines)}); err != nil || p.WaitsFor == "" {
			t.Fatalf("nothing waits: %v", err)
		}
	}
}

func TestAMessageWhoseAcknowledgementIsLostIsStoredOnce(t *testing.T) {
	inEachVersion(t, "json", "+/+/+", func(t *testing.T, r *rig) {
		link := r.broker.Link(r.config.Broker.Host)
		r.config.Broker.Host = link.Address
		client := r.mustStart()
		link.Mute()
		for range 10 {
			client.Send("p/l/d", `{"parts": 1}`)
		}
		r.await("SELECT sum(value)::text FROM readings HAVING count(*) > 0", "10")
		link.Cut()
		client.Send("p/l/d", `{"parts": 1}`)
		client.Send("p/l/d", `{"parts": 100}`)
		r.await("SELECT sum(value)::text FROM readings", "111")
	})
}

func TestARetainedMessageIsTakenOnce(t *testing.T) {
	inEachVersion(t, "json", "+/+/+", func(t *testing.T, r *rig) {
		client := r.mustStart()
		if _, err := client.Publish(t.Context(), &paho.Publish{Topic: "p/l/kept", Payload: []byte(sample(0)), QoS: 1, Retain: true}); err != nil {
			t.Fatal(err)
		}
		for i := 1; i <= 2; i++ {
			client.Send("p/l/d", sample(i))
			r.await("SELECT count(*)::text FROM readings", fmt.Sprint(i+1))
		}
		r.rows("DELETE FROM readings")
		r.mustStop()
		r.mustStart().Send("p/l/d", sample(3))
		r.await(everything, "p/l/d a 3 3")
	})
}

func TestARetainedMessageThatWasNeverSavedIsNotPassedOver(t *testing.T) {
	r := newRig(t, "json", "+/+/+")
	r.config.Broker.Host, r.config.ClientID = r.broker.Old(""), "one"
	r.rows("SELECT shoal.limit_to_plants('broker', '{p}')::text")
	client := r.broker.Connect(nil)
	retain := func(topic string, qos byte) {
		if _, err := client.Publish(t.Context(), &paho.Publish{Topic: topic, Payload: []byte(sample(0)), QoS: qos, Retain: true}); err != nil {
			t.Fatal(err)
		}
	}
	// These are more than the broker has in flight.
	for device := range 50 {
		retain(fmt.Sprint("q/l/", device), 1)
	}
	r.mustStart()
	r.awaitRefused("not saved yet")
	r.cluster.Eventually(func(context.Context) error {
		kept := session{dir: filepath.Join(brokerDir(r.config.StateDir, r.config.Broker), digest(r.config.ClientID))}
		if kept.read(sessionFile, &kept); kept.Settled == nil {
			return errors.New("the subscription is not noted yet")
		}
		return nil
	})
	_, _ = r.stop()
	retain("q/l/unqueued", 0)
	retain("q/l/queued", 1)
	r.rows("SELECT shoal.limit_to_plants('broker', NULL)::text")
	r.mustStart()
	r.await("SELECT count(*)::text FROM readings", "52")
}

func TestSubscribersThatStartTogetherShareNoSession(t *testing.T) {
	for range 20 {
		dir := t.TempDir()
		open := func(filters ...string) *session {
			config := &Config{Broker: &url.URL{Host: "broker"}, Topics: filters, StateDir: dir, Settings: bridge.Settings{Log: slog.New(slog.DiscardHandler)}}
			topics, _ := parseTopics(config)
			s, err := openSession(config, topics, "")
			if err != nil || s.lock == nil {
				t.Errorf("%s has no session of its own: %v", filters, err)
			}
			return s
		}
		filters := strings.Fields("a b c d e f g h")
		open(filters...).close()
		var all sync.WaitGroup
		for _, filter := range filters {
			all.Go(func() { t.Cleanup(open(filter).close) })
		}
		all.Wait()
	}
}

func TestATopicThatFitsSeveralFiltersIsSavedOnce(t *testing.T) {
	r := newRig(t, "json", "a/{plant}/{line}/{device}", "a/{plant}/{line}/{device}/{sensor}", "b/{plant}/{line}/{device}/x/+", "b/{plant}/{line}/{device}/+/y")
	client := r.mustStart()
	for _, topic := range []string{"a/p/l/d", "b/p/l/e/x/y", "b/p/l/neither/z/z", "a/p/l/f/s"} {
		client.Send(topic, `{"parts": 1}`)
	}
	r.await(everything, "p/l/d parts now 1", "p/l/e parts now 1", "p/l/f s.parts now 1")
	r.awaitRefused()
}

func TestTheQueueOfASessionWithOverlappingFiltersAndNoStateIsSavedOnce(t *testing.T) {
	r := newRig(t, "json", "a/+/+/+", "a/{plant}/{line}/{device}/#", "a/{plant}/{line}/e")
	r.config.ClientID, r.config.Names[bridge.DeviceName] = "mine", "e"
	conn, err := net.Dial("tcp", r.broker.Address)
	if err != nil {
		t.Fatal(err)
	}
	earlier := paho.NewClient(paho.ClientConfig{Conn: conn})
	_, err = earlier.Connect(t.Context(), &paho.Connect{ClientID: "mine", Properties: &paho.ConnectProperties{SessionExpiryInterval: new(uint32(sessionSecs))}})
	for _, filter := range []string{"a/+/+/+", "a/+/+/+/#", "a/+/+/e"} {
		if err == nil {
			_, err = earlier.Subscribe(t.Context(), &paho.Subscribe{Subscriptions: []paho.SubscribeOptions{{Topic: filter, QoS: 1}}})
		}
	}
	if err != nil || earlier.Disconnect(&paho.Disconnect{}) != nil {
		t.Fatal(err)
	}
	client := r.broker.Connect(nil)
	// These fit one, two and three of the filters.
	for _, topic := range slices.Repeat([]string{"a/p/l/d/s", "a/p/l/d", "a/p/l/e"}, 5) {
		client.Send(topic, `{"parts": 1}`)
	}
	r.mustStart()
	r.await("SELECT (SELECT count(*) FROM readings) || ' ' || count(*) FROM rejected_readings WHERE reason = 'repeat'", "15 15")
}

func TestTheBrokersQueueOutlastsAChangeOfFlags(t *testing.T) {
	tier.Long(t)
	inEachVersion(t, "json", "a/{plant}/{line}/{device}", func(t *testing.T, r *rig) {
		r.config.Table, r.config.Topics = "wrong", append(r.config.Topics, "gone/+/+/+")
		client := r.mustStart()
		r.mustStop()
		client.Send("a/p/l/d", sample(1))
		client.Send("gone/p/l/d", sample(2))
		r.config.Table, r.config.Topics = "readings", []string{"b/+/+/+", "a/#"}
		r.mustStart()
		// A subscriber with topics of its own has a session of its own.
		r.config.Topics = []string{"c/+/+/+"}
		r.mustStart()
		for _, first := range []string{"gone", "a", "b", "c"} {
			client.Send(first+"/q/l/"+first, `{"n": 1}`)
		}
		r.await(everything, "p/l/d a 1 1", "p/l/d a 2 2", "q/l/a n now 1", "q/l/b n now 1", "q/l/c n now 1")
	})
}

func TestASubscriptionOfQoS0IsRefusedUnlessItIsAllowed(t *testing.T) {
	r := newRig(t, "json", "+/+/+")
	lossy := mqtttest.Start(t, "max_qos 0")
	for _, r.config.Broker.Host = range []string{lossy.Address, lossy.Old("")} {
		if err := r.start(); !strings.Contains(fmt.Sprint(err), "only QoS 0") {
			t.Fatalf("got %v", err)
		}
	}
	r.config.AllowsQoS0 = true
	r.mustStart()
}

func TestAMessageThatFitsNoPostStopsNoOther(t *testing.T) {
	tier.Long(t)
	r := newRig(t, "line", "+/+/+")
	kept := r.countUnreadable()
	client := r.mustStart()
	// Its lines must be sorted before they are parted.
	client.Send("p/l/d", "readings a=3 1710324003000000000\nreadings image=\""+strings.Repeat("A", 65<<20)+"\" 1710324002000000000\nreadings a=1 1710324001000000000")
	client.Send("p/l/d", "readings a=4 1710324004000000000")
	r.await(everything, "p/l/d a 1 1", "p/l/d a 3 3", "p/l/d a 4 4")
	if r.awaitRefused("too large"); kept.Load() < 65<<20 || kept.Load() > 2*65<<20 {
		t.Errorf("%d bytes are kept", kept.Load())
	}
}

func TestASessionThatTheBrokerDoesNotKeepIsReported(t *testing.T) {
	r := newRig(t, "json", "+/+/+")
	// This accepts a session of MQTT 5, for 0 s.
	r.config.Broker.Host = r.broker.Answering("\x20\x08\x00\x00\x05\x11\x00\x00\x00\x00")
	if err := r.start(); !strings.Contains(fmt.Sprint(err), "keeps no session") {
		t.Fatalf("got %v", err)
	}
	r.broker = mqtttest.Start(t, "persistence false")
	r.config.Broker.Host = r.broker.Address
	client := r.mustStart()
	for i := 1; i <= 2; i++ {
		client.Send("p/l/d", sample(i))
		r.await("SELECT count(*)::text FROM readings", fmt.Sprint(i))
	}
	r.broker.Stop()
	r.broker.Restart()
	r.awaitRefused("the broker has lost the session")
}
