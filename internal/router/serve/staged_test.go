package serve

import (
	"testing"
	"time"

	"shoal/internal/storage/command"
)

func TestStagedRequestsDoNotCountOnTheSameRoom(t *testing.T) {
	var ledger stagedLedger
	for i, step := range []struct {
		id       byte
		at       time.Duration
		admitted bool
	}{{1, 0, true}, {2, 0, true}, {3, 0, false}, {2, 0, true}, {1, stagedLinger, true}, {3, stagedLinger, false}, {3, stagedLinger + 1, true}, {4, stagedLinger + 1, false}} {
		var admitted bool
		ledger.admit(stagedRequest{command.RequestID{step.id}, 40, step.at}, func(weight int64) bool {
			admitted = weight <= 100
			return admitted
		})
		if admitted != step.admitted {
			t.Errorf("step %d: request %d was admitted: %t", i, step.id, admitted)
		}
	}
}
