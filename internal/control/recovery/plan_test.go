package recovery

import (
	"slices"
	"testing"

	"shoal/internal/control/meta"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

func TestTheNewestLogIsRevivedWhateverHistoryItLacks(t *testing.T) {
	described := &topology.Range{ID: 3, Generation: 7, Span: keys.Span{Start: keys.Min, End: keys.Max}}
	for node := range topology.NodeID(5) {
		described.Replicas = append(described.Replicas, topology.Replica{ID: topology.ReplicaID(node + 1), Node: node + 1})
	}
	newest := Copy{Range: described, Node: 2, LastTerm: 3, LastIndex: 50}
	for name, other := range map[string]Copy{
		"a complete old copy":           {LastTerm: 3, LastIndex: 10, Complete: true, OutOfDate: true},
		"a longer log of an older term": {LastTerm: 2, LastIndex: 60, Complete: true},
		"a log that cannot be applied":  {LastTerm: 3, LastIndex: 60, Complete: true, OutOfDate: true, Broken: true},
	} {
		other.Range, other.Node = described, 1
		copies := []Copy{other, newest}
		if plan := makePlan(nil, &survey{copies: copies}); len(plan.Revive) != 1 || plan.Revive[0].Node != newest.Node || len(donors(newest, copies)) != 1 {
			t.Errorf("beside %s, the plan revives %+v", name, plan.Revive)
		}
	}
}

// neighbours returns two ranges with voters on nodes 1 to 3.
func neighbours() (left, right *topology.Range) {
	voters := []topology.Replica{{ID: 1, Node: 1}, {ID: 2, Node: 2}, {ID: 3, Node: 3}}
	cut := keys.Device("p", "m", "d")
	return &topology.Range{ID: 3, Generation: 7, Span: keys.Span{Start: keys.Min, End: cut}, Replicas: voters},
		&topology.Range{ID: 4, Generation: 7, Span: keys.Span{Start: cut, End: keys.Max}, Replicas: voters}
}

func TestOnlyAMergeThatWasForgottenIsUnlocked(t *testing.T) {
	left, right := neighbours()
	for _, absorbs := range [][]topology.RangeID{nil, {right.ID}} {
		plan := makePlan(nil, &survey{copies: []Copy{
			{Range: left, Node: 1, Complete: true, Absorbs: absorbs},
			{Range: right, Node: 1, Complete: true, Frozen: true}, {Range: right, Node: 2, Complete: true, Frozen: true},
		}})
		if len(plan.unlock)+len(absorbs) != 1 {
			t.Errorf("beside a range that absorbs %v, the plan unlocks %+v", absorbs, plan.unlock)
		}
	}
}

func TestAnUnlockInAnyLogIsKnownToTheLeftNeighbour(t *testing.T) {
	left, right := neighbours()
	survivor := Copy{Range: left, Node: 1, Absorbs: []topology.RangeID{right.ID}}
	plan := makePlan(nil, &survey{copies: []Copy{survivor, {Range: right, Node: 1, Frozen: true}, {Range: right, Node: 2, Frozen: true, Thawing: true}}})
	if known := plan.knownTo(survivor); !slices.ContainsFunc(known, func(r *topology.Range) bool { return r.ID == right.ID && r.Generation > right.Generation }) {
		t.Errorf("the left neighbour is told of %v", known)
	}
}

func TestARevivalLeapsFromTheGenerationOfABrokenCopyToo(t *testing.T) {
	left, _ := neighbours()
	newer := *left
	newer.ID, newer.Generation = 9, left.Generation+5
	survivor := Copy{Range: left, Node: 1, Complete: true}
	plan := makePlan(nil, &survey{copies: []Copy{survivor, {Range: &newer, Node: 2, Broken: true, OutOfDate: true}}})
	known := plan.knownTo(survivor)
	if !slices.ContainsFunc(known, func(r *topology.Range) bool { return r.Generation == newer.Generation }) ||
		slices.ContainsFunc(known, func(r *topology.Range) bool { return r.ID != left.ID }) {
		t.Errorf("the survivor is told of %v", known)
	}
}

func TestARangeWithAHoleIsRevivedOnlyOnceNoneOfItsReplicasCommits(t *testing.T) {
	left, _ := neighbours()
	holed, bereft, halted := Copy{Holed: true}, Copy{Holed: true, Bereft: true}, Copy{Holed: true, Bereft: true, Halted: true}
	for name, test := range map[string]struct {
		copies    []Copy
		halt, due int
	}{
		"still mending":    {[]Copy{holed, holed, holed}, 0, 0},
		"one is intact":    {[]Copy{bereft, bereft, {Complete: true}}, 0, 0},
		"none can fill it": {[]Copy{bereft, bereft, bereft}, 3, 0},
		"mended meanwhile": {[]Copy{halted, halted, {Complete: true}}, 1, 0},
		"all have stopped": {[]Copy{halted, halted, halted}, 0, 1},
		"with no majority": {[]Copy{bereft}, 0, 1},
	} {
		for i := range test.copies {
			test.copies[i].Range, test.copies[i].Node = left, topology.NodeID(i+1)
		}
		if plan := makePlan(nil, &survey{copies: test.copies}); len(plan.halt) != test.halt || len(plan.due(plan.Revive)) != test.due {
			t.Errorf("%s: the plan halts %d replicas, and revives %d", name, len(plan.halt), len(plan.due(plan.Revive)))
		}
	}
}

func TestASurvivorThatMissedASplitIsRevivedForThePieceThatIsGone(t *testing.T) {
	left, right := neighbours()
	whole, middle := *left, *right
	whole.Span.End, whole.Generation, middle.Span.End = keys.Max, left.Generation-1, keys.Device("p", "m", "e")
	for _, test := range []struct {
		living *topology.Range
		pieces []keys.Span
	}{
		{right, []keys.Span{left.Span}},
		{left, []keys.Span{right.Span}},
		{&middle, []keys.Span{left.Span, {Start: middle.Span.End, End: keys.Max}}},
	} {
		copies := []Copy{{Range: &whole, Node: 1, Complete: true}, {Range: test.living, Node: 2, Complete: true}, {Range: test.living, Node: 3, Complete: true}}
		plan := makePlan(nil, &survey{copies: copies})
		if plan.Gone != nil || len(plan.Revive) != 1 || plan.Revive[0].Node != 1 || !slices.Equal(plan.Revive[0].Pieces, test.pieces) {
			t.Errorf("beside %s, the plan revives %+v, and calls %v gone", test.living.Span, plan.Revive, plan.Gone)
		}
		// The other piece needs reviving too, which would end the older copy.
		copies[0].OutOfDate = true
		plan = makePlan(nil, &survey{copies: copies[:2]})
		if due := plan.due(plan.Revive); len(due) != 2 || due[0].Node != 1 || due[1].Node != 2 || due[1].Pieces != nil {
			t.Errorf("beside one copy of %s, %+v are due", test.living.Span, due)
		}
	}
}

func TestAMajorityThatHasYetToApplyASplitIsLeftToIt(t *testing.T) {
	left, right := neighbours()
	whole := *left
	whole.Span.End, whole.Generation = keys.Max, left.Generation-1
	copies := []Copy{{Range: &whole, Node: 1, Complete: true}, {Range: &whole, Node: 2, Complete: true}, {Range: right, Node: 3, Complete: true}}
	if plan := makePlan(nil, &survey{copies: copies}); !plan.splitting || slices.ContainsFunc(plan.Revive, func(c Copy) bool { return c.Node != 3 }) {
		t.Errorf("the plan revives %+v", plan.Revive)
	}
}

func TestOnlyARangeWithoutAMajorityMayLoseWrites(t *testing.T) {
	left, _ := neighbours()
	var copies []Copy
	for node := range topology.NodeID(3) {
		copies = append(copies, Copy{Range: left, Node: node + 1, Holed: true, Bereft: true, Halted: true})
		if plan := makePlan(nil, &survey{copies: copies}); len(plan.Revive) != 1 || plan.Revive[0].Current != (len(copies) > 1) {
			t.Errorf("with %d copies, the plan revives %+v", len(copies), plan.Revive)
		}
	}
}

// A range may move from nodes that are copied later to nodes that were copied earlier.
func TestARangeThatNoCopyHoldsIsReportedAsGone(t *testing.T) {
	left, right := neighbours()
	plan := makePlan(nil, &survey{copies: []Copy{{Range: left, Node: 1, Complete: true, OutOfDate: true}}})
	if !slices.Equal(plan.Gone, []keys.Span{right.Span}) {
		t.Errorf("the plan calls %v gone", plan.Gone)
	}
}

func TestANodeThatOnlyARangeKnowsOfMustBeNamed(t *testing.T) {
	left, _ := neighbours()
	metaRange := topology.Range{ID: topology.MetaRange, Replicas: slices.Clone(left.Replicas)}
	left.Replicas[0].Node = 4
	found := &survey{view: &meta.View{Nodes: make([]meta.Node, 3)}, copies: []Copy{{Range: &metaRange, Node: 3, Complete: true}, {Range: left, Node: 3, Complete: true}}}
	if err := found.checkLost(makePlan([]topology.NodeID{1, 2}, found)); err == nil {
		t.Error("node 4 is given up unasked, though the range has a majority with it")
	}
	if err := found.checkLost(makePlan([]topology.NodeID{1, 2, 4}, found)); err != nil {
		t.Error(err)
	}
}
