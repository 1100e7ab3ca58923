package roles

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"shoal/internal/clock"
	"shoal/internal/contract/backend"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// crowd has two nodes on each machine, in three zones.
type crowd struct {
	nodes []backend.NodeStatus
	cells int
	// moved is added to the cell of every range.
	moved  int
	now    time.Duration
	dealer Dealer
	table  *topology.Roles
}

func newCrowd(size, cores int) *crowd {
	c := &crowd{cells: 1, dealer: Dealer{Options: Options{Copies: true}}}
	for i := range size {
		c.nodes = append(c.nodes, backend.NodeStatus{
			Node:  topology.Node{ID: topology.NodeID(i + 1), Machine: fmt.Sprint("m", i/2), Zone: fmt.Sprint("z", i/2%3)},
			State: backend.NodeLive, Keeper: i < 10 && i%2 == 0, NodeLoad: backend.NodeLoad{Cores: cores, MachineCores: cores},
		})
	}
	return c
}

func (c *crowd) node(id topology.NodeID) *backend.NodeStatus { return &c.nodes[id-1] }

// store puts the sensors on the first machines after the keepers', at 70,000 each.
func (c *crowd) store(sensors int64) *crowd {
	c.cells = int(sensors / 70_000)
	for i := range 3 * c.cells {
		c.nodes[12+2*i].Replicas, c.nodes[12+2*i].Sensors = 10, sensors/int64(c.cells)
	}
	return c
}

// route has all nodes together spend so many cores on requests.
func (c *crowd) route(cores float64) *crowd {
	for i := range c.nodes {
		c.nodes[i].RoutingMillisPerSecond = 1000 * cores / float64(len(c.nodes))
	}
	return c
}

func (c *crowd) set(state backend.NodeState, which func(*backend.NodeStatus) bool) {
	for i := range c.nodes {
		if which(&c.nodes[i]) {
			c.nodes[i].State = state
		}
	}
}

func inZone(zone string) func(*backend.NodeStatus) bool {
	return func(node *backend.NodeStatus) bool { return node.Zone == zone }
}

// dealFor deals some tables over a time, and returns the last.
func (c *crowd) dealFor(length time.Duration) *topology.Roles {
	const rounds = 5
	for range rounds {
		c.now += length / rounds
		c.table = c.dealer.Deal(c.now, Facts{Nodes: c.nodes, Room: 420_000, Cell: func(id topology.NodeID) int { return int((id-1)/6 + (id-1)%2<<20) }, Ranges: func() (ranges []Placed) {
			for i := range 3 * c.cells {
				ranges = append(ranges, Placed{keys.Key(fmt.Sprintf("%04d", i)), i%c.cells + c.moved})
			}
			return ranges
		}}, c.table)
	}
	return c.table
}

func (c *crowd) deal() *topology.Roles { return c.dealFor(10 * time.Second) }

// load has a team's servers say that they have their copies, or that they have none.
func (c *crowd) load(team topology.Team, loaded bool) {
	for nth, servers := range team.Servers {
		for _, id := range servers {
			if c.node(id).Standing = (backend.Share{}); loaded {
				c.node(id).Standing = backend.Share{Nth: nth, Of: len(team.Servers)}
			}
		}
	}
}

func (c *crowd) known() Cluster {
	known := Cluster{Table: c.table, Size: len(c.nodes), Listed: len(c.nodes), Keepers: clock.FirstSet(1, 3, 5, 7, 9)}
	for _, node := range c.nodes {
		if node.State == backend.NodeLive {
			known.Live = append(known.Live, node.ID)
		}
	}
	known.Load = func(id topology.NodeID) backend.NodeLoad { return c.node(id).NodeLoad }
	known.Node = func(id topology.NodeID) topology.Node {
		if id == 0 {
			return topology.Node{}
		}
		return c.node(id).Node
	}
	return known
}

func (c *crowd) plans() map[topology.NodeID]Plan {
	plans, known := map[topology.NodeID]Plan{}, c.known()
	for _, id := range known.Live {
		plans[id] = (&Planner{Self: id}).Plan(c.now, known, Traffic{})
	}
	return plans
}

func seats(team topology.Team) []topology.NodeID {
	return slices.Concat(slices.Concat(team.Servers...), team.Relays)
}

