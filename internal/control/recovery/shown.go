package recovery

import (
	"fmt"
	"slices"
	"sync/atomic"
)

// shownLosses has the segments that the last plan shown through this node gives up, until an order has been carried out whole.
// An operator who has read a plan has agreed to no others.
type shownLosses struct {
	ids atomic.Pointer[map[string]bool]
}

func (l *shownLosses) note(shown []LostHistory) {
	ids := map[string]bool{}
	for _, history := range shown {
		ids[history.ID] = true
	}
	l.ids.Store(&ids)
}

func (l *shownLosses) forget() { l.ids.Store(nil) }

func (l *shownLosses) check(lost []LostHistory) error {
	ids := l.ids.Load()
	if ids == nil {
		return nil
	}
	if i := slices.IndexFunc(lost, func(history LostHistory) bool { return !(*ids)[history.ID] }); i >= 0 {
		return fmt.Errorf("segment %s has no whole copy, and the last plan did not list it (%s); first put it back, or read a new plan without --apply", lost[i].ID, lost[i])
	}
	return nil
}
