package sql_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/sql"
	"shoal/internal/sql/sqltest"
	"shoal/internal/values/topology"
)

// contesting treats a conflict as the router does: it is a rival, and the rows are kept until the caller gives up.
type contesting struct {
	*sqltest.Cluster
	round       time.Duration
	saves, kept int
}

func (c *contesting) Save(ctx context.Context, mutations []backend.Mutation, by backend.Author) (topology.Stamp, error) {
	time.Sleep(c.round)
	c.saves++
	stamp, err := c.Cluster.Save(ctx, mutations, by)
	if conflict, lost := errors.AsType[*backend.ConflictError](err); lost {
		if err := backend.TimesheetOf(ctx).Contend(); err != nil {
			return 0, err
		}
		c.kept++
		conflict.GiveUp = func() { c.kept-- }
	}
	return stamp, err
}

func TestReadingManySequencesIsNoContest(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := sqltest.New(t)
		s := c.Session(t)
		var columns []string
		for i := range 50 {
			columns = append(columns, fmt.Sprintf("c%d serial", i))
		}
		for i := range 70 {
			s.Must(fmt.Sprintf("CREATE TABLE t%d (%s, PRIMARY KEY (c0))", i, strings.Join(columns, ", ")))
		}
		s.Must("SELECT setval('t0_c1_seq', 5, false), setval('t33_c7_seq', 6, false), setval('t69_c49_seq', 7, false)")
		writer := &contesting{Cluster: c, round: 1500 * time.Millisecond}
		c.Engine = sql.NewEngine(sql.Config{Reader: c, Writer: writer, Schema: c})
		expect(t, c.Session(t), "SELECT count(*), string_agg(name || '=' || last_value, ' ' ORDER BY last_value) FILTER (WHERE last_value > 1) FROM shoal.sequences",
			"3500|t0_c1_seq=5 t33_c7_seq=6 t69_c49_seq=7")
		if writer.saves != 4 || writer.kept != 0 {
			t.Errorf("it took %d rounds, and the rows of %d are still kept from others", writer.saves, writer.kept)
		}
	})
}
