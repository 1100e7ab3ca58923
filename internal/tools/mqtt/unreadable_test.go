package mqtt

import (
	"bytes"
	"context"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/eclipse/paho.golang/paho"

	"shoal/internal/contract/backend"
	"shoal/internal/tools/bridge"
)

// keptWhole lists the unreadable messages, with the pieces of each joined.
const keptWhole = `SELECT string_agg(value, '' ORDER BY sensor) FROM rejected_text_readings
	WHERE reason = 'unreadable' AND sensor LIKE '%.message%' GROUP BY ts ORDER BY ts`

func TestAWrongFlagLeavesTheQueueWithTheBroker(t *testing.T) {
	for name, spoil := range map[string]func(*Config){
		"--format":  func(c *Config) { c.Format = "line" },
		"no --line": func(c *Config) { c.Topics = []string{"{plant}/+/{device}"} },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, "json", "{plant}/{line}/{device}")
			client, right := r.mustStart(), r.config
			client.Send("p/l/d", sample(0))
			r.await("SELECT count(*)::text FROM readings", "1")
			r.mustStop()
			for i := range 50 {
				client.Send("p/l/d", sample(1+i))
			}
			spoil(&r.config)
			r.mustStart()
			r.await("SELECT (count(*) >= 50)::text FROM shoal.refused_lines", "true")
			if _, err := r.stop(); !strings.Contains(fmt.Sprint(err), "--keep-unreadable") {
				t.Errorf("it ended with %v", err)
			}
			r.config = right
			r.mustStart()
			r.await("SELECT count(*) || ' ' || (SELECT count(*) FROM rejected_text_readings) FROM readings", "51 0")
		})
	}
}

func TestEveryUnreadableMessageIsKeptWhole(t *testing.T) {
	r := newRig(t, "json", "+/+/+")
	r.rows("SELECT shoal.limit_to_plants('broker', '{p}')::text")
	client := r.mustStart()
	client.Send("p/l/d", sample(0))
	r.await("SELECT count(*)::text FROM readings", "1")
	r.mustStop()
	// The next run knows that its flags are right, and a node's log would take only 2,000.
	r.mustStart()
	binary, awkward := strings.Repeat("\x00\xff\"", 50_000), "{\"a\\\\\":\r\n\\"
	want := []string{base64.StdEncoding.EncodeToString([]byte(binary)), awkward, `{"a": 1, "wave": [1, 2]}`}
	for _, payload := range []string{binary, awkward, want[2]} {
		client.Send("p/l/d", payload)
	}
	for i := range 2100 {
		want = append(want, fmt.Sprint("{", i))
		client.Send("q/l/d", want[len(want)-1])
	}
	r.await(keptWhole, want...)
	r.mustStop()
}

func TestEveryLineThatANodeFindsMalformedIsKeptWhole(t *testing.T) {
	r := newRig(t, "line", "#")
	r.config.KeepsUnreadable = true
	var want []string
	for i := range 1100 {
		want = append(want, fmt.Sprintf("readings,plant=p,line=l a=%d,s=\"x\ny\" 1710324000000000000", i))
	}
	batch := &bridge.Batch{Lines: []byte(strings.Join(want, "\n") + "\n")}
	batch.Deliveries = []bridge.Delivery{{Span: bridge.Span{To: len(batch.Lines)}, PacketID: 1, IsKept: true, IsOwed: true}}
	if saved, err := bridge.NewPoster(&r.config.Settings).Save(t.Context(), batch); err != nil || len(saved) != 1 {
		t.Fatal(saved, err)
	}
	if got := r.rows(keptWhole); got != strings.Join(want, "\n") {
		t.Errorf("%d bytes are kept, which start with %.200q", len(got), got)
	}
}

func TestKeepingAMessageOpensNoOtherPlant(t *testing.T) {
	r := newRig(t, "line", "#")
	r.rows("SELECT shoal.limit_to_plants('broker', '{p}')::text")
	p := bridge.NewPoster(&r.config.Settings)
	if _, err := p.Save(t.Context(), &bridge.Batch{Lines: []byte("    readings,plant=q,line=l,device=d s=\"x\" 1710324000000000000\n")}); err != nil || !strings.Contains(p.WaitsFor, `"q"`) {
		t.Errorf("it waits for %q: %v", p.WaitsFor, err)
	}
}

