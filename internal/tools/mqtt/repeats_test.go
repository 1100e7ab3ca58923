package mqtt

import (
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/paho"

	"shoal/internal/tests/tier"
	"shoal/internal/tools/bridge"
)

func newJSONIntake(config *Config) *intake {
	topics, _ := parseTopics(config)
	return &intake{topics: topics, format: plainFormat{bridge.NewJSONFormat(&config.Settings), topics}}
}

func TestAMessageWithNoTimeIsStoredOnceIfItsIDIsReusedAndItsAcknowledgementLost(t *testing.T) {
	r := newRig(t, "json", "+/+/+")
	for fate, want := range map[string]string{"unsent": "2 saved", "unknown": "2 saved, and a repeat", "read": "3 saved"} {
		shared, p := newJSONIntake(&r.config), bridge.NewPoster(&r.config.Settings)
		deliver := func(q *queue, payload string, isResent bool) []uint16 {
			q.add(&message{topic: "p/l/" + fate, payload: []byte(payload), packetID: 1, isResent: isResent})
			q.add(&message{topic: "p/l/other", payload: []byte(payload), packetID: 2})
			b, _ := q.take(t.Context())
			saved, err := p.Save(t.Context(), &b.Batch)
			if err != nil || len(saved) != 2 {
				t.Fatalf("%v are saved: %v", saved, err)
			}
			return saved
		}
		broken := newQueue(shared)
		broken.noteAcknowledged(deliver(broken, `{"parts": 1}`, false))
		saved := deliver(broken, `{"parts": 2}`, false)
		if fate == "unsent" {
			broken.close(true)
		}
		if broken.noteAcknowledged(saved); fate == "read" {
			broken.confirm(broken.takeUnconfirmed(), time.Now())
		}
		deliver(newQueue(shared), `{"parts": 2}`, true)
		if got := r.rows("SELECT concat(count(*), ' saved', (SELECT ', and a ' || reason FROM rejected_readings WHERE device = '" + fate + "')) FROM readings WHERE device = '" + fate + "'"); got != want {
			t.Errorf("with its acknowledgement %s: got %s", fate, got)
		}
	}
	r.await("SELECT count(*)::text FROM readings WHERE device = 'other'", "9")
}

func TestAMessageThatIsResentUnderAnotherIDIsStoredOnce(t *testing.T) {
	for broker, test := range map[string]struct {
		again message
		want  []novelty
	}{
		"RabbitMQ":   {message{packetID: 1, isResent: true}, []novelty{isTwin, isRepeat, isDoubtful, isNew}},
		"Aedes":      {message{packetID: 900, mayBeQueued: true}, []novelty{isTwin, isDoubtful, isDoubtful, isNew}},
		"Mosquitto":  {message{packetID: 103, isResent: true}, []novelty{isRepeat, isRepeat, isNew, isNew}},
		"a live one": {message{packetID: 900}, []novelty{isNew}},
	} {
		// Of four equal messages, the broker has read the first's acknowledgement, and may have the second's. The third is only saved.
		var r repeats
		for id := uint16(101); id <= 104; id++ {
			r.judge(&message{packetID: id})
			r.noteSaved(id - 1)
		}
		r.acknowledge([]uint16{101, 102})
		r.confirm([]uint16{101}, time.Now())
		r.connection++
		for i, want := range test.want {
			if got := r.judge(&test.again); got != want {
				t.Errorf("message %d from %s is judged %d, not %d", i, broker, got, want)
			}
			test.again.packetID++
		}
	}
}

