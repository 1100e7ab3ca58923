package kafka

import (
	"fmt"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
)

func TestAWrongFlagCommitsNothing(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*Config){
		"--record-key":  func(c *Config) { c.RecordKey = "{plant}.{line}.{device}" },
		"--format":      func(c *Config) { c.Format = "line" },
		"no --line":     func(c *Config) { c.RecordKey = "{plant}/*/{device}" },
		"after a right": func(c *Config) { c.RecordKey = "{device}:" },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, before := newRig(t, 1, 1), int64(0)
			if name == "after a right" {
				stop := r.start()
				r.send(record("p/l/first", `{"b": 1}`))
				r.awaitCommitted(1)
				_, err := stop()
				r.must(err)
				before = 1
			}
			right := r.config
			spoil(&r.config)
			var records []*kgo.Record
			for i := range 50 {
				records = append(records, placed(0, i, `{"a": 1}`))
			}
			r.send(records...)
			stop := r.start()
			r.await(func() bool { return r.rows("SELECT (count(*) >= 50)::text FROM shoal.refused_lines") == "true" })
			if _, err := stop(); !strings.Contains(fmt.Sprint(err), "--keep-unreadable") || r.committed() != before {
				t.Fatalf("it committed %d, and ended with %v", r.committed(), err)
			}
			r.config = right
			r.start()
			r.awaitCommitted(before + 50)
			r.expect("SELECT count(*) || ' ' || (SELECT count(*) FROM rejected_text_readings) FROM readings WHERE sensor = 'a'", "50 0")
		})
	}
}

func TestFlagsThatHaveReadARecordKeepUnreadableOnesWhole(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	r.rows("SELECT shoal.limit_to_plants('kafka', '{p}')::text")
	stop := r.start()
	r.send(record("p/l/d", `{"a": 1}`))
	r.awaitCommitted(1)
	_, err := stop()
	r.must(err)
	// Only the commit tells the next member that they have.
	r.send(record("d", `{"a": 2}`), record("p/l/d", "\x00\xff"))
	r.start()
	r.awaitCommitted(3)
	r.expect("SELECT sensor || ' ' || value FROM rejected_text_readings WHERE reason = 'unreadable' AND sensor NOT LIKE '%.cause' ORDER BY 1",
		topic+"/0/1.key d", topic+`/0/1.message {"a": 2}`, topic+"/0/2.key p/l/d", topic+"/0/2.message.base64.00001 AP8=")
}
