package router_test

import (
	"fmt"
	"strings"
	"testing"

	"shoal/internal/server/node/nodetest"
)

// The transaction's snapshot stands for a call that takes long to read its rows, or to save their first batches.
func TestASlowMoveOfRejectedReadingsBringsNoDeletedOneBack(t *testing.T) {
	const move = "SELECT shoal.backfill('rejected_readings', 'true')"
	c := nodetest.Start(t, 1)
	slow, admin := c.Connect(0), c.Connect(0)
	run(t, admin, "ALTER TABLE readings SET (backfill = on)", "INSERT INTO readings SELECT 'p', 'l', 'd', 's', to_timestamp(n), n FROM unnest(ARRAY[1, 2, 100]) n")
	overtake := func(reading string, meanwhile ...string) error {
		run(t, admin, "INSERT INTO rejected_readings VALUES ('p', 'l', 'd', 's', "+reading+", 'late', now())")
		run(t, slow, "BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT count(*) FROM rejected_readings")
		run(t, admin, meanwhile...)
		_, err := slow.Exec(t.Context(), move)
		run(t, slow, "COMMIT")
		return err
	}
	if err := overtake("to_timestamp(50), 50", "DELETE FROM readings WHERE value = 1"); err != nil {
		t.Errorf("beside a deletion of another time: %v", err)
	}
	for _, reading := range []string{"to_timestamp(5), -1", "to_timestamp(200), -1"} {
		if err := overtake(reading, move, "DELETE FROM readings WHERE value = -1"); !strings.Contains(fmt.Sprint(err), "corrected meanwhile") {
			t.Errorf("the overtaken move of %s got %v", reading, err)
		}
		expect(t, admin, "SELECT sum(value)::int FROM readings", "[152]")
	}
}