func TestAMessageThatComesByAnOldAndANewFilterIsStoredOnce(t *testing.T) {
	q := newQueue(newJSONIntake(&Config{Topics: []string{"+/+/+"}, Settings: bridge.Settings{Table: "readings"}}))
	q.expectTwins([]string{"#"})
	for i, payload := range []string{`{"parts": 1}`, `{"parts": 1}`, sample(1), sample(1), `{"parts": 1}`} {
		q.add(&message{topic: "p/l/d", payload: []byte(payload), packetID: uint16(1 + i)})
	}
	b, _ := q.take(t.Context())
	for i, d := range b.Deliveries {
		if (d.Doubtful != 0) != (i%2 == 1) || (d.Doubtful == b.TimeOf(d.Span)) != (i == 1) || d.From == d.To {
			t.Errorf("message %d has %q, in doubt: %t", i, b.Text(d.Span), d.Doubtful != 0)
		}
	}
}

func TestAMessageOfQoS0ThatComesByAnOldAndANewFilterIsStoredOnce(t *testing.T) {
	q := newQueue(newJSONIntake(&Config{Topics: []string{"+/+/+"}, Settings: bridge.Settings{Table: "readings"}}))
	q.expectTwins([]string{"p/#"})
	for _, topic := range []string{"p/l/d", "p/l/d", "other/l/d", "other/l/d"} {
		q.add(&message{topic: topic, payload: []byte(`{"parts": 1}`)})
	}
	b, _ := q.take(t.Context())
	second := b.Entries()[1]
	if len(b.Entries()) != 4 || len(b.Deliveries) != 1 || b.Deliveries[0] != (bridge.Delivery{Span: second, Doubtful: b.TimeOf(second)}) {
		t.Errorf("of %q, these are in doubt: %v", b.Lines, b.Deliveries)
	}
}

func TestARetainedMessageThatOthersHaveFollowedBringsNoDeletedReadingBack(t *testing.T) {
	tier.Long(t)
	inEachVersion(t, "json", "+/+/+", func(t *testing.T, r *rig) {
		client := r.mustStart()
		if _, err := client.Publish(t.Context(), &paho.Publish{Topic: "p/l/kept", Payload: []byte(sample(0)), QoS: 1, Retain: true}); err != nil {
			t.Fatal(err)
		}
		client.Send("p/l/kept", sample(1))
		r.await(everything, "p/l/kept a 0 0", "p/l/kept a 1 1")
		// A new filter brings the retained messages over MQTT 5 too.
		for _, topic := range []string{"+/+/+", "#"} {
			r.mustStop()
			r.rows("DELETE FROM readings")
			r.config.Topics = []string{topic}
			r.mustStart().Send("p/l/last", sample(2))
			r.await("SELECT device FROM readings WHERE device = 'last'", "last")
			if got := r.rows(everything); got != "p/l/last a 2 2" {
				t.Fatalf("with %s: got %q", topic, got)
			}
		}
	})
}

func TestAnOlderRetainedMessageIsKeptIfTheSessionMayNotHaveHadIt(t *testing.T) {
	for name, m := range map[string]message{"queued": {mayBeQueued: true}, "resent": {isResent: true}, "of a new session": {}} {
		q := newQueue(newJSONIntake(&Config{Topics: []string{"+/+/+"}, Settings: bridge.Settings{Table: "readings"}}))
		q.add(&message{topic: "p/l/d", payload: []byte(sample(1)), packetID: 1})
		q.noteAcknowledged([]uint16{1})
		if q = newQueue(q.intake); !m.mayBeQueued && !m.isResent {
			q.forgetSession()
		}
		// A subscription brings only one message of a topic.
		for i := range 2 {
			m.topic, m.payload, m.retained, m.packetID = "p/l/d", []byte(sample(-i)), true, uint16(2+i)
			q.add(&m)
			if b, _ := q.take(t.Context()); len(b.Lines) == 0 || (b.Deliveries[0].Doubtful == bridge.AnyTime) != (i == 0) {
				t.Errorf("message %d that is %s gives %q and %v", i, name, b.Lines, b.Deliveries)
			}
		}
	}
}

