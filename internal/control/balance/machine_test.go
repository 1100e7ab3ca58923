package balance

import (
	"math"
	"testing"
	"time"

	"shoal/internal/system/cpu"

	"shoal/internal/contract/backend"
	"shoal/internal/control/balance/policy"
	"shoal/internal/values/topology"
)

// In a rolling restart of saturated machines, the averages of those that are done start again from 0.
func TestARestartedNodeGivesReliefOnlyIfItsMachineIsQuiet(t *testing.T) {
	for name, each := range map[string]struct {
		machine machineMeter
		admits  bool
	}{
		"not measured": {machineMeter{readings: 1}, false},
		"saturated":    {machineMeter{readings: 2, last: 0.99, mean: 0.1}, false},
		"quiet":        {machineMeter{readings: 2, last: 0.1, mean: 0.01}, true},
	} {
		own := backend.NodeLoad{Cores: 1, MachineBusy: each.machine.mean}
		b := Balancer{started: time.Now(), machine: each.machine, own: own, view: policy.NewCluster([]backend.NodeStatus{
			{Node: topology.Node{ID: 1}, State: backend.NodeLive, NodeLoad: own},
			{Node: topology.Node{ID: 2}, State: backend.NodeLive, NodeLoad: backend.NodeLoad{Cores: 1, MachineBusy: 0.99}},
		}, true)}
		reply, err := b.serveClaim(t.Context(), claimCall{Claim: policy.Claim{Range: 5, Purpose: policy.ForRelief}, Side: policy.Target})
		if err != nil || reply.Admitted != each.admits {
			t.Errorf("%s: got %+v, %v", name, reply, err)
		}
	}
}

func TestStolenTimeIsAShareOfWhatTheMachineWanted(t *testing.T) {
	for name, each := range map[string]struct{ idle, stolen, want float64 }{
		"busy":  {0.2, 0.4, 0.5},
		"quiet": {0.8, 0.1, 0.5},
		"idle":  {0.995, 0.0025, 0.05},
	} {
		var m machineMeter
		for second := 2.0; second < 200; second += 2 {
			m.record(time.Duration(second)*time.Second, cpu.MachineTime{Idle: each.idle * second, Stolen: each.stolen * second, Total: second}, 0)
		}
		if math.Abs(m.stolen-each.want) > 0.01 {
			t.Errorf("%s: got %.2f, want %.2f", name, m.stolen, each.want)
		}
	}
}

func TestASpellOfStolenTimeCountsSoonAndFadesSlowly(t *testing.T) {
	var m machineMeter
	for second := 2.0; second <= 600; second += 2 {
		m.record(time.Duration(second)*time.Second, cpu.MachineTime{Stolen: 0.4 * min(second, 30), Total: second}, 0)
		if (second == 20 || second == 90) && m.stolen < 0.15 || second == 600 && m.stolen > 0.01 {
			t.Errorf("after %v s, the share is %.2f", second, m.stolen)
		}
	}
}
