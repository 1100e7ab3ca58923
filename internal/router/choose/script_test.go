package choose

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"shoal/internal/replication/replica"
	"shoal/internal/router/directory"
	"shoal/internal/router/peers"
	"shoal/internal/router/protocol"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// TestScripts runs each file of testdata on node 1 of a new cluster, with no chance. -rewrite updates the results.
// A range is named by its first key, a letter, and ends at the next letter.
//
//	range at=a voters=(2,3,4) [leader=2]      the directory learns of a range, and a voter has its replica
//	copy at=a [behind]                        the node's copy has closed the stamp of reads, or has not
//	node [backlog=D] [zone=(2,3)] [large] [pinned] [chance=N]
//	routes [servers=(2,3)] [holders=(5,6,7)] [loading] [rests] [keeps] [from=c later=(7,8)]   the keys from c have the later servers
//	peer id=(2,3) [heard] [delay=D] [echo=D] [avoided] [suspected] [probed] [full] [lacks=a] [waited=a]
//	peer id=(2,3) [fallback=a] [late=a] [served=a]   a read has fallen back on it, waited in vain, or been served
//	refuse id=2 at=a [absent=stranded|none] [code=58000]
//	sleep for=D
//	read at=a [heavy] [window=D] [forwarded] [troubled] [refused] [failed]   the order in which nodes are asked
//	plan at=a to=d [heavy] [direct]                       the first requests of a read of several ranges
//	write at=a [forwarded] [via=2]                        the order for a command, after a node has sent it back
//	majority at=a [cutoff]
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		s := &scene{now: time.Minute, copies: map[keys.Key]*replica.Local{}}
		s.View = New(Config{
			Node: 1, Peers: peers.New(1), Directory: directory.New(nil), Copies: s, FanOut: 3,
			Backlog: func() time.Duration { return s.backlog }, Random: func() uint64 { return s.chance }, OwnReplicas: func() bool { return s.isPinned },
		})
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			s.t, s.d = t, d
			s.out.Reset()
			s.run()
			return s.out.String()
		})
	})
}

const readStamp = 10

// scene implements Copies.
type scene struct {
	*View
	now, backlog time.Duration
	copies       map[keys.Key]*replica.Local
	isPinned     bool
	chance       uint64

	t   *testing.T
	d   *datadriven.TestData
	out strings.Builder
}

func (s *scene) Lookup(key keys.Key) *replica.Local { return s.copies[key[:1]] }

func (s *scene) Overlapping(span keys.Span, dst []*replica.Local) []*replica.Local {
	for key := span.Start; key < span.End; key = rangeAt(key).End {
		if local := s.Lookup(key); local != nil {
			dst = append(dst, local)
		}
	}
	return dst
}

func rangeAt(start keys.Key) keys.Span {
	return keys.Span{Start: start, End: keys.Key(rune(start[0] + 1))}
}

func arg[T any](s *scene, name string) (value T) {
	s.d.MaybeScanArgs(s.t, name, &value)
	return value
}

func (s *scene) key(name string) keys.Key { return keys.Key(arg[string](s, name)) }

func (s *scene) nodes(name string) (nodes []topology.NodeID) {
	for _, id := range arg[[]int](s, name) {
		nodes = append(nodes, topology.NodeID(id))
	}
	return nodes
}

func (s *scene) described(name string) *topology.Range {
	entry, _ := s.Directory.Lookup(s.key(name))
	return entry.Range
}