func TestASmallClusterHasNoRoles(t *testing.T) {
	c := newCrowd(DirectLimit, 1)
	c.deal()
	for id, plan := range c.plans() {
		if plan.Servers != nil || plan.Relays != nil {
			t.Errorf("node %d has the plan %+v", id, plan)
		}
	}
}

func TestSpareSmallMachinesServeSharesBeforeAnyoneReads(t *testing.T) {
	for _, want := range []struct {
		nodes, cores int
		sensors      int64
		shares, each int
	}{{2000, 1, 2_400_000, 6, 36}, {180, 1, 720_000, 2, 14}, {200, 4, 420_000, 1, 9}, {60, 1, 420_000, 0, 6}, {200, 16, 420_000, 0, 3}} {
		c := newCrowd(want.nodes, want.cores).store(want.sensors)
		table, machines := c.deal(), map[string]bool{}
		for _, team := range table.Teams {
			// The zone with one keeper has a machine more.
			if len(team.Servers) != max(want.shares, 1) || len(team.Servers[0])-want.each > 1 || len(team.Servers[0]) < want.each || (table.Shares == nil) != (want.shares == 0) {
				t.Fatalf("%+v: %d shares have %d servers each", want, len(team.Servers), len(team.Servers[0]))
			}
			for i, id := range seats(team) {
				// Only the 180 nodes are short of machines, so that one serves two shares.
				node, first, part := c.node(id), c.node((id-1)/2*2+1), ""
				if want.nodes == 180 {
					part = fmt.Sprint(" ", i/len(team.Servers[0])%want.shares)
				}
				if node.Zone != team.Zone || want.shares > 0 && (machines[node.Machine+part] || first.Replicas > 0 || first.Keeper) {
					t.Errorf("%+v: node %d has a role in the wrong zone, or on a machine that is not spare", want, id)
				}
				machines[node.Machine+part] = true
			}
		}
	}
}

func TestNodesThatShareAHostKeepNoCopies(t *testing.T) {
	c := newCrowd(200, 2).store(420_000)
	for i := range c.nodes {
		c.nodes[i].MachineCores = 6
	}
	if table := c.deal(); table.Shares != nil {
		t.Errorf("the shares are %v", table.Shares)
	}
}

func TestNodesSpreadEvenlyOverServersAndOverTheirStandIns(t *testing.T) {
	c := newCrowd(1000, 1).store(1_200_000)
	for _, team := range c.deal().Teams {
		c.load(team, true)
	}
	plans, firsts, pairs := c.plans(), map[topology.NodeID]int{}, map[[2]topology.NodeID]int{}
	for id, plan := range plans {
		for nth, order := range plan.Servers {
			zone := c.node(id).Zone
			if len(slices.Compact(slices.Sorted(slices.Values(order)))) != perShare || c.node(order[0]).Zone != zone || c.node(order[1]).Zone != zone || c.node(order[2]).Zone == zone ||
				slices.ContainsFunc(order, func(server topology.NodeID) bool { return plans[server].Own.Nth != nth || !plans[server].IsServer }) {
				t.Fatalf("node %d asks %v for share %d", id, order, nth)
			}
			firsts[order[0]]++
			pairs[[2]topology.NodeID(order)]++
		}
	}
	if len(firsts) != 3*3*hotCores*3/2 {
		t.Errorf("%d servers are asked first", len(firsts))
	}
	for pair, count := range pairs {
		if count > 2 || firsts[pair[0]] > 15 {
			t.Errorf("%d nodes ask node %d first, and %d of them node %d next", firsts[pair[0]], pair[0], count, pair[1])
		}
	}
}

