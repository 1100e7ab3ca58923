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
	lives := wiretest.Sample[command]()
	lives.kind = commandLives
	// Release 0.5.0 reads these.
	oldHeader, oldMessage, oldState := wiretest.Sample[header](), wiretest.Sample[message](), wiretest.Sample[state]()
	oldHeader.life, oldMessage.suspect, ofRaft.suspect, oldState.members[0].life = 0, false, false, 0
	ofSuspect := *oldMessage
	ofSuspect.suspect = true
	wiretest.Pin(t,
		wiretest.Bytes("raft", ofRaft.append(nil)), wiretest.Bytes("lives", lives.append(nil)), wiretest.Bytes("message of a suspect", ofSuspect.append(nil)),
		wiretest.Bytes("replica.header", oldHeader.append(nil)), wiretest.Bytes("header with a life", wiretest.Sample[header]().append(nil)),
		wiretest.Bytes("replica.message", oldMessage.append(nil)), wiretest.Bytes("state with lives", wiretest.Sample[state]().encode()),
		wiretest.Constants(t, "commandWrites", "recordRange", "NotLeader", "notMerging", "rightUndecided", "flagServing", "kindRaft"),
		wiretest.Encoded((*command).append),
		wiretest.Encoded((*identity).append), wiretest.Encoded((*syncPoint).append), wiretest.Encoded((*lineage).append),
		wiretest.Encoded((*Uncertain).Append),
		wiretest.Bytes("shared memory", sampleSharedMemory()),
		wiretest.Bytes("state", oldState.encode()),
	)
}