func (s *scene) run() {
	has := s.d.HasArg
	request := &Request{Now: s.now, Forwarded: has("forwarded"), Troubled: has("troubled"), CutOff: has("cutoff")}
	switch s.d.Cmd {
	case "range":
		described := &topology.Range{ID: topology.RangeID(s.key("at")[0]), Span: rangeAt(s.key("at")), Generation: 1}
		for _, node := range s.nodes("voters") {
			described.Replicas = append(described.Replicas, topology.Replica{Node: node, Role: topology.Voter})
		}
		for _, node := range s.nodes("outgoing") {
			described.Replicas = append(described.Replicas, topology.Replica{Node: node, Role: topology.OutgoingVoter})
		}
		if s.Directory.Learn(described, topology.NodeID(arg[int](s, "leader"))); votes(s.Node, described) {
			s.copy()
		}
	case "copy":
		s.copy()
	case "node":
		s.backlog, s.isPinned, s.Near = arg[time.Duration](s, "backlog"), has("pinned"), nil
		if zone := s.nodes("zone"); zone != nil {
			s.Near = func(node topology.NodeID) bool { return slices.Contains(zone, node) }
		}
		s.Large.Store(has("large"))
		s.chance = arg[uint64](s, "chance")
	case "routes":
		s.route()
	case "peer":
		for _, node := range s.nodes("id") {
			s.see(node)
		}
	case "refuse":
		absent := map[string]protocol.Absence{"stranded": protocol.Stranded, "none": protocol.NoReplica}[arg[string](s, "absent")]
		s.ForWrite(false).Refused(request, s.nodes("id")[0], s.key("at"), &sqlstate.Error{Code: arg[string](s, "code")}, absent)
	case "sleep":
		s.now += arg[time.Duration](s, "for")
	case "read", "plan":
		s.read(request)
	case "write":
		s.write(request)
	case "majority":
		_, lacks := s.ForRead(false).LacksMajority(request, s.key("at"))
		fmt.Fprintln(&s.out, map[bool]string{true: "missing", false: "no evidence"}[lacks])
	default:
		s.d.Fatalf(s.t, "unknown command")
	}
	for _, errand := range request.Errands {
		switch errand.Kind {
		case Probe:
			fmt.Fprintln(&s.out, "errand: probe", errand.Node)
		case Refresh:
			fmt.Fprintln(&s.out, "errand: refresh", string(errand.Span.Start))
		case WantCopy, NeedCopy:
			fmt.Fprintln(&s.out, "errand:", map[ErrandKind]string{WantCopy: "want", NeedCopy: "need"}[errand.Kind], "a copy of", string(errand.Range.Span.Start))
		}
	}
}

func (s *scene) route() {
	keeps := s.d.HasArg("keeps")
	routes := Routes{Keeps: func(int) bool { return keeps }, Crowd: 10, Rests: s.d.HasArg("rests"), AllServers: arg[int](s, "crowd"), Loading: []bool{s.d.HasArg("loading")}}
	if s.d.HasArg("servers") {
		routes.Servers = [][]topology.NodeID{s.nodes("servers")}
	}
	if s.d.HasArg("holders") {
		routes.Holders = [][]topology.NodeID{s.nodes("holders")}
	}
	if s.d.HasArg("from") {
		routes.Shares, routes.Servers = topology.Shares{{Start: s.key("from"), Nth: 1}}, append(routes.Servers, s.nodes("later"))
	}
	fmt.Fprintln(&s.out, "links", s.UseRoutes(routes))
}

func (s *scene) copy() {
	last := replica.Entry{Range: s.described("at"), Closed: readStamp}
	if s.d.HasArg("behind") {
		last.Closed--
	}
	s.copies[s.key("at")] = replica.NewLocal(last, nil)
}

// see tells the view what has happened with a node.
func (s *scene) see(node topology.NodeID) {
	answer := func(outcome peers.Outcome) {
		s.Peers.Asked(node, s.now)
		s.Peers.Heard(node, s.now)
		outcome.Sent, outcome.Ended = s.now, s.now
		s.Peers.Answered(node, outcome)
	}
	for _, each := range s.d.CmdArgs[1:] {
		switch each.Key {
		case "heard":
			s.Peers.Heard(node, s.now)
		case "delay":
			answer(peers.Outcome{Delay: arg[time.Duration](s, "delay")})
		case "echo":
			s.Peers.Echoed(node, s.now, arg[time.Duration](s, "echo"), 0)
		case "avoided":
			s.Peers.Avoid(node, s.now)
		case "suspected":
			s.Peers.Suspect(node, s.now)
		case "probed":
			s.Peers.TakeProbe(node, s.now)
		case "full":
			answer(peers.Outcome{Refused: true})
			s.Peers.Asked(node, s.now)
		case "lacks":
			s.NoteLacking(node, s.key("lacks"), s.now)
		case "fallback":
			s.NoteFallback(s.described("fallback"), node, s.now)
		case "late":
			s.NoteFallbackLate(s.described("late"), node, s.now)
		case "served":
			s.NoteServed(s.described("served"), node, s.now)
			s.NoteFallbackServed(s.described("served"), node, 0, s.now)
		case "waited":
			s.NoteDelay(s.described("waited"), 0, true)
		default:
			s.d.Fatalf(s.t, "unknown argument %s", each.Key)
		}
	}
}

