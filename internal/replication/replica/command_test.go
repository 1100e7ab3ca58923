package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

func TestAnEntryWithAnUnknownFieldIsRefused(t *testing.T) {
	for _, kind := range []commandKind{commandWrites, commandMergeUnlock, commandOpen, commandLives} {
		data := (&command{kind: kind, writes: []write{{1, []byte("w")}}}).append(nil)
		if _, err := decodeCommand(&raftpb.Entry{Data: data}); err != nil {
			t.Errorf("kind %d: %v", kind, err)
		}
		if _, err := decodeCommand(&raftpb.Entry{Data: append(data, 0)}); err == nil {
			t.Errorf("kind %d took a further field", kind)
		}
	}
}