func TestARetainedMessageThatTheSessionNeverHadIsKept(t *testing.T) {
	tier.Long(t)
	r := newRig(t, "json", "kept/{plant}/{line}/{device}", "back/{plant}/{line}/{device}")
	r.config.Broker.Host, r.config.ClientID = r.broker.Old(""), "one"
	other := func(second int) string { return strings.Replace(sample(second), `"a"`, `"b"`, 1) }
	topics := []struct {
		name, earlier, retained string
		qos                     byte
	}{
		{"back/p/l/again", sample(1), other(0), 1},
		{"kept/p/l/clock", `{"ts": 4070908800, "a": 1}`, other(1), 0},
		{"kept/p/l/older", sample(1), other(0), 0},
		{"kept/p/l/same", sample(1), other(1), 0},
		{"kept/p/l/untimed", `{"a": 1}`, other(1), 0},
		{"kept/p/l/window", sample(1), "[" + other(2) + "," + other(0) + "]", 0},
	}
	client := r.mustStart()
	for _, topic := range topics {
		client.Send(topic.name, topic.earlier)
	}
	r.await("SELECT count(*)::text FROM readings", "5")
	r.mustStop()
	r.config.Topics = r.config.Topics[:1]
	r.mustStart().Send("kept/p/l/last", sample(0))
	r.await("SELECT count(*)::text FROM readings", "6")
	r.mustStop()
	for _, topic := range topics {
		if _, err := client.Publish(t.Context(), &paho.Publish{Topic: topic.name, Payload: []byte(topic.retained), QoS: topic.qos, Retain: true}); err != nil {
			t.Fatal(err)
		}
	}
	client.Send("unheard", "The broker has the others once it has this.")
	r.config.Topics = r.config.Topics[:2]
	r.mustStart()
	r.await("SELECT line FROM ("+everything+") t (line) WHERE line LIKE '% b %' ORDER BY 1", "p/l/again b 0 repeat:0", "p/l/clock b 1 1",
		"p/l/older b 0 repeat:0", "p/l/same b 1 1", "p/l/untimed b 1 1", "p/l/window b 0 0", "p/l/window b 2 2")
}

func TestOnlyAMessageThatWasSavedIsDoubtedAtItsTopicsNewestTime(t *testing.T) {
	for sensor, want := range map[string]int64{"a": bridge.AnyTime, "b": bridge.AnyTime, "new": 0} {
		q := newQueue(newJSONIntake(&Config{Topics: []string{"+/+/+"}, Settings: bridge.Settings{Table: "readings"}}))
		of := func(sensor string) []byte { return []byte(`{"ts": 1710324000, "` + sensor + `": 1}`) }
		for i, earlier := range []string{"a", "b", "c"} {
			q.add(&message{topic: "p/l/d", payload: of(earlier), packetID: uint16(1 + i)})
		}
		q.noteAcknowledged([]uint16{1, 2, 3})
		q = newQueue(q.intake)
		q.add(&message{topic: "p/l/d", payload: of(sensor), packetID: 4, retained: true, mayBeQueued: true})
		if b, _ := q.take(t.Context()); len(b.Lines) == 0 || b.Deliveries[0].Doubtful != want {
			t.Errorf("%s gives %q and %v", sensor, b.Lines, b.Deliveries)
		}
	}
}

func TestASecondBreakDuringAResendDoublesNoMessage(t *testing.T) {
	for broker, test := range map[string]struct {
		again    message
		firstIDs [2]uint16
	}{"RabbitMQ": {message{isResent: true}, [2]uint16{1, 1}}, "Aedes": {message{mayBeQueued: true}, [2]uint16{900, 500}}} {
		var r repeats
		for i := range uint16(3) {
			r.judge(&message{packetID: 100 + i, payload: []byte{byte(i)}})
			r.noteSaved(100 + i)
		}
		r.acknowledge([]uint16{101})
		for try, count := range []uint16{1, 3} {
			r.connection++
			for i := range count {
				if test.again.packetID, test.again.payload = test.firstIDs[try]+i, []byte{byte(i)}; r.judge(&test.again) == isNew {
					t.Errorf("message %d of resend %d from %s is taken for new", i, try, broker)
				}
			}
		}
	}
}
