package sim

import (
	"slices"
	"testing"
	"time"

	"shoal/internal/storage/command"
	"shoal/internal/values/sqlstate"
)

// This is a known issue, so the test is expected to fail.
func TestRowsOfAPendingCommitCanBeReadWhileDisksStall(t *testing.T) {
	t.Parallel()
	var refusal error
	stageDoubt(t, func(d doubt) {
		d.coordinator.networkDelay = 5 * time.Millisecond
		d.clients.Go(func() { _ = d.commit() })
		d.awaitRecord(5, command.Ready)
		// The clock goes on, and its keeper has a voter of neither range.
		for _, id := range slices.Concat(d.voters[1], d.voters[5]) {
			d.node(id).diskDelay = 3 * time.Second
		}
		d.clients.sleep(200 * time.Millisecond)
		d.expect("a read of the next device", d.querying(d.bystander.id, 6, 6))
		refusal = d.querying(d.bystander.id, 5, 5)()
	})
	if sqlstate.Is(refusal, sqlstate.Overloaded) {
		t.Skipf("expected to fail: %v", refusal)
	}
	t.Errorf("the read gave %v; if this now passes, make it a plain test, and remove the known issue", refusal)
}
