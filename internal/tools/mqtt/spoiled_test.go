package mqtt

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
)

// spoiler makes messages in which each sound reading has a value of its own, among parts that cannot be saved.
type spoiler struct {
	*rand.Rand
	readings, messages int
}

func (s *spoiler) next() int {
	s.readings++
	return s.readings
}

// parts returns a few sound ones, and a few of the spoiled, in any order.
func (s *spoiler) parts(sound func() string, spoiled ...string) (parts []string) {
	for range 1 + s.IntN(4) {
		parts = append(parts, sound())
	}
	for range s.IntN(3) {
		parts = slices.Insert(parts, s.IntN(len(parts)+1), spoiled[s.IntN(len(spoiled))])
	}
	return parts
}

// millis returns a time that may repeat, or go back.
func (s *spoiler) millis() int { return 1710324000000 + s.messages*10 + s.IntN(12) }

func (s *spoiler) object(depth int) string {
	if depth < 2 && s.IntN(3) == 0 {
		return fmt.Sprintf(`{"ts": %s, "values": %s}`, []string{"1710324000", `"never"`, "null"}[s.IntN(3)], s.array(depth+1))
	}
	return fmt.Sprintf(`{"ts": %d, %s}`, s.millis(), strings.Join(s.parts(func() string { return fmt.Sprintf(`"s%d": %d`, s.IntN(6), s.next()) },
		`"x": null`, `"x": NaN`, `"x": -1e999`, `"x": 100000000000000000001`, `"x": -100000000000000000000`, `"x": 0.`+strings.Repeat("3", 5000), `"": 0`, `"\t": 0`, `"a\nb": 0`, `"a\\": 0`,
		`"`+strings.Repeat("k", 1025)+`": 0`, `"`+strings.Repeat("\xb0", 300)+`": 0`, `"x": [0, 0]`, `"x": "\u0000"`, `"x": {"ts": 5, "y": 0}`, `"quality": "Bad"`), ", "))
}

func (s *spoiler) array(depth int) string {
	return "[" + strings.Join(s.parts(func() string { return s.object(depth) }, "null", "NaN", "0", `"text"`, "[0]", "{}", `{"ts": "never", "x": 0}`, `{"ch": 0, "x": 0}`, `{"ch": -1, "x": 0}`), ", ") + "]"
}

func (s *spoiler) lines() string {
	return strings.Join(s.parts(func() string { return fmt.Sprintf("readings s%d=%d %d000000", s.IntN(6), s.next(), s.millis()) },
		`readings x="open`, `readings x=" 42"`, `readings x=",y=0"`, "readings x=NaN", "readings x=", "readings x=0 1710324000", "readings", "\xff", `readings\`, "equipment x=0"), "\n")
}

func double(value float64) string {
	return string(protowire.AppendFixed64(protowire.AppendTag(nil, metricDouble, protowire.Fixed64Type), math.Float64bits(value)))
}

func (s *spoiler) metrics() string {
	return payloadOf(s.messages, s.messages%256, s.parts(func() string { return integer(fmt.Sprint("s", s.IntN(6)), 0, s.next()) },
		valueOf("x", 0, 10, double(math.NaN())), valueOf("x", 0, 10, double(math.Inf(1))), integer("a\nb", 0, 0), integer(strings.Repeat("k", 1025), 0, 0),
		aliased(77, 0), valueOf("x", 0, 17, text(16, "bytes")), text(payloadMetric, "\xff"), valueOf("t", 0, 19, text(metricTemplate, "\xff")))...)
}

func TestEverySoundReadingOfASpoiledMessageIsSavedOrRejectedOnce(t *testing.T) {
	for format, message := range map[string]func(*spoiler) string{"json": func(s *spoiler) string { return s.array(0) }, "line": (*spoiler).lines, "sparkplug": (*spoiler).metrics} {
		t.Run(format, func(t *testing.T) {
			filter, topic := "+/+/+", "p/l/d"
			if format == "sparkplug" {
				filter, topic = "spBv1.0/#", "spBv1.0/g/NDATA/n"
			}
			r, s := newRig(t, format, filter), &spoiler{Rand: rand.New(rand.NewPCG(1, 2))}
			for client := r.mustStart(); s.messages < 400; s.messages++ {
				client.Send(topic, message(s))
			}
			r.await("SELECT count(*) || ' ' || count(DISTINCT value) FROM (SELECT value FROM readings UNION ALL SELECT value FROM rejected_readings) t WHERE value >= 1", fmt.Sprint(s.readings, s.readings))
			r.mustStop()
		})
	}
}

func TestAStatusWithNoValueIsKeptAtItsTime(t *testing.T) {
	r := newRig(t, "json", "+/+/+")
	client := r.mustStart()
	for _, payload := range []string{
		`{"a": {"Value": null, "StatusCode": 2156658688, "SourceTimestamp": "2024-03-13T10:00:00Z"}}`,
		`{"b": {"StatusCode": {"Symbol": "BadSensorFailure"}, "SourceTimestamp": "2024-03-13T10:00:00Z"}}`,
		`{"values": [{"id": "c", "v": null, "q": false, "t": 1710324000000}, {"id": "d", "q": false, "t": 1710324000000}]}`,
		`{"sensor": "e", "value": NaN, "quality": "Bad", "ts": 1710324000}`, `{"sensor": "f", "quality": "Bad", "ts": 1710324000}`,
		`{"g": Infinity, "h": null, "quality": "Bad", "ts": 1710324000}`, `{"quality": "Bad", "ts": 1710324000}`,
		`{"ts": 1710324000, "web": {"status_code": 200}, "z": {"status": "Error"}}`,
	} {
		client.Send("p/l/d", payload)
	}
	r.await(everything, "p/l/d a.quality 0 '2156658688'", "p/l/d b.quality 0 'BadSensorFailure'", "p/l/d c.quality 0 'false'", "p/l/d d.quality 0 'false'", "p/l/d e.quality 0 'Bad'", "p/l/d f.quality 0 'Bad'",
		"p/l/d g.quality 0 'Bad'", "p/l/d h.quality 0 'Bad'", "p/l/d quality 0 'Bad'", "p/l/d web.status_code 0 200", "p/l/d z.status 0 'Error'")
}