func TestOnlyADeadOrUnfitServerLosesItsSeatAndNoOtherMoves(t *testing.T) {
	for name, change := range map[string]func(*backend.NodeStatus){
		"dead": func(n *backend.NodeStatus) { n.State = backend.NodeDead }, "draining": func(n *backend.NodeStatus) { n.State = backend.NodeDraining },
		"slow": func(n *backend.NodeStatus) { n.Slow = true }, "a voter": func(n *backend.NodeStatus) { n.Replicas = 1 },
	} {
		c := newCrowd(1000, 1).store(1_200_000)
		before := c.deal()
		victim := c.node(before.Teams[1].Servers[2][3])
		victim.State = backend.NodeSuspect
		if c.dealer = (Dealer{Options: c.dealer.Options}); !reflect.DeepEqual(c.route(20).deal(), before) {
			t.Fatal("a suspicion, some load or a new dealer changed the table")
		}
		victim.State = backend.NodeLive
		change(victim)
		after := c.deal()
		successor := after.Teams[1].Servers[2][3]
		if before.Teams[1].Servers[2][3] = successor; successor == victim.ID || !reflect.DeepEqual(before, after) {
			t.Errorf("when a server was %s, node %d took the seat of node %d, or more changed", name, successor, victim.ID)
		}
	}
}

func TestAZonesLossChangesNothingInTheTable(t *testing.T) {
	for _, c := range []*crowd{newCrowd(600, 1).store(1_200_000), newCrowd(600, 1), newCrowd(DirectLimit+2, 1)} {
		before := c.deal()
		for _, state := range []backend.NodeState{backend.NodeSuspect, backend.NodeDead, backend.NodeLive} {
			if c.set(state, inZone("z1")); !reflect.DeepEqual(c.dealFor(5*time.Minute), before) {
				t.Errorf("with a third of %d nodes %v, the table went from %v to %v", len(c.nodes), state, before, c.table)
			}
			for id, plan := range c.plans() {
				if !plan.Large || slices.ContainsFunc(slices.Concat(append(plan.Servers, plan.Relays)...), func(other topology.NodeID) bool { return c.node(other).State != backend.NodeLive }) {
					t.Fatalf("node %d of %d has the plan %+v", id, len(c.nodes), plan)
				}
			}
		}
	}
}

func TestMachinesThatReturnWithoutTheirVotersBecomeNoServers(t *testing.T) {
	c := newCrowd(180, 1).store(720_000)
	before := c.deal()
	for i := range c.nodes {
		if c.nodes[i].Zone == "z2" {
			c.nodes[i].Replicas, c.nodes[i].Sensors = 0, 0
		}
	}
	if after := c.deal(); !reflect.DeepEqual(before, after) {
		t.Errorf("the table went from %v to %v", before, after)
	}
}

func TestRangesChangeSharesAFewAtATimeAndOnlyOnceTheirNewServersHaveHadTimeToLoad(t *testing.T) {
	c := newCrowd(600, 1).store(1_200_000)
	before, ranges := c.deal().Shares, 3*c.cells
	c.moved = 1
	for range ranges {
		after, changed := c.dealFor(stepEvery).Shares, 0
		for i := range ranges {
			key := keys.Key(fmt.Sprintf("%04d", i))
			if was := before.At(key); after.Of(key) != was.Nth {
				if changed++; after.Of(key) != was.Next || changed > ranges/followOneIn {
					t.Fatalf("range %d went from %v to %v, as change %d of one step", i, was, after.At(key), changed)
				}
			}
		}
		before = after
	}
	for i := range ranges {
		if at := before.At(keys.Key(fmt.Sprintf("%04d", i))); at.Nth != (i%c.cells+1)%3 || at.Next != at.Nth {
			t.Errorf("range %d ended in %v", i, at)
		}
	}
}

func TestSharesFollowTheDataOnceItIsSteady(t *testing.T) {
	c := newCrowd(2000, 1)
	shares := func(sensors int64, after time.Duration) int {
		return len(c.store(sensors).dealFor(after).Teams[0].Servers)
	}
	if shares(800_000, time.Second); c.table.Shares != nil {
		t.Error("copies began during a load")
	}
	got := []int{shares(800_000, time.Hour), shares(900_000, time.Hour), shares(1_200_000, 30*time.Second), shares(1_200_000, time.Minute)}
	if !slices.Equal(got, []int{2, 2, 2, 3}) {
		t.Errorf("the shares were %v", got)
	}
	budget := Memory{Share: func(percent, _ int64) int64 { return percent << 20 }, Copied: standingPercent << 20}
	for _, team := range c.table.Teams {
		for _, id := range slices.Concat(team.Servers...) {
			c.node(id).HubSizes.Shares = budget.Shares(3, Progress{Kept: 100, Loaded: 70})
		}
	}
	if count := shares(1_200_000, 2*time.Minute); count != 5 {
		t.Errorf("servers that had room for 70%% of a third got %d shares", count)
	}
}

