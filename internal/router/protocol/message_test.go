package protocol

import (
	"bytes"
	"testing"
	"time"

	"shoal/internal/clock"
	"shoal/internal/system/waits"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// FuzzMessages checks that whatever decodes without error encodes to something that
// decodes to the same again.
func FuzzMessages(f *testing.F) {
	span, failure := keys.Prefix("p", "l"), &sqlstate.Error{Code: "22012", Message: "m", Detail: "d", Hint: "h"}
	hints := []Hint{{&topology.Range{ID: 3, Span: span, Generation: 2, Replicas: []topology.Replica{{ID: 1, Node: 2}}}, 2}}
	request := ReadRequest{Query{Task: TaskSettle, Heavy: true, User: "u", Worked: 3, Stamp: 7, Extent: span, Args: []byte("a")}, true, 4, true, 6, []Piece{{span, 2}}}
	reply := ReadReply{failure, []Part{{[]keys.Span{span}, []byte("r")}}, []Refusal{{span, failure, NoReplica}, {span, nil, Present}}, hints, 5, 3, 8, 9, waits.Times{waits.Queue: time.Millisecond}, 1, 2, clock.Reading{Stamp: 4, Version: 5, Wall: 6}}
	written := WriteReply{WriteRefused, failure, hints, 9, []byte("r"), true, true, 7, Stranded, true}

	type message interface {
		Append([]byte) []byte
		Decode([]byte) error
	}
	blanks := func() []message { return []message{new(ReadRequest), new(ReadReply), new(WriteReply)} }
	for i, sample := range []message{&request, &reply, &written} {
		encoded, decoded := sample.Append(nil), blanks()[i]
		if err := decoded.Decode(encoded); err != nil || !bytes.Equal(decoded.Append(nil), encoded) {
			f.Errorf("%+v decodes as %+v, with %v", sample, decoded, err)
		}
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for i, first := range blanks() {
			if first.Decode(data) != nil {
				continue
			}
			encoded, second := first.Append(nil), blanks()[i]
			if err := second.Decode(encoded); err != nil || !bytes.Equal(second.Append(nil), encoded) {
				t.Errorf("%+v decodes as %+v, with %v", first, second, err)
			}
		}
	})
}