func TestAMessageWithAStringThatIsTooLongIsKeptWhole(t *testing.T) {
	config := &Config{Topics: []string{"+/+/+"}, Settings: bridge.Settings{Table: "readings"}}
	topics, _ := parseTopics(config)
	for length, isKept := range map[int]bool{backend.MaxTextBytes: false, backend.MaxTextBytes + 1: true} {
		long := strings.Repeat("x", length)
		for payload, each := range map[string]format{
			`{"s": "` + long + `"}`:                                        plainFormat{bridge.NewJSONFormat(&config.Settings), topics},
			`readings a=1,s="` + long + `"`:                                plainFormat{bridge.LineFormat{Precision: 1}, topics},
			payloadOf(0, 0, valueOf("s", 1, 12, text(metricString, long))): newSparkplugHost(config, func(*paho.Publish) {}),
		} {
			var out bridge.Batch
			m := &message{topic: "p/l/d", payload: []byte(payload), arrived: 1}
			if _, isHost := each.(*sparkplugHost); isHost {
				m.topic = "spBv1.0/g/NBIRTH/n"
			}
			if each.decode(m, &out); strings.Contains(string(out.Lines), "message.base64.00002=") != isKept {
				t.Errorf("of %.20q with %d bytes, %d are refused", payload, length, out.Counts.Refused)
			}
		}
	}
}

func TestRetainedValuesWithNoTimeDoNotWaitForTheFlagsToBeProved(t *testing.T) {
	r := newRig(t, "json", "{plant}/{line}/{device}/{sensor}")
	if _, err := r.broker.Connect(nil).Publish(t.Context(), &paho.Publish{Topic: "p/l/d/s", Payload: []byte("21.5"), QoS: 1, Retain: true}); err != nil {
		t.Fatal(err)
	}
	r.mustStart()
	r.await(keptWhole, "21.5")
	r.mustStop()
}

// unproved returns a subscriber that has read nothing with its flags, and a connection whose messages the test adds.
func (r *rig) unproved() (*subscriber, *connection) {
	topics, err := parseTopics(&r.config)
	if err != nil {
		r.t.Fatal(err)
	}
	s := &subscriber{poster: bridge.NewPoster(&r.config.Settings), session: new(session),
		intake: intake{topics: topics, format: plainFormat{bridge.NewJSONFormat(&r.config.Settings), topics}}}
	return s, &connection{queue: newQueue(&s.intake)}
}

func TestAStopEndsWhileAWrongFlagHasFilledTheRoom(t *testing.T) {
	s, c := newRig(t, "json", "+/+/+").unproved()
	c.queue.add(&message{topic: "p/l/d", payload: bytes.Repeat([]byte("{"), bridge.BatchBytes), packetID: 1})
	if _, err := s.saveNext(t.Context(), c, false); err != nil || s.poster.HasRoom() {
		t.Fatalf("%d bytes wait: %v", len(s.poster.Waiting.Lines), err)
	}
	overdue, giveUp := context.WithCancel(t.Context())
	giveUp()
	if isOver, _ := s.saveNext(overdue, c, true); !isOver || !strings.Contains(s.poster.WaitsFor, "--keep-unreadable") {
		t.Errorf("it is over: %v, and waits for %q", isOver, s.poster.WaitsFor)
	}
}

func TestARetainedMessageThatOtherFlagsMayReadStaysWithTheBroker(t *testing.T) {
	r := newRig(t, "json", "+/+/+")
	s, c := r.unproved()
	for i, payload := range []string{`{"a": 1}`, `{"a": `, `{"a": 1, "wave": [1, 2]}`} {
		c.queue.add(&message{topic: fmt.Sprint("p/l/", i), payload: []byte(payload), packetID: uint16(1 + i), retained: true})
	}
	b, _ := c.queue.take(t.Context())
	if saved, err := s.poster.Save(t.Context(), &b.Batch); err != nil || !slices.Equal(saved, []uint16{1}) {
		t.Errorf("%v may be acknowledged: %v", saved, err)
	}
	r.await(keptWhole, `{"a": 1}`)
}