func TestServersWithoutCopiesFollowTheLoad(t *testing.T) {
	c := newCrowd(600, 1)
	servers := func(cores float64, after time.Duration) int {
		return len(c.route(cores).dealFor(after).Teams[0].Servers[0])
	}
	got := []int{servers(0, time.Second), servers(36, time.Second), servers(0, 10*time.Second), servers(0, time.Hour), servers(500, time.Second)}
	if !slices.Equal(got, []int{18, 42, 42, 18, 78}) {
		t.Errorf("a zone had %v servers", got)
	}
}

func TestEveryNodeHasAPlaceHoweverFewAreLeft(t *testing.T) {
	for _, size := range []int{DirectLimit + 1, 60} {
		c := newCrowd(size, 1)
		c.dealer.LeastShares = size / 20
		for _, lost := range rand.New(rand.NewPCG(1, 2)).Perm(size) {
			for _, team := range c.deal().Teams {
				if all := slices.Sorted(slices.Values(seats(team))); all[0] == 0 || len(slices.Compact(slices.Clone(all))) < len(all) {
					t.Fatalf("a team is %v", team)
				}
			}
			plans, cutOff := c.plans(), c.known().CutOff()
			for id, plan := range plans {
				for _, order := range plan.Servers {
					if !plans[order[0]].IsServer && !cutOff {
						t.Fatalf("with %d nodes left, node %d has the servers %v", len(plans), id, order)
					}
				}
			}
			c.nodes[lost].State = backend.NodeDead
		}
	}
}

func TestSmallZonesUseTheServersOfOthers(t *testing.T) {
	for name, zone := range map[string]func(int) int{"one small zone": func(i int) int { return i % 50 / 49 }, "a zone a rack": func(i int) int { return i / 4 }} {
		c := newCrowd(100, 2)
		for i := range c.nodes {
			c.nodes[i].Zone = fmt.Sprint(zone(i))
		}
		teams, plans := c.deal().Teams, c.plans()
		for id, plan := range plans {
			if len(teams) != 1 || !plan.IsServer && !plans[plan.Home[0]].IsServer {
				t.Fatalf("with %s there are %d teams, and node %d has the servers %v", name, len(teams), id, plan.Servers)
			}
		}
	}
}

func TestABusyNodeRoutesItsOwnRequests(t *testing.T) {
	c, p := newCrowd(200, 2), Planner{Self: 20}
	c.deal()
	var traffic Traffic
	for second, step := range []struct {
		rate     uint64
		forwards bool
	}{{busyRate / 2, true}, {busyRate, false}, {busyRate / 2, false}, {busyRate / 4, true}} {
		traffic.Own += step.rate
		if plan := p.Plan(time.Duration(second+1)*time.Second, c.known(), traffic); (plan.Servers != nil) != step.forwards || len(plan.Relays) == 0 {
			t.Errorf("at %d requests a second in step %d, the plan is %+v", step.rate, second, plan)
		}
	}
}

func TestRelaysBoundTheClocksLoadAndFormNoCycle(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, c := range []*crowd{newCrowd(100, 2), newCrowd(800, 2).route(48), newCrowd(800, 2).route(400), newCrowd(2000, 1).store(2_400_000), newCrowd(5000, 2)} {
		for _, down := range []float64{0, 0.01, 0.33} {
			c.set(backend.NodeDead, func(*backend.NodeStatus) bool { return random.Float64() < down })
			c.deal()
			plans, askers, nearKeepers := c.plans(), map[topology.NodeID]int{}, 0
			for id, plan := range plans {
				if plan.IsServer || plan.IsRelay {
					askers[append(slices.Clone(plan.Relays), 0)[0]]++
				}
				if len(plan.SpareRelays) == 0 && !plan.IsRelay {
					nearKeepers++
				}
				for at, hops := id, 0; len(plans[at].Relays) > 0; hops++ {
					if at = plans[at].Relays[hops%2]; hops > 1 || c.node(at).State != backend.NodeLive {
						t.Fatalf("node %d of %d does not reach the keepers in two hops", id, len(c.nodes))
					}
				}
			}
			for id, asked := range askers {
				// Each relay's rounds are as much rarer as its seat says that there are relays. Most servers with copies are seldom read.
				if id != 0 && (asked > 16 && c.table.Shares == nil || asked > 24 || plans[id].Seat.Of < askers[0] && askers[0] > easyRelays) || plans[id].IsServer {
					t.Errorf("of %d nodes, %d ask node %d", len(c.nodes), asked, id)
				}
			}
			if len(c.nodes) > CrowdLimit && nearKeepers > 3*usualRelays {
				t.Errorf("of %d nodes, %d would ask the keepers if the clock were slow", len(c.nodes), nearKeepers)
			}
		}
	}
}

