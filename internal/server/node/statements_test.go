package node_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/jackc/pgerrcode"

	"shoal/internal/system/fault"
)

func TestSlowStatementsOfEveryNodeSayWhereTheyWaited(t *testing.T) {
	s := startSessions(t, 3)
	ann, bob := s.login("ann", 1), s.login("bob", 2)
	s.must(s.admin, "INSERT INTO readings VALUES ('north', 'l1', 'd', 's', now(), 1)")
	s.must(ann, "SELECT pg_sleep(0.3), count(*) FROM readings WHERE plant = 'north' AND line = 'l1' AND ts > now() - interval '5 min'")
	const slept = " FROM shoal.slow_statements WHERE query LIKE '%pg_sleep%'"
	s.await(s.admin, "2 ann north l1 00:05:00 true", "SELECT concat_ws(' ', node_id, usename, plant, line, device, time_window, (execution_ms >= 290)::text)"+slept)
	s.await(ann, "1", "SELECT count(*)"+slept)
	s.await(bob, "0", "SELECT count(*)"+slept)
	s.await(s.admin, "0", `SELECT count(*) FROM shoal.slow_statements WHERE query LIKE '%north%'
		OR abs(duration_ms - socket_ms - clock_ms - closing_ms - queue_ms - network_ms - commit_ms - execution_ms) > 0.01`)

	for _, step := range []struct {
		fault             fault.Plan
		statement, waited string
	}{
		{fault.Plan{SyncDelayMillis: 150}, "INSERT INTO equipment (plant, line, device) VALUES ('south', 'l', random()::text)", "plant = 'south' AND commit_ms >= 100"},
		{fault.Plan{NetDelayMillis: 40}, "SELECT count(*) FROM work_orders", "query LIKE '%work_orders' AND plant IS NULL AND clock_ms >= 40"},
	} {
		for slot := range 3 {
			s.SetFaults(slot, step.fault)
		}
		s.Eventually(func(ctx context.Context) error {
			found := false
			_, _ = s.admin.Exec(ctx, step.statement) // One that fails has waited too.
			if err := s.admin.QueryRow(ctx, "SELECT count(*) > 0 FROM shoal.slow_statements WHERE "+step.waited).Scan(&found); !found {
				return fmt.Errorf("no slow statement has %s: %w", step.waited, err)
			}
			return nil
		})
	}
}

func TestStatementsAreSummedByShapeOverAllNodes(t *testing.T) {
	s := startSessions(t, 3)
	for slot := range 3 {
		s.must(s.login("ann", slot), fmt.Sprintf("SELECT n FROM generate_series(1, %d) n", slot+2))
	}
	const summed = `SELECT string_agg(concat_ws(' ', rolname, calls, rows, min_exec_time <= mean_exec_time AND mean_exec_time <= max_exec_time), ',')
		FROM pg_stat_statements JOIN pg_roles ON oid = userid WHERE query LIKE 'SELECT n FROM%'`
	bob := s.login("bob", 0)
	s.await(s.admin, "ann 3 9 t", summed)
	s.await(bob, "", summed)
	s.expect(bob, "SELECT pg_stat_statements_reset()", pgerrcode.InsufficientPrivilege)
	s.must(s.admin, "SELECT pg_stat_statements_reset()")
	s.await(s.admin, "", summed)
}
