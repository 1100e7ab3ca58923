package feed

import (
	"testing"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
)

// undecidedView has an undecided change, and counts its scans.
type undecidedView struct {
	scan.View
	scans *int
}

func (v undecidedView) Batches(func(scan.Batch) error) error {
	*v.scans++
	return &command.IntentError{}
}

func TestOneScanMeetsTheUndecidedChangesOfAllItsRanges(t *testing.T) {
	scans := 0
	view := undecidedView{scans: &scans}
	if _, err := Execute(fragment, new(excerpt).appendRequest(nil, 1), []scan.View{view, view, view}, nil); err == nil || scans != 3 {
		t.Errorf("it gave %v after %d ranges", err, scans)
	}
}