func TestAServerOfALargeZoneUsesMostOfItsRelays(t *testing.T) {
	c := newCrowd(2000, 1).store(2_400_000)
	c.deal()
	for id, plan := range c.plans() {
		isFar := func(relay topology.NodeID) bool { return c.node(relay).Zone != c.node(id).Zone }
		if plan.IsServer && (len(plan.Relays) <= enoughRelays || len(plan.Relays) > mostRelays || slices.ContainsFunc(plan.Relays, isFar)) {
			t.Fatalf("server %d uses %v", id, plan.Relays)
		}
	}
}

func TestOwnStatementsAndLoadingCopiesCallForNoMoreServers(t *testing.T) {
	c := newCrowd(60, 2)
	server, known := c.deal().Teams[0].Servers[0][0], c.known()
	routing := func(traffic ...Traffic) (millis float64) {
		p := Planner{Self: server}
		for second, counts := range append([]Traffic{{}}, traffic...) {
			millis = p.Plan(time.Duration(second)*time.Second, known, counts).RoutingMillisPerSecond
		}
		return math.Round(millis)
	}
	calm := Traffic{Routed: 1000, Cores: 0.3}
	if got := []float64{routing(calm), routing(calm, Traffic{Routed: 2000, Cores: 0.9, Loaded: 5}), routing(Traffic{Own: 1000, Routed: 1000, Cores: 1})}; !slices.Equal(got, []float64{300, 300, 200}) {
		t.Errorf("a server's work was %v ms a second", got)
	}
}

func TestAMachineThatIsSlowerThanMostHasNoRole(t *testing.T) {
	for _, usual := range []float64{0.05, 0.45} {
		c := newCrowd(180, 1)
		for i := range c.nodes {
			c.nodes[i].MachineBusy, c.nodes[i].MachineStolen = 0.3, usual
		}
		server := c.node(c.deal().Teams[0].Servers[0][0])
		server.MachineStolen = 0.5
		server.Slow = c.plans()[server.ID].Slow
		if hasRole := slices.Contains(seats(c.deal().Teams[0]), server.ID); hasRole != (usual > 0.4) {
			t.Errorf("where %.2f is usually stolen, a node with 0.5 has a role: %v", usual, hasRole)
		}
	}
}

func TestNoVoterOrServerFeedsMoreThanAFewServers(t *testing.T) {
	c := newCrowd(1000, 1).store(1_200_000)
	team, known := c.deal().Teams[0].Servers[0], c.known()
	r := &topology.Range{Replicas: []topology.Replica{{Node: 13, Role: topology.Voter}, {Node: 15, Role: topology.Voter}, {Node: 17, Role: topology.Voter}}}
	for _, slow := range append([]topology.NodeID{0}, team...) {
		feeder, fed := map[topology.NodeID]topology.NodeID{}, map[topology.NodeID]int{}
		for _, id := range team {
			place := Place{Self: id, Team: team, Live: known.Live, Distance: func(_, other topology.NodeID) int {
				return map[topology.NodeID]int{15: 1, 17: 1, slow: 2}[other]
			}}
			feeder[id] = place.Feeders(r)[0]
			fed[feeder[id]]++
		}
		for _, id := range team {
			if by := feeder[id]; by == slow || by != 13 && feeder[by] != 13 || fed[by] > directServers {
				t.Fatalf("with node %d slow, the feeders are %v", slow, feeder)
			}
		}
	}
}
