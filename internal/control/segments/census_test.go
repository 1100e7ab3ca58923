package segments

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/segment"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

const wantedCopies = 3

func someMembers(count int) []Member {
	members := make([]Member, count)
	for i := range members {
		members[i] = Member{Node: topology.Node{ID: topology.NodeID(i + 1), Machine: fmt.Sprint(i), Zone: fmt.Sprint(i % 3)}, Up: true}
	}
	return members
}

func TestAFileThatOneVoterHasNoRoomForKeepsThreeCopiesAndFreesTheFullestDisks(t *testing.T) {
	file := segment.File{Ref: segment.Ref{ID: segment.NewID(), Bytes: 10}}
	reports := []Report{{Node: 1, Spans: keyspace.Runs{keyspace.Everything}, Named: []segment.File{file}}}
	for i, room := range []int64{0, 0, 5, 100, 0} {
		reports = append(reports, Report{Node: topology.NodeID(i + 2), Room: room, Copies: []Copy{{segment.Copy{File: file}, keyspace.Everything}}})
	}
	for node, orders := range Judge(1, someMembers(6), []Placement{{[]topology.NodeID{1, 2, 3}, []segment.File{file}}}, reports, Backups{}).Orders {
		if deletes := len(orders.Surplus) > 0; deletes != (node == 4 || node == 6) {
			t.Errorf("node %d has the orders %+v", node, orders)
		}
	}
}

func TestRepairNeverFillsADisk(t *testing.T) {
	var files []segment.File
	var copies []Copy
	for range 2 {
		file := segment.File{Ref: segment.Ref{ID: segment.NewID(), Bytes: 1000}}
		files, copies = append(files, file), append(copies, Copy{segment.Copy{File: file}, keyspace.Everything})
	}
	for room, fit := range map[int64]int{999: 0, 1999: 1, 2000: 2} {
		reports := []Report{{Node: 1, Room: room}, {Node: 2, Spans: keyspace.Runs{keyspace.Everything}, Named: files, Copies: copies}, {Node: 3, Copies: copies}}
		found := Judge(1, someMembers(3), []Placement{{[]topology.NodeID{1, 2, 3}, files}}, reports, Backups{})
		if orders := found.Orders[1]; len(orders.Fetch) != fit || len(orders.Move) > 0 || found.Unplaced != len(files)-fit {
			t.Errorf("with room for %d bytes, the orders are %+v and %d copies have no place", room, orders, found.Unplaced)
		}
	}
}

func TestAFileWithNoVotersIsPlacedOnThreeMachinesInThreeZonesWhileThoseWork(t *testing.T) {
	for _, test := range []struct{ nodes, down, want int }{{1, 0, 1}, {3, 0, 3}, {3, 1, 2}, {4, 1, 3}, {6, 3, 3}, {12, 1, 3}} {
		members := someMembers(test.nodes)
		for i := range test.down {
			members[i].Up = false
		}
		for choice := range uint64(20) {
			holders := fill(nil, members, wantedCopies, choice)
			if len(holders) != test.want || slices.ContainsFunc(holders, func(m Member) bool { return !m.Up || inZone(holders, m.Zone) > 1 }) {
				t.Fatalf("%+v: the holders are %v", test, ids(holders))
			}
		}
	}
}

// Nodes 1 to 3 have adopted the file, and 4 to 6 have been given it for the next range.
func TestARestoredFileKeepsItsCopiesWhileAnotherRangeMayAdoptIt(t *testing.T) {
	file := segment.File{Ref: segment.Ref{ID: segment.NewID(), Bytes: 10}, Deadline: 100}
	for _, stamp := range []topology.Stamp{file.Deadline - 1, file.Deadline} {
		all := newTally(0)
		all.restoring = true
		for node := range topology.NodeID(6) {
			all.add(&Report{Node: node + 1, Spans: keyspace.Runs{keyspace.Everything}, Named: []segment.File{file}, Copies: []Copy{{segment.Copy{File: file}, spanOf(0, 1)}}})
		}
		all.place(Placement{[]topology.NodeID{1, 2, 3}, []segment.File{file}})
		if orders := all.judge(stamp, someMembers(6), Backups{}).Orders[5]; (len(orders.Surplus) > 0) != (stamp == file.Deadline) {
			t.Errorf("at stamp %d, node 5 has the orders %+v", stamp, orders)
		}
	}
}

// simulation runs censuses that overlap each other, seals, expiry and faults. Every step of each may come at any time.
type simulation struct {
	t       *testing.T
	random  *rand.Rand
	stamp   topology.Stamp
	members []Member
	disks   map[topology.NodeID]map[segment.ID]Copy
	fences  map[topology.NodeID]*fence
	// named is by range, and silent marks those with no majority.
	named  [4]map[segment.ID]segment.File
	silent [4]bool
	voters [4][]topology.NodeID
	// faults holds when each file lost copies.
	faults map[segment.ID][]topology.Stamp
	later  []func()
}

