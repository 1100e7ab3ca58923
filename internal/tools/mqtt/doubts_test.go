package mqtt

import (
	"regexp"
	"slices"
	"testing"

	"shoal/internal/tools/bridge"
)

func TestReadingsInDoubtAreKeptWithTheirCauseAlsoAfterARestart(t *testing.T) {
	r := newRig(t, "json", "+/+/+")
	client := r.mustStart()
	client.Send("p/l/d", `{"ts": 1710324000, "moteid": 1, "a": 4}`)
	client.Send("p/l/d", `{"ts": 5, "b": 1}`)
	client.Send("p/l/d", `{"ts": 1710324000, "c": 1, "c_quality": 20}`)
	r.await("SELECT count(*)::text FROM rejected_readings", "2")
	r.mustStop()
	r.mustStart()
	client.Send("p/l/d", `{"ts": 1710324001, "moteid": 2, "a": 85}`)
	client.Send("p/l/d", `{"ts": 1710324002, "moteid": 1, "a": 5}`)
	r.await(everything, "p/l/d a 0 4", "p/l/d a 2 5", "p/l/d a,moteid=2 1 doubtful name:85", "p/l/d b now doubtful time:1", "p/l/d c 0 doubtful status:1", "p/l/d c_quality 0 20",
		"p/l/d moteid 0 1", "p/l/d moteid 2 1", "p/l/d moteid,moteid=2 1 doubtful name:2", "p/l/d ts now doubtful time:5")
	r.awaitRefused("--key device=moteid", "--key ts=", "--key quality=c_quality")
}

func TestAMessageWhoseTimesCountFromItsArrivalIsKeptApartIfItMayBeARepeat(t *testing.T) {
	config := &Config{Topics: []string{"+/+/+", "p/#"}, Settings: bridge.Settings{Table: "readings"}}
	topics, _ := parseTopics(config)
	q := newQueue(&intake{topics: topics, format: plainFormat{bridge.NewJSONFormat(&config.Settings), topics}})
	q.expectGivenTwins()
	for id := range uint16(2) {
		q.add(&message{topic: "p/l/d", payload: []byte(`[{"n": "a", "t": -60, "v": 1}]`), packetID: id + 1})
	}
	if got := q.batches[0].Deliveries; !slices.Equal([]int64{got[0].Doubtful, got[1].Doubtful}, []int64{0, bridge.AnyTime}) {
		t.Errorf("got %+v", got)
	}
}

func TestASensorKeepsItsDeviceWhenTheStateIsLost(t *testing.T) {
	r := newRig(t, "json", "+/+/+")
	client := r.mustStart()
	client.Send("p/l/d", `{"ts": 1710324000, "moteid": 1, "a": 4}`)
	r.await(everything, "p/l/d a 0 4", "p/l/d moteid 0 1")
	r.mustStop()
	r.config.StateDir = t.TempDir()
	r.mustStart()
	client.Send("p/l/d", `{"ts": 1710324001, "moteid": 2, "a": 85}`)
	client.Send("p/l/d", `{"ts": 1710324002, "moteid": 1, "a": 5}`)
	r.await(everything, "p/l/d a 0 4", "p/l/d a 2 5", "p/l/d a,moteid=2 1 doubtful name:85", "p/l/d moteid 0 1", "p/l/d moteid 2 1", "p/l/d moteid,moteid=2 1 doubtful name:2")
}

func TestLevelsThatNameNothingMayTellSensorsApart(t *testing.T) {
	for filter, want := range map[string]string{"{plant}/{line}/{device}/+": "motor2", "p/l/d/#": "motor2", "{plant}/{line}/{device}/*": "", "p/l/d/**": ""} {
		config := &Config{Topics: []string{filter}, Settings: bridge.Settings{Table: "readings", Names: [4]string{"p", "l", "d"}}}
		topics, _ := parseTopics(config)
		for payload, decoder := range map[string]bridge.Decoder{
			`{"temp": 1}`: bridge.NewJSONFormat(&config.Settings), "readings temp=1": bridge.LineFormat{Precision: 1, Memory: new(bridge.NewMemory())},
		} {
			var out bridge.Batch
			for _, level := range []string{"motor1", "motor2", "motor1"} {
				plainFormat{decoder, topics}.decode(&message{topic: "p/l/d/" + level, payload: []byte(payload), arrived: 1}, &out)
			}
			var aside string
			for _, entry := range out.Entries() {
				if text := out.Text(entry); text[0] == ' ' {
					aside += string(regexp.MustCompile(`motor\d`).Find(text))
				}
			}
			if aside != want || len(out.Entries()) != 3 || !fitsAny(topics.subscribed, "p/l/d/motor1") {
				t.Errorf("%s gives %q", filter, out.Lines)
			}
		}
	}
}
