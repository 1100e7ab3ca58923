package sql_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/sql"
	"shoal/internal/sql/sqltest"
	"shoal/internal/values/topology"
)

// timed counts the steps that were taken under each request's deadline.
type timed struct {
	*sqltest.Cluster
	steps map[*backend.Timesheet]int
}

func (c timed) Snapshot(ctx context.Context) (backend.Snapshot, error) {
	c.steps[backend.TimesheetOf(ctx)]++
	return c.Cluster.Snapshot(ctx)
}

func (c timed) Read(ctx context.Context, read *backend.Read, consume func([]byte) error) (backend.ReadStats, error) {
	c.steps[backend.TimesheetOf(ctx)]++
	return c.Cluster.Read(ctx, read, consume)
}

func (c timed) Save(ctx context.Context, mutations []backend.Mutation) (topology.Stamp, error) {
	c.steps[backend.TimesheetOf(ctx)]++
	return c.Cluster.Save(ctx, mutations)
}

func TestAStatementsStepsShareOneDeadline(t *testing.T) {
	c := sqltest.New(t)
	node := timed{c, map[*backend.Timesheet]int{}}
	c.Engine = sql.NewEngine(sql.Config{Reader: node, Writer: node, Schema: node, Admin: node})
	s := c.Session(t)
	s.Must("INSERT INTO equipment (plant, line, device) VALUES ('p', 'l', 'd')")
	clear(node.steps)
	s.Must("UPDATE equipment SET model = 'm'")
	for request, steps := range node.steps {
		if request == nil || steps < 3 {
			t.Errorf("the snapshot, the read and the commit had these deadlines: %v", node.steps)
		}
	}
	if len(node.steps) != 1 {
		t.Errorf("there were %d deadlines", len(node.steps))
	}
}

// heldUp is a node whose clock keeps each request waiting for a minute. It notes their ages.
type heldUp struct {
	*sqltest.Cluster
	ages *[]time.Duration
}

func (c heldUp) Snapshot(ctx context.Context) (backend.Snapshot, error) {
	request := backend.TimesheetOf(ctx)
	*c.ages = append(*c.ages, request.Age().Truncate(time.Minute))
	request.Waited.Add(int64(time.Minute))
	return c.Cluster.Snapshot(ctx)
}

func TestPreparingAndTheFirstRunShareOneDeadline(t *testing.T) {
	c := sqltest.New(t)
	node := heldUp{c, new([]time.Duration)}
	c.Engine = sql.NewEngine(sql.Config{Reader: node, Writer: node, Schema: node, Admin: node})
	s := c.Session(t)
	p := prepare(t, s, "TABLE equipment")
	for range 2 {
		if err := s.ExecuteAndSync(t.Context(), p, nil, &sqltest.Sink{}); err != nil {
			t.Fatal(err)
		}
	}
	if !slices.Equal(*node.ages, []time.Duration{0, time.Minute, 0}) {
		t.Errorf("the requests had the ages %v", *node.ages)
	}
}