func spanOf(first, last int) keys.Span {
	return keys.Span{Start: keys.Device("p", fmt.Sprint(first), ""), End: keys.Device("p", fmt.Sprint(last+1), "")}
}

func (s *simulation) soon(step func()) { s.later = append(s.later, step) }

func (s *simulation) up(id topology.NodeID) bool { return s.members[id-1].Up }

func (s *simulation) copies(id segment.ID) (count int) {
	for _, disk := range s.disks {
		if c, held := disk[id]; held && !c.Damaged {
			count++
		}
	}
	return count
}

func (s *simulation) isNamed(id segment.ID) bool {
	return slices.ContainsFunc(s.named[:], func(named map[segment.ID]segment.File) bool { _, found := named[id]; return found })
}

// seal names a file in some neighbouring ranges at once, as a seal and then a split would.
func (s *simulation) seal() {
	first := s.random.IntN(len(s.named))
	last := first + s.random.IntN(len(s.named)-first)
	// Release 0.4.0 put files on any nodes.
	holders := ids(fill(nil, s.members, wantedCopies, s.random.Uint64()))
	file := segment.File{Ref: segment.Ref{Bytes: 1}, Deadline: s.stamp + topology.Stamp(s.random.IntN(200))}
	binary.BigEndian.PutUint64(file.ID[:], s.random.Uint64())
	for _, node := range holders {
		s.disks[node][file.ID] = Copy{segment.Copy{File: file}, spanOf(first, last)}
	}
	s.soon(func() {
		for i := first; i <= last && s.stamp <= file.Deadline && len(holders) > 1; i++ {
			s.named[i][file.ID] = file
		}
	})
}

func (s *simulation) census() {
	stamp, waiting := s.stamp, len(s.members)
	var reports []Report
	var placements []Placement
	members := slices.Clone(s.members)
	for _, m := range s.members {
		s.soon(func() {
			if s.up(m.ID) && s.fences[m.ID].report(stamp) {
				report := Report{Node: m.ID, Room: 1 << 30, Copies: slices.Collect(maps.Values(s.disks[m.ID]))}
				for i, named := range s.named {
					if !s.silent[i] && (i+int(m.ID))%3 == 0 {
						report.Spans, report.Named = report.Spans.Union(keyspace.Runs{spanOf(i, i)}), slices.AppendSeq(report.Named, maps.Values(named))
						placements = append(placements, Placement{s.voters[i], slices.Collect(maps.Values(named))})
					}
				}
				reports = append(reports, report)
			}
			if waiting--; waiting == 0 {
				findings := Judge(stamp, members, placements, reports, Backups{})
				for _, report := range reports {
					s.soon(func() { s.obey(report.Node, stamp, findings.Orders[report.Node]) })
				}
			}
		})
	}
}

func (s *simulation) obey(node topology.NodeID, stamp topology.Stamp, orders *Orders) {
	for _, id := range slices.Concat(orders.Unnamed, orders.Surplus) {
		s.soon(func() {
			_ = s.fences[node].obey(stamp, func() error {
				before := s.copies(id)
				delete(s.disks[node], id)
				if after := s.copies(id); s.isNamed(id) && after < before && after < wantedCopies-s.lostSince(id, stamp) {
					s.t.Fatalf("node %d deleted a named file, and %d copies are left", node, after)
				}
				return nil
			})
		})
	}
	for _, transfer := range slices.Concat(orders.Fetch, orders.Move) {
		s.soon(func() {
			for _, source := range transfer.Sources {
				if c, held := s.disks[source][transfer.File.ID]; held && !c.Damaged && s.up(source) && s.up(node) {
					s.disks[node][c.ID] = c
				}
			}
		})
	}
}

// lostSince counts the copies that faults have taken after a census began. The one deleted may have relied on those.
func (s *simulation) lostSince(id segment.ID, stamp topology.Stamp) (count int) {
	for _, at := range s.faults[id] {
		if at >= stamp {
			count++
		}
	}
	return count
}