func (s *scene) read(request *Request) {
	span, chooser := rangeAt(s.key("at")), s.ForRead(request.Forwarded)
	if s.d.HasArg("to") {
		span.End = rangeAt(s.key("to")).End
	}
	request.MostHedges = chooser.Terms().MostHedges
	r := &Read{Request: request, Direct: s.d.HasArg("direct"), Refused: s.d.HasArg("refused"), Failed: s.d.HasArg("failed"), Query: protocol.Query{Stamp: readStamp, Extent: span, Heavy: s.d.HasArg("heavy"), Window: arg[time.Duration](s, "window")}}
	if s.d.Cmd == "plan" {
		s.plan(chooser, r, span)
		return
	}
	s.order(request, func() Choice {
		r.Plan.Reset()
		chooser.Cut(r, []keys.Span{span})
		r.Ranges = 1
		choice := chooser.Pick(r)
		if len(request.Tried) == 0 && choice.Node != 0 && choice.Node != s.Node && chooser.HoldsBack(r) {
			fmt.Fprint(&s.out, "held back, then ")
		}
		return choice
	})
	if request.MostHedges < chooser.Terms().MostHedges {
		fmt.Fprintln(&s.out, "most hedges:", request.MostHedges)
	}
}

func (s *scene) plan(chooser Chooser, r *Read, span keys.Span) {
	for ; !span.Empty(); span.Start = r.Plan.Next.Pieces[0].Span.End {
		chooser.Cut(r, []keys.Span{span})
		choice := chooser.Pick(r)
		r.Plan.Add(r.Plan.Find(choice.Node, Lane{}), choice)
	}
	chooser.Regroup(r)
	for _, share := range r.Plan.Shares {
		fmt.Fprint(&s.out, describe(share.Choice), ":")
		for _, piece := range share.Pieces {
			fmt.Fprintf(&s.out, " [%s,%s)", string(piece.Span.Start), string(piece.Span.End))
		}
		fmt.Fprintln(&s.out)
	}
	r.Errands = slices.DeleteFunc(r.Errands, func(errand Errand) bool { return errand.Kind == WantCopy })
}

func (s *scene) write(request *Request) {
	chooser := s.ForWrite(request.Forwarded)
	_, entry := s.Locate(request, rangeAt(s.key("at")))
	for _, node := range s.nodes("via") {
		chooser.Detours(request, node, []protocol.Hint{{Described: entry.Range, Leader: entry.Leader()}})
	}
	s.order(request, func() Choice { return chooser.PickLeader(request, s.key("at"), entry) })
}

// order prints the picks of a request that every node fails.
func (s *scene) order(request *Request, pick func() Choice) {
	choice := pick()
	for ; choice.Node != 0; choice = pick() {
		fmt.Fprint(&s.out, describe(choice), ", ")
		request.Tried.Add(choice.Node, rangeAt(s.key("at")))
	}
	if fmt.Fprint(&s.out, "none"); choice.Full != 0 {
		fmt.Fprintf(&s.out, " (%d is full)", choice.Full)
	}
	fmt.Fprintln(&s.out)
}

func describe(choice Choice) string {
	switch {
	case choice.Forward:
		return fmt.Sprint("through ", choice.Node)
	case choice.Ready:
		return fmt.Sprint(choice.Node, " at once")
	case choice.Hold > 0:
		return fmt.Sprint(choice.Node, " for ", choice.Hold)
	}
	return fmt.Sprint(choice.Node)
}
