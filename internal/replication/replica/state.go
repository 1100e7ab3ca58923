package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// A state with no lives is saved in lifelessStateVersion. Version 2 also had no opened and uncertain, and left out leaps if there were none.
const stateVersion, lifelessStateVersion, oldestStateVersion = 4, 3, 2

// A new range's log starts after this entry, so that it has a term to match.
const initialIndex, initialTerm = 1, 1

// state is what a replica knows apart from its data. It is saved with the data
// and sent with snapshots. All of it but oldest is a function of the log.
type state struct {
	// desc.Replicas mirrors members. Neither is ever changed in place.
	desc        *topology.Range
	members     members
	nextReplica topology.ReplicaID
	// index and term name the last entry applied.
	index, term          uint64
	closed, last, oldest topology.Stamp
	// opened is the term of the last opening.
	opened    uint64
	uncertain Uncertain
	// mergeLocked is set on the right side of a merge, and merge on the left side.
	mergeLocked bool
	merge       pendingMerge

	lineage lineage
	// leaps names the first entry of each of the newest terms that skipped termLeap, in this range or one that was merged away.
	leaps lineage
}

// member is a replica, and what is to become of it. Any leader can read the
// next step of a change from the members alone.
type member struct {
	topology.Replica
	// epoch is that of the member's disk when it was added.
	epoch Epoch
	// life is the last that the range has recorded for it, or 0. Changes of members neither carry nor alter it.
	life Life
	// replaces is the node whose voter this learner takes over from, or 0.
	replaces topology.NodeID
	leaving  bool
}

type members []member

func (ms members) on(node topology.NodeID) *member {
	for i := range ms {
		if ms[i].Node == node {
			return &ms[i]
		}
	}
	return nil
}

func (ms members) withID(id topology.ReplicaID) *member {
	for i := range ms {
		if ms[i].ID == id {
			return &ms[i]
		}
	}
	return nil
}

func (ms members) without(node topology.NodeID) members {
	return slices.DeleteFunc(slices.Clone(ms), func(m member) bool { return m.Node == node })
}

func (ms members) joint() bool {
	return slices.ContainsFunc(ms, func(m member) bool {
		return m.Role == topology.IncomingVoter || m.Role == topology.OutgoingVoter
	})
}

// majority reports whether the voters that pass the test are a majority, in both
// halves of a joint configuration.
func (ms members) majority(test func(*member) bool) bool {
	return ms.majorityExcept(topology.IncomingVoter, test) && ms.majorityExcept(topology.OutgoingVoter, test)
}

func (ms members) majorityExcept(role topology.Role, test func(*member) bool) bool {
	balance := 0
	for i := range ms {
		switch m := &ms[i]; {
		case !m.Role.Votes() || m.Role == role:
		case test(m):
			balance++
		default:
			balance--
		}
	}
	return balance > 0
}

func (ms members) confState() *raftpb.ConfState {
	conf, joint := &raftpb.ConfState{AutoLeave: new(false)}, ms.joint()
	for _, m := range ms {
		id := uint64(m.ID)
		switch m.Role {
		case topology.Voter, topology.IncomingVoter:
			conf.Voters = append(conf.Voters, id)
		case topology.OutgoingVoter:
			conf.LearnersNext = append(conf.LearnersNext, id)
		default:
			conf.Learners = append(conf.Learners, id)
		}
		if joint && m.Role.Votes() && m.Role != topology.IncomingVoter {
			conf.VotersOutgoing = append(conf.VotersOutgoing, id)
		}
	}
	return conf
}

func (ms members) append(dst []byte) []byte {
	dst = wire.AppendUint(dst, len(ms))
	for _, m := range ms {
		dst = append(wire.AppendUint(wire.AppendUint(dst, m.ID), m.Node), byte(m.Role))
		dst = wire.AppendBool(wire.AppendUint(wire.AppendFixed(dst, uint64(m.epoch)), m.replaces), m.leaving)
	}
	return dst
}

func readMembers(in *wire.Reader) members {
	ms := make(members, in.Count())
	for i := range ms {
		ms[i] = member{
			Replica:  topology.Replica{ID: topology.ReplicaID(in.Uint()), Node: topology.NodeID(in.Uint()), Role: topology.Role(in.Byte())},
			epoch:    Epoch(in.Fixed()),
			replaces: topology.NodeID(in.Uint()),
			leaving:  in.Bool(),
		}
	}
	return ms
}

// nextGeneration gives the state a new description, and returns it for editing.
func (s *state) nextGeneration() *topology.Range {
	desc := *s.desc
	desc.Generation++
	s.desc = &desc
	return s.desc
}

// setMembers starts a new generation with the given members.
func (s *state) setMembers(ms members) {
	desc, previous := s.nextGeneration(), s.members
	s.members, desc.Replicas = slices.Clone(ms), make([]topology.Replica, len(ms))
	for i, m := range ms {
		if same := previous.withID(m.ID); same != nil {
			s.members[i].life = same.life
		}
		desc.Replicas[i] = m.Replica
		s.nextReplica = max(s.nextReplica, m.ID+1)
	}
}

// reshaping reports whether a merge bars splits and changes of members.
func (s *state) reshaping() bool { return s.mergeLocked || s.merge.phase != notMerging }

func (s *state) encode() []byte {
	dst := s.members.append(s.desc.Append([]byte{stateVersion}))
	for _, v := range [...]uint64{
		uint64(s.nextReplica), s.index, s.term, uint64(s.closed), uint64(s.last), uint64(s.oldest),
		uint64(s.merge.phase), uint64(s.merge.right.id), s.merge.right.generation,
	} {
		dst = wire.AppendUint(dst, v)
	}
	dst = s.lineage.append(wire.AppendBool(dst, s.mergeLocked))
	dst = s.uncertain.Append(wire.AppendUint(s.leaps.append(dst), s.opened))
	if !s.members.hasLives() {
		dst[0] = lifelessStateVersion
		return dst
	}
	for _, m := range s.members {
		dst = wire.AppendFixed(dst, uint64(m.life))
	}
	return dst
}

func decodeState(data []byte) (state, error) {
	in := wire.NewReader(data)
	version := in.Byte()
	if version < oldestStateVersion || version > stateVersion {
		return state{}, fmt.Errorf("the replica state has format %d, and this program knows only formats %d to %d", version, oldestStateVersion, stateVersion)
	}
	s := state{
		desc:        topology.ReadRange(&in),
		members:     readMembers(&in),
		nextReplica: topology.ReplicaID(in.Uint()),
		index:       in.Uint(),
		term:        in.Uint(),
		closed:      topology.Stamp(in.Uint()),
		last:        topology.Stamp(in.Uint()),
		oldest:      topology.Stamp(in.Uint()),
		merge:       pendingMerge{phase: mergePhase(in.Uint()), right: readRangeVersion(&in)},
		mergeLocked: in.Bool(),
		lineage:     readLineage(&in),
	}
	if in.Len() > 0 {
		s.leaps = readLineage(&in)
	}
	if version > oldestStateVersion {
		s.opened, s.uncertain = in.Uint(), ReadUncertain(&in)
	}
	for i := 0; version > lifelessStateVersion && i < len(s.members); i++ {
		s.members[i].life = Life(in.Fixed())
	}
	return s, in.End()
}
