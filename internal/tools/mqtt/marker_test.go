package mqtt

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/tests/tier"
	"shoal/internal/tools/bridge"
	"shoal/internal/tools/mqtt/mqtttest"
)

func TestAFilterIsKeptHoweverLongItsBrokerWithholdsItsQueue(t *testing.T) {
	const ackWait = 5 * time.Minute
	// What comes late may find the window full of another filter's messages, and is then withheld again.
	for isShared, want := range map[bool]time.Duration{false: ackWait, true: 2 * ackWait} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			b := backlog{filters: []string{"old"}, mayWithhold: true, resentBy: began.Add(resendTime), drained: make(chan struct{})}
			b.isShared.Store(isShared)
			time.AfterFunc(ackWait, func() {
				b.hear(&message{topic: "old", isResent: true})
				b.learnAckWait(ackWait)
			})
			b.drain(func(length time.Duration) (int, bool) {
				time.Sleep(length)
				return 0, true
			}, func(time.Duration) bool { return time.Since(began) < time.Hour })
			if took := time.Since(began); took < want || took > want+time.Minute {
				t.Errorf("the filter was given up after %v, want %v", took, want)
			}
		})
	}
}

func TestAMarkerIsAcknowledgedOnceAndOnlyWhenItIsSaved(t *testing.T) {
	for isSavedFirst, want := range map[bool]string{true: "[[2] [1]]", false: "[[] [1 2]]"} {
		q := newQueue(newJSONIntake(&Config{Topics: []string{"+/+/+"}, Settings: bridge.Settings{Table: "readings"}}))
		q.marker.isWanted = true
		for i, id := range []uint16{1, 2, 1} {
			if _, isBack := q.timeMarker(&message{packetID: id}); isBack != (i == 2) {
				t.Errorf("message %d counts as the marker's return: %v", i, isBack)
			}
		}
		var sent [2][]uint16
		if isSavedFirst {
			sent = [2][]uint16{q.noteAcknowledged([]uint16{1, 2}), q.dropMarker()}
		} else {
			sent = [2][]uint16{q.dropMarker(), q.noteAcknowledged([]uint16{1, 2})}
		}
		if fmt.Sprint(sent) != want {
			t.Errorf("it acknowledged %v, want %s", sent, want)
		}
	}
}

// NATS withholds the messages that the first run left in flight. The second has lost its note of that, so no wait of its own covers them.
func TestNATSLosesNoWithheldMessageToAChangeOfFilters(t *testing.T) {
	tier.Long(t)
	r := newRig(t, "line", "old/{plant}/{line}/{device}")
	nats := mqtttest.StartNATS(t, 8*time.Second)
	r.config.Broker.Host, r.config.ClientID = nats.Address, "one"
	r.mustStart()
	for i := range 5 {
		nats.Send("old/p/l/d", fmt.Sprintf("power s%d=1", i))
	}
	r.awaitRefused("not saved yet")
	if _, err := r.stop(); err == nil || !strings.Contains(err.Error(), "stopped before all was saved") {
		t.Fatalf("it stopped with %v", err)
	}
	topics, _ := parseTopics(&r.config)
	remembered, err := openSession(&r.config, topics, "")
	if err != nil {
		t.Fatal(err)
	}
	remembered.awaitResend(false)
	remembered.close()
	r.rows("CREATE TABLE power (LIKE readings INCLUDING ALL)")
	nats.Send("old/p/l/d", "power marker=1")
	r.config.Topics = []string{"+/{plant}/{line}/{device}"}
	r.mustStart()
	nats.Send("new/p/l/d", "power last=1")
	r.await("SELECT string_agg(sensor, ' ' ORDER BY sensor) FROM power", "last marker s0 s1 s2 s3 s4")
}
