package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"shoal/internal/values/wire/wiretest"
)

func TestFormatsAreAsPinned(t *testing.T) {
	ofRaft := wiretest.Sample[message]()
	ofRaft.kind, ofRaft.raft = kindRaft, &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), Term: new(uint64(1)), LogTerm: new(uint64(2)), Index: new(uint64(3)), Commit: new(uint64(4)),
		Entries: []*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(4)), Data: []byte("data")}},
	}
	wiretest.Pin(t,
		wiretest.Bytes("raft", ofRaft.append(nil)),
		wiretest.Constants(t, "commandWrites", "recordRange", "NotLeader", "notMerging", "rightUndecided", "flagServing", "kindRaft"),
		wiretest.Encoded((*header).append), wiretest.Encoded((*message).append), wiretest.Encoded((*command).append),
		wiretest.Encoded((*identity).append), wiretest.Encoded((*syncPoint).append), wiretest.Encoded((*lineage).append),
		wiretest.Encoded((*Uncertain).Append),
		wiretest.Bytes("shared memory", sampleSharedMemory()),
		wiretest.Bytes("state", wiretest.Sample[state]().encode()),
	)
}
