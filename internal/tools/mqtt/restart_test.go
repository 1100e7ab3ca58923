package mqtt

import (
	"fmt"
	"log/slog"
	"net/url"
	"strings"
	"testing"
	"time"

	"shoal/internal/tools/bridge"
	"shoal/internal/values/types"
)

func TestNewFiltersThatOverlapSaveTheQueueOfAFormerOne(t *testing.T) {
	// The second is also what the new ones are widened to.
	for _, former := range []string{"#", "+/+/#"} {
		t.Run(former, func(t *testing.T) {
			r := newRig(t, "json", former)
			r.config.Names = [4]string{"p", "l", "d"}
			other := strings.Replace(sample(51), "{", `{"sensor": "other", `, 1)
			client := r.mustStart()
			r.mustStop()
			for i := range 50 {
				client.Send("munich/press/p1", sample(i))
			}
			r.config.Topics = []string{"berlin/+/#", "+/energy/#"}
			r.mustStart()
			client.Send("munich/press/p1", sample(50))
			client.Send("berlin/oven/o1", other)
			r.await("SELECT count(*) || ' ' || max(ts - '2024-03-13 10:00Z') FROM readings", "51 00:00:51")
		})
	}
}

func TestABrokerThatFailsOneGreetingIsNotTakenForAnOldOne(t *testing.T) {
	r := newRig(t, "json", "+/+/+")
	r.config.Broker.Host, r.config.ClientID = r.broker.FailingOnce(), "mine"
	s := &subscriber{Config: r.config, intake: *newJSONIntake(&r.config), session: new(session), poster: bridge.NewPoster(&r.config.Settings)}
	c, err := s.connect(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if spoken := c.version(); spoken != "5" {
		t.Errorf("it speaks %s", spoken)
	}
	c.close()
}

func TestARestartInTheHourThatRepeatsKeepsItsPass(t *testing.T) {
	r := newRig(t, "json", "+/+/+")
	berlin, err := time.LoadLocation("Europe/Berlin")
	if err == nil {
		r.config.Zone, err = types.LoadZone("Europe/Berlin")
	}
	if err != nil {
		t.Fatal(err)
	}
	client := r.mustStart()
	send := func(device string, from, to int) {
		for i := from; i < to; i++ {
			at := time.Date(2024, 10, 26, 23, 30+10*i, 0, 0, time.UTC)
			client.Send("p/l/"+device, fmt.Sprintf(`{"time": %q, "parts": 1}`, at.In(berlin).Format(time.DateTime)))
		}
	}
	send("d", 0, 11)
	r.await("SELECT count(*)::text FROM readings", "11")
	r.mustStop()
	send("d", 11, 18)
	// Nothing shows in which pass this one starts.
	send("unknown", 11, 18)
	r.mustStart()
	r.await("SELECT device || ' ' || count(*) FROM readings GROUP BY device ORDER BY 1", "d 18", "unknown 3")
	r.await("SELECT device || ' ' || reason || ' ' || count(*) FROM rejected_readings GROUP BY device, reason", "unknown doubtful time 4")
}

func TestMessagesThatShareAnIDInFlightAreEachKnownWhenTheyAreResent(t *testing.T) {
	var r repeats
	// The first waits, so none is acknowledged. The last equals it.
	payloads := []string{"waits", "saved", "saved", "waits"}
	judgeAll := func(isResent bool, want ...novelty) {
		t.Helper()
		r.connection++
		for i, payload := range payloads {
			if got := r.judge(&message{payload: []byte(payload), packetID: 5, isResent: isResent}); got != want[i] {
				t.Errorf("on connection %d, message %d is judged %d", r.connection, i, got)
			}
		}
	}
	judgeAll(false, isNew, isNew, isNew, isNew)
	judgeAll(true, isRepeat, isRepeat, isRepeat, isRepeat)
	judgeAll(true, isRepeat, isRepeat, isRepeat, isRepeat)
	r.acknowledge([]uint16{5, 5, 5, 5})
	r.confirm([]uint16{5}, time.Now())
	payloads = payloads[1:2]
	judgeAll(true, isNew)
}

func TestNoSessionPassesToAnotherClusterUnlessItIsNamed(t *testing.T) {
	config := &Config{Broker: &url.URL{Host: "broker"}, Topics: []string{"#"}, Settings: bridge.Settings{Format: "json", Log: slog.New(slog.DiscardHandler)}}
	topics, _ := parseTopics(config)
	idFor := func(cluster string) (string, error) {
		s, err := openSession(config, topics, cluster)
		if err != nil {
			return "", err
		}
		defer s.close()
		return s.ClientID, nil
	}
	one, _ := idFor("one")
	if other, _ := idFor("other"); other == one {
		t.Errorf("with no state, both have %s", one)
	}
	config.StateDir = t.TempDir()
	one, _ = idFor("one")
	if other, err := idFor("other"); !strings.Contains(fmt.Sprint(err), "--client-id "+one) {
		t.Errorf("the other has %s: %v", other, err)
	}
	if again, err := idFor("one"); again != one {
		t.Errorf("it has %s, and not %s: %v", again, one, err)
	}
	config.ClientID = one
	if named, err := idFor("other"); named != one {
		t.Error(err)
	}
	config.Format, config.HostID = "sparkplug", "host"
	if _, err := idFor("other"); err == nil {
		t.Error("Sparkplug's clean start would discard the queue")
	}
}
