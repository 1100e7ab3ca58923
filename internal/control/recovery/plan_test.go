package recovery

import (
	"testing"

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
		if plan := makePlan(nil, &survey{copies: copies}); len(plan.Revive) != 1 || plan.Revive[0] != newest || len(donors(newest, copies)) != 1 {
			t.Errorf("beside %s, the plan revives %+v", name, plan.Revive)
		}
	}
}
