package node_test

import (
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/values/sqlstate"
)

// A wait of its own would be long enough to show the missing majority.
func TestReadingALogSharesItsStatementsDeadline(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 3)
	c.Crash(0)
	c.Crash(1)
	spent := backend.WithArrival(t.Context(), backend.ArrivedAt(time.Now().Add(-backend.EndAfter)))
	if _, err := c.Node(2).Meta().Events(spent, backend.AuditedChanges); !sqlstate.Is(err, sqlstate.Overloaded) {
		t.Errorf("a request with no time left got %v", err)
	}
}
