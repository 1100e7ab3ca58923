package faults

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"shoal/internal/system/fault"
	"shoal/internal/tools/torture/runner"
	"shoal/internal/values/topology"
)

// The node ignores a key that it does not know, so a fault with a wrong one would do nothing.
func TestANodeReadsTheSumOfTheEffectsInForce(t *testing.T) {
	m := &Machine{Node: &runner.Node{Dir: filepath.Join(t.TempDir(), "node1")}}
	expect := func(want fault.Plan) error {
		var got fault.Plan
		text, err := os.ReadFile(m.faultsFile())
		if err = errors.Join(err, json.Unmarshal(text, &got)); !reflect.DeepEqual(got, want) {
			t.Errorf("the node reads %+v; want %+v", got, want)
		}
		return err
	}
	err := m.While(Effect{DropTo: []int{2}, NetDelayMillis: 1}, func() error {
		return errors.Join(m.While(Effect{[]int{3}, 2, 4, true, -5, true}, func() error {
			return expect(fault.Plan{DropTo: []topology.NodeID{2, 3}, NetDelayMillis: 3, SyncDelayMillis: 4, DiskFull: true, WallOffsetMillis: -5, OwnReplicas: true})
		}), expect(fault.Plan{DropTo: []topology.NodeID{2}, NetDelayMillis: 1}))
	})
	if err := errors.Join(err, expect(fault.Plan{})); err != nil {
		t.Fatal(err)
	}
}
