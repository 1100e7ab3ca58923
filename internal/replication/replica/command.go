package replica

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// commandKind is the first byte of an entry.
type commandKind uint8

const (
	commandWrites commandKind = iota + 1
	commandMembers
	commandSplit
	commandBeginMerge
	commandCommitMerge
	commandAbortMerge
	commandEndMerge
	commandMergeLock
	commandMergeUnlock

	commandPostpone commandKind = 32
	commandOpen     commandKind = 33
	commandLives    commandKind = 64
)

// kindOf returns 0 for a new leader's empty entry.
func kindOf(entry *raftpb.Entry) commandKind {
	switch data := entry.GetData(); {
	case entry.GetType() != raftpb.EntryNormal:
		return commandMembers
	case len(data) == 0:
		return 0
	default:
		return commandKind(data[0])
	}
}

// isChange reports whether a command is a change to the range itself.
func (k commandKind) isChange() bool { return k >= commandMembers && k <= commandMergeUnlock }

// postpones reports whether a command reaches back over earlier entries.
func (k commandKind) postpones() bool { return k == commandPostpone || k == commandOpen }

// command is the content of an entry. Each kind uses only some of the fields.
type command struct {
	kind commandKind
	// sequence tells the leader of the entry's term which of its proposals this is.
	sequence uint64

	// close is the stamp to close once the writes are stamped.
	close  topology.Stamp
	writes []write

	// A postponement or an opening closes above for the entries between after and itself.
	after     uint64
	above     topology.Stamp
	uncertain Uncertain

	lives []memberLife

	// generation is what the range's must be for the command to take effect.
	generation uint64
	members    members
	cuts       []Cut
	manual     bool
	right      rangeVersion
}

type write struct {
	floor   topology.Stamp
	command []byte
}

// rangeVersion names a range at one generation.
type rangeVersion struct {
	id         topology.RangeID
	generation uint64
}

func versionOf(desc *topology.Range) rangeVersion { return rangeVersion{desc.ID, desc.Generation} }

func readRangeVersion(in *wire.Reader) rangeVersion {
	return rangeVersion{id: topology.RangeID(in.Uint()), generation: in.Uint()}
}

func (c *command) append(dst []byte) []byte {
	dst = wire.AppendUint(append(dst, byte(c.kind)), c.sequence)
	if c.kind == commandWrites {
		dst = wire.AppendUint(wire.AppendUint(dst, c.close), len(c.writes))
		for _, w := range c.writes {
			dst = wire.AppendBytes(wire.AppendUint(dst, w.floor), w.command)
		}
		return dst
	}
	if c.kind.postpones() {
		return c.uncertain.Append(wire.AppendUint(wire.AppendUint(wire.AppendUint(dst, c.after), c.above), c.close))
	}
	if c.kind == commandLives {
		dst = wire.AppendUint(dst, len(c.lives))
		for _, named := range c.lives {
			dst = wire.AppendFixed(wire.AppendUint(dst, named.id), uint64(named.life))
		}
		return dst
	}
	dst = c.members.append(wire.AppendUint(dst, c.generation))
	dst = wire.AppendUint(wire.AppendUint(dst, c.right.id), c.right.generation)
	dst = wire.AppendUint(wire.AppendBool(dst, c.manual), len(c.cuts))
	for _, cut := range c.cuts {
		dst = wire.AppendUint(wire.AppendBytes(dst, cut.Key), cut.ID)
	}
	return dst
}

// decodeCommand reads an entry that is not empty. The writes alias the entry.
func decodeCommand(entry *raftpb.Entry) (command, error) {
	data := entry.GetData()
	if entry.GetType() == raftpb.EntryConfChangeV2 {
		var change raftpb.ConfChangeV2
		if err := proto.Unmarshal(data, &change); err != nil {
			return command{}, err
		}
		data = change.GetContext()
	}
	in := wire.NewReader(data)
	c := command{kind: commandKind(in.Byte()), sequence: in.Uint()}
	if c.kind.postpones() {
		c.after, c.above, c.close, c.uncertain = in.Uint(), topology.Stamp(in.Uint()), topology.Stamp(in.Uint()), ReadUncertain(&in)
		return c, in.End()
	}
	if c.kind == commandLives {
		c.lives = make([]memberLife, in.Count())
		for i := range c.lives {
			c.lives[i] = memberLife{topology.ReplicaID(in.Uint()), Life(in.Fixed())}
		}
		return c, in.End()
	}
	if c.kind > commandMergeUnlock {
		return c, fmt.Errorf("this program does not know commands of kind %d; run a newer shoal", c.kind)
	}
	if c.kind == commandWrites {
		c.close, c.writes = topology.Stamp(in.Uint()), make([]write, in.Count())
		for i := range c.writes {
			c.writes[i] = write{floor: topology.Stamp(in.Uint()), command: in.Bytes()}
		}
		return c, in.End()
	}
	c.generation, c.members, c.right = in.Uint(), readMembers(&in), readRangeVersion(&in)
	c.manual, c.cuts = in.Bool(), make([]Cut, in.Count())
	for i := range c.cuts {
		c.cuts[i] = Cut{Key: keys.Key(in.Text()), ID: topology.RangeID(in.Uint())}
	}
	return c, in.End()
}