// fault never takes a named file's last two copies.
func (s *simulation) fault() {
	m := &s.members[s.random.IntN(len(s.members))]
	switch roll := s.random.IntN(10); {
	case roll < 5:
		m.Up, m.Going = s.random.IntN(3) > 0, s.random.IntN(4) == 0
		s.voters[s.random.IntN(len(s.voters))] = s.anyVoters()
	case roll < 7:
		s.silent[s.random.IntN(len(s.silent))] = s.random.IntN(3) == 0
	default:
		for _, c := range slices.SortedFunc(maps.Values(s.disks[m.ID]), func(a, b Copy) int { return slices.Compare(a.ID[:], b.ID[:]) }) {
			if s.copies(c.ID) < wantedCopies || s.lostSince(c.ID, s.stamp-min(s.stamp, 2000)) > 0 {
				continue
			}
			c.Damaged, s.faults[c.ID] = true, append(s.faults[c.ID], s.stamp)
			if s.disks[m.ID][c.ID] = c; roll == 9 {
				delete(s.disks[m.ID], c.ID)
			}
		}
	}
}

func (s *simulation) anyVoters() []topology.NodeID {
	return ids(fill(nil, someMembers(len(s.members)), wantedCopies, s.random.Uint64()))
}

func (s *simulation) runOne() {
	i := s.random.IntN(len(s.later))
	step := s.later[i]
	s.later = slices.Delete(s.later, i, i+1)
	s.stamp++
	step()
}

func TestCensusesDeleteNothingThatIsNeededAndEndWithEveryFileOnItsVoters(t *testing.T) {
	for seed := range uint64(200) {
		s := &simulation{t: t, random: rand.New(rand.NewPCG(seed, 0)), members: someMembers(4 + int(seed%6))}
		s.disks, s.fences, s.faults = map[topology.NodeID]map[segment.ID]Copy{}, map[topology.NodeID]*fence{}, map[segment.ID][]topology.Stamp{}
		for _, m := range s.members {
			s.disks[m.ID], s.fences[m.ID] = map[segment.ID]Copy{}, new(fence)
		}
		for i := range s.named {
			s.named[i], s.voters[i] = map[segment.ID]segment.File{}, s.anyVoters()
		}
		for range 4000 {
			s.stamp++
			switch roll := s.random.IntN(200); {
			case roll < 4:
				s.seal()
			case roll < 7:
				s.census()
			case roll < 12:
				s.fault()
			case roll < 14:
				below := byte(s.random.IntN(100))
				maps.DeleteFunc(s.named[s.random.IntN(len(s.named))], func(id segment.ID, _ segment.File) bool { return id[0] < below })
			case len(s.later) > 0:
				s.runOne()
			}
		}
		s.members, s.silent, s.stamp = someMembers(len(s.members)), [4]bool{}, s.stamp+200
		for range 4 {
			for s.census(); len(s.later) > 0; {
				s.runOne()
			}
		}
		for node, disk := range s.disks {
			wanted := map[segment.ID]segment.File{}
			for i, named := range s.named {
				if slices.Contains(s.voters[i], node) {
					maps.Copy(wanted, named)
				}
			}
			if !maps.EqualFunc(disk, wanted, func(c Copy, f segment.File) bool { return c.File == f && !c.Damaged }) {
				t.Fatalf("seed %d: node %d has %v, and not %v", seed, node, disk, wanted)
			}
		}
	}
}

// BenchmarkCensus is the meta leader's work for 13 months of some fleets, each of 320 lines on 12 nodes.
func BenchmarkCensus(b *testing.B) {
	for _, fleets := range []int{1, 10} {
		b.Run(fmt.Sprint(fleets), func(b *testing.B) { benchmarkCensus(b, 320*fleets, 12*fleets) })
	}
}

func benchmarkCensus(b *testing.B, lines, nodes int) {
	members, placements, reports := someMembers(nodes), make([]Placement, lines), make([]Report, nodes)
	for i := range placements {
		placements[i].Voters = ids(fill(nil, members, wantedCopies, uint64(i)))
	}
	for i := range lines * 420 {
		file := segment.File{Ref: segment.Ref{ID: segment.NewID(), Bytes: 256 << 20}, Deadline: topology.Stamp(i) << 14}
		reports[i%nodes].Named = append(reports[i%nodes].Named, file)
		placements[i%lines].Files = append(placements[i%lines].Files, file)
		for _, node := range placements[i%lines].Voters {
			reports[node-1].Copies = append(reports[node-1].Copies, Copy{segment.Copy{File: file}, spanOf(i%lines, i%lines)})
		}
	}
	var encoded [][]byte
	for i, report := range reports {
		report.Node = topology.NodeID(i + 1)
		encoded = append(encoded, report.encode())
	}
	b.ReportAllocs()
	for b.Loop() {
		var report Report
		count := newTally(lines * 420)
		for i := range encoded {
			_ = report.decode(encoded[i])
			count.add(&report)
		}
		for _, p := range placements {
			count.place(p)
		}
		count.judge(1<<40, members, Backups{})
	}
}
