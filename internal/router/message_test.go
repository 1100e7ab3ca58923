package router

import (
	"bytes"
	"testing"

	"shoal/internal/keys"
	"shoal/internal/sqlstate"
	"shoal/internal/topology"
)

// FuzzMessages checks that whatever decodes without error encodes to something that
// decodes to the same again.
func FuzzMessages(f *testing.F) {
	span, failure := keys.Prefix("p", "l"), &sqlstate.Error{Code: "22012", Message: "m", Detail: "d", Hint: "h"}
	hints := []hint{{&topology.Range{ID: 3, Span: span, Generation: 2, Replicas: []topology.Replica{{ID: 1, Node: 2}}}, 2}}
	request := readRequest{query{task: taskSettle, heavy: true, stamp: 7, cutoff: noCutoff, extent: span, args: []byte("a")}, true, 4, true, 6, []piece{{span, 2}}}
	reply := readReply{failure, []part{{[]keys.Span{span}, []byte("r")}}, []refusal{{span, failure}, {span, nil}}, hints, 5, 3, 8, 9, 1}
	written := writeReply{writeRefused, failure, hints, 9, []byte("r")}

	type message interface {
		append([]byte) []byte
		decode([]byte) error
	}
	blanks := func() []message { return []message{new(readRequest), new(readReply), new(writeReply)} }
	for i, sample := range []message{&request, &reply, &written} {
		encoded, decoded := sample.append(nil), blanks()[i]
		if err := decoded.decode(encoded); err != nil || !bytes.Equal(decoded.append(nil), encoded) {
			f.Errorf("%+v decodes as %+v, with %v", sample, decoded, err)
		}
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for i, first := range blanks() {
			if first.decode(data) != nil {
				continue
			}
			encoded, second := first.append(nil), blanks()[i]
			if err := second.decode(encoded); err != nil || !bytes.Equal(second.append(nil), encoded) {
				t.Errorf("%+v decodes as %+v, with %v", first, second, err)
			}
		}
	})
}
