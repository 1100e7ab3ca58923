package kafka

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
)

func TestASerializedKeyGivesItsOwnNamesOrIsRefused(t *testing.T) {
	t.Parallel()
	for key, want := range map[string]string{
		`p/l/d`: "p/l/d", `"p/l/d"`: "p/l/d", "\x00\x00\x00\x00\x07\"p/l/\\u00e4\"": "p/l/ä", `[hall]/l/d`: "[hall]/l/d",
		`{"schema":{"type":"string","optional":false},"payload":"p/l/d"}`: "p/l/d", `{"schema":null,"payload":"p/l/d"}`: "p/l/d",
		`{"id":"p/l/d"}`: "", `["p/l/d"]`: "", "\x00\x00\x00\x00\x07\x0ap/l/d": "", "\xffp/l/d": "",
	} {
		if text, isText := textOfKey([]byte(key)); isText != (want != "") || isText && text != want {
			t.Errorf("%q gives %q, %t", key, text, isText)
		}
	}
}

func TestKeysThatNoPatternReadsMayTellDevicesApart(t *testing.T) {
	t.Parallel()
	for format, values := range map[string][2]string{"json": {`{"a": 20}`, `{"a": 80}`}, "line": {"readings a=20", "readings a=80"}} {
		for pattern, want := range map[string][2]string{"": {"20", "a,record_key=two 80"}, "*": {"20; 80", ""}} {
			t.Run(format+pattern, func(t *testing.T) {
				t.Parallel()
				r := newRig(t, 1, 1)
				r.config.Format, r.config.RecordKey, r.config.Names = format, pattern, [4]string{"p", "l", "d"}
				records := []*kgo.Record{placed(0, 0, values[0]), placed(0, 1, values[1])}
				records[0].Key, records[1].Key = []byte("one"), []byte("two")
				r.send(records...)
				r.start()
				r.awaitCommitted(2)
				r.expect("SELECT value::text FROM readings ORDER BY ts", want[0])
				r.expect("SELECT sensor || ' ' || value FROM rejected_readings WHERE reason = 'doubtful name'", want[1])
			})
		}
	}
}
