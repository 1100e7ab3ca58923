package mqtt

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestABacklogIsSavedWholeWhileMessagesKeepComing(t *testing.T) {
	for _, perSecond := range []int{0, 5} {
		synctest.Test(t, func(t *testing.T) {
			const window, backlog = 20, 5000
			q, began, sent := newQueue(new(intake)), time.Now(), 0
			fill := func() {
				count := min(window, backlog+perSecond*int(time.Since(began).Seconds())-sent)
				q.batches, sent = []*batch{{deliveries: make([]delivery, count)}}, sent+count
			}
			fill()
			err := saveBacklog(t.Context(), q, func() (bool, error) {
				time.Sleep(20 * time.Millisecond)
				fill()
				return false, nil
			})
			if took := time.Since(began); err != nil || sent < backlog || took > 20*time.Second {
				t.Errorf("%d messages in %v: %v", sent, took, err)
			}
		})
	}
}
