package acceptance

import (
	"fmt"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"
)

func (c *cluster) transfers(t *testing.T) {
	const accounts, clients, each = 4, 8, 10
	s := c.connect(t, 0)
	s.must("INSERT INTO work_orders (plant, line, device, id, priority) SELECT 'bank', 'l', n::text, 1, 0 FROM generate_series(0, $1 - 1) n", accounts)
	s.must("SELECT shoal.split(plant, line, device) FROM work_orders WHERE plant = 'bank'")
	var transfers sync.WaitGroup
	for nth := range clients {
		own := c.connect(t, nth%len(c.Nodes))
		transfers.Go(func() {
			for range each {
				const update = "UPDATE work_orders SET priority = priority + $2 WHERE plant = 'bank' AND line = 'l' AND device = $1 AND id = 1"
				var batch pgx.Batch
				batch.Queue("BEGIN")
				batch.Queue(update, fmt.Sprint(nth%accounts), -nth)
				batch.Queue(update, fmt.Sprint((nth+1)%accounts), nth)
				batch.Queue("COMMIT")
				err := own.SendBatch(t.Context(), &batch).Close()
				total, readErr := own.run("SELECT sum(priority) FROM work_orders WHERE plant = 'bank'")
				if err != nil || readErr != nil || total != "0" {
					t.Errorf("a transfer gave %v, and then the total was %s (%v)", err, total, readErr)
				}
			}
		})
	}
	transfers.Wait()
	s.expect("60 -20 -20 -20", "SELECT priority FROM work_orders WHERE plant = 'bank' ORDER BY device")
}
