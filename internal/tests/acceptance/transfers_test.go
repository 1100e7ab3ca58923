package acceptance

import (
	"fmt"
	"maps"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"shoal/internal/router/deadline"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/tools/client"
	"shoal/internal/values/sqlstate"
)

const accounts = 4

// ledger holds every set of balances that the replies so far allow.
type ledger struct {
	mu       sync.Mutex
	possible map[[accounts]int]bool
}

func (l *ledger) record(nth int, inDoubt bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	next := map[[accounts]int]bool{}
	for balances := range l.possible {
		balances[nth%accounts] -= nth
		balances[(nth+1)%accounts] += nth
		next[balances] = true
	}
	if inDoubt {
		maps.Copy(next, l.possible)
	}
	l.possible = next
}

func (l *ledger) allows(listed string) bool {
	for balances := range l.possible {
		if strings.Trim(fmt.Sprint(balances), "[]") == listed {
			return true
		}
	}
	return false
}

// transfer may fail only by its deadline, and only while the machine is seen to lack CPU.
func (s session) transfer(nth int, l *ledger) (saved bool) {
	const update = "UPDATE work_orders SET priority = priority + $2 WHERE plant = 'bank' AND line = 'l' AND device = $1 AND id = 1"
	var batch pgx.Batch
	batch.Queue("BEGIN")
	batch.Queue(update, fmt.Sprint(nth%accounts), -nth)
	batch.Queue(update, fmt.Sprint((nth+1)%accounts), nth)
	batch.Queue("COMMIT")
	began := time.Now()
	var err error
	stalled := nodetest.Stalled(func() { err = s.SendBatch(s.t.Context(), &batch).Close() })
	if err == nil {
		l.record(nth, false)
		return true
	}
	switch code, excused := client.Code(err), stalled && time.Since(began) >= deadline.GiveUpAfter; {
	case excused && code == sqlstate.OutcomeUnknown:
		l.record(nth, true)
	case !excused || code != sqlstate.Conflict && code != sqlstate.Overloaded:
		s.t.Errorf("after %v, a transfer gave %v", time.Since(began), err)
	}
	if _, err := s.run("ROLLBACK"); err != nil {
		s.t.Error(err)
	}
	return false
}

func (c *cluster) transfers(t *testing.T) {
	const clients, each = 8, 10
	s := c.connect(t, 0)
	s.must("INSERT INTO work_orders (plant, line, device, id, priority) SELECT 'bank', 'l', n::text, 1, 0 FROM generate_series(0, $1 - 1) n", accounts)
	s.must("SELECT shoal.split(plant, line, device) FROM work_orders WHERE plant = 'bank'")
	l := &ledger{possible: map[[accounts]int]bool{{}: true}}
	var transfers sync.WaitGroup
	for nth := range clients {
		own := c.connect(t, nth%len(c.Nodes))
		transfers.Go(func() {
			for saved, missed := 0, 0; saved < each && !t.Failed(); {
				if own.transfer(nth, l) {
					saved++
				} else if missed++; missed > each {
					t.Errorf("client %d has missed %d deadlines", nth, missed)
				}
				if total, err := own.run("SELECT sum(priority) FROM work_orders WHERE plant = 'bank'"); err != nil || total != "0" {
					t.Errorf("the total is %s (%v)", total, err)
				}
			}
		})
	}
	transfers.Wait()
	if got := s.must("SELECT priority FROM work_orders WHERE plant = 'bank' ORDER BY device"); !l.allows(got) {
		t.Errorf("the balances are %s, and not one of %v", got, l.possible)
	}
}
