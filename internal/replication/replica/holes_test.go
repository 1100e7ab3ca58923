package replica

import (
	"testing"
	"time"

	"shoal/internal/contract/statemachine"
	"shoal/internal/values/topology"
)

// holedRange is data whose history has a hole.
type holedRange struct{ statemachine.Range }

func (holedRange) History() statemachine.History { return holedHistory{} }

type holedHistory struct {
	statemachine.History
	statemachine.Mender
}

func (holedHistory) Holed() bool { return true }

func (holedHistory) Complete() bool { return false }

func TestAHoleIsJudgedOnlyOnceTheLogIsApplied(t *testing.T) {
	c := newCluster(t, 1, 1, 1)
	c.mustWrite(devices, testKey(1))
	c.run(time.Second)
	r := c.replica(1, devices)
	r.data = holedRange{r.data}
	history := &r.host.history
	// The last entry may be the deletion that has freed the missing blocks.
	r.state.index--
	if history.canMend(r) || history.askedAll(r) {
		t.Error("a hole counts before the log is applied")
	}
	r.state.index++
	if !history.canMend(r) || !history.askedAll(r) {
		t.Error("a hole does not count after the log is applied")
	}
}

func (holedHistory) Damaged() bool { return true }

// Node 4 has pulled from damaged voters. Node 3 may have the only copy of what they have lost.
func TestALearnerWithAHoleIsNotCompleteWhileAVoterThatMayFillItIsSilent(t *testing.T) {
	c := newCluster(t, 1, 4, 3)
	c.crash(3)
	c.lose = func(from, _ topology.NodeID, m message) bool { return from == 4 && m.kind == kindRaft }
	c.node(c.awaitLeader(devices)).host.StartChange(devices, AddVoter{4}, func(error) {})
	c.await("the learner", 5*time.Second, func() bool { return c.replica(4, devices) != nil && c.replica(4, devices).usable() })
	r := c.replica(4, devices)
	c.await("node 3 to be suspected", 10*time.Second, func() bool { return !r.host.liveness.live(3) })
	if r.role().Votes() {
		t.Fatalf("node 4 votes already\n%s", c)
	}
	r.data = holedRange{r.data}
	history := &r.host.history
	history.search(r).lacking = []topology.NodeID{1, 2}
	if history.standsDespiteHole(r) {
		t.Error("the learner could replace the silent voter")
	}
	history.search(r).lacking = []topology.NodeID{1, 2, 3}
	if !history.standsDespiteHole(r) {
		t.Error("the learner lacks only what all voters do, and yet cannot join them")
	}
}

// doubtedRange is data that may have a hole, and has lost nothing for certain.
type doubtedRange struct{ statemachine.Range }

func (doubtedRange) History() statemachine.History { return doubtedHistory{} }

type doubtedHistory struct{ holedHistory }

func (doubtedHistory) Damaged() bool { return false }

func TestAMajorityEndsItsDoubtWithoutAVoterThatStaysSilent(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.crash(3)
	r := c.replica(1, devices)
	c.await("node 3 to be suspected", 10*time.Second, func() bool { return !r.host.liveness.live(3) })
	history, whole := &r.host.history, r.data
	r.data = doubtedRange{whole}
	search := history.search(r)
	search.lacking = []topology.NodeID{2}
	if history.canMend(r) {
		t.Error("a voter that is only slow to start is not waited for")
	}
	if search.began -= silenceWait; !history.canMend(r) {
		t.Error("a doubt waits for ever")
	}
	if r.data = (holedRange{whole}); history.canMend(r) {
		t.Error("a known loss is settled while a voter may have the last copy")
	}
}

func TestADamagedVoterCountsWhileItsLogWaitsForItsVote(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.mustWrite(devices, testKey(1))
	c.run(time.Second)
	r := c.replica(1, devices)
	r.data = holedRange{r.data}
	history := &r.host.history
	r.state.index, r.log.commit = r.state.index-1, r.log.commit-1
	if history.standsDespiteHole(r) {
		t.Error("it counts before the others have had time to commit the entry")
	}
	history.search(r).began -= silenceWait
	if !history.standsDespiteHole(r) {
		t.Error("it neither asks nor counts")
	}
	r.state.index, r.log.commit = r.state.index+1, r.log.commit+1
	if history.standsDespiteHole(r) || !history.canMend(r) {
		t.Error("it counts, though it can ask now")
	}
}
