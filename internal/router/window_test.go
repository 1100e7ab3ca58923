package router_test

import (
	"testing"

	"shoal/internal/server/node/nodetest"
)

func TestAShortMessageHasTimeForEachOfItsReorderWindows(t *testing.T) {
	t.Parallel()
	conn := nodetest.Start(t, 1).Connect(0)
	message := ""
	for _, sensor := range []string{"a", "b", "c", "d"} {
		message += "INSERT INTO readings VALUES ('p', 'l', 'd', '" + sensor + "', now(), 1); COMMIT;"
	}
	run(t, conn, "ALTER TABLE readings SET (reorder_window = '550ms')", message)
	expect(t, conn, "SELECT count(*) FROM readings", "[4]")
}
