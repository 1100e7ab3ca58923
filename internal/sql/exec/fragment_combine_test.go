package exec_test

import (
	"context"
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/exec"
	"shoal/internal/sql/sqltest"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// combiner answers a read as a relay does whose own sources are relays.
type combiner struct {
	backend.Reader
	// taken and given count bytes.
	taken, given int
}

func (c *combiner) Read(ctx context.Context, read *backend.Read, consume func([]byte) error) (backend.ReadStats, error) {
	var combined []byte
	stats, err := c.Reader.Read(ctx, read, func(result []byte) (err error) {
		c.taken += len(result)
		combined, err = exec.NewExecutor().Combine(ctx, read.Fragment, read.Args, [][]byte{combined, result}, nil)
		return err
	})
	c.given += len(combined)
	return stats, errors.Join(err, consume(combined))
}

func TestCombinedResultsGiveTheSameAnswer(t *testing.T) {
	c := sqltest.New(t)
	loadPlant(t, c, c, 4, 2, 2, 2)
	c.Cut(keys.Prefix("p01", "l1").Start, keys.Prefix("p01", "l2").Start)
	for text, merges := range map[string]bool{
		"SELECT count(*) FROM readings":                                            true,
		"SELECT count(*), sum(value), max(value) FROM readings WHERE value > 1e30": true,
		"SELECT sensor, avg(value), stddev(value), min(value), count(*) FILTER (WHERE value > 1) FROM readings GROUP BY 1 ORDER BY 1": true,
		"SELECT sensor, first(value, line || device || ts), last(line, line) FROM readings GROUP BY 1 ORDER BY 1":                     true,
		"SELECT sensor, variance(value * 2) FROM readings GROUP BY 1 ORDER BY 1":                                                      true,
		"SELECT model, count(*), stddev(value) FROM readings JOIN equipment USING (plant, line, device) GROUP BY 1 ORDER BY 1":        true,
		"SELECT count(DISTINCT sensor) FROM readings":                                                                                 true,
		"SELECT line, device, sensor, value FROM readings ORDER BY 1, 2, 3, 4":                                                        false,
	} {
		relay := &combiner{Reader: c}
		var answers [2][]types.Value
		for i, reader := range []backend.Reader{c, relay} {
			query, env := prepare(t, c, text)
			env.Reader = reader
			if err := query.Run(t.Context(), env, func(rows [][]types.Value) error {
				answers[i] = append(answers[i], slices.Concat(rows...)...)
				return nil
			}); err != nil {
				t.Fatalf("%s: %v", text, err)
			}
		}
		if len(answers[0]) == 0 || !slices.EqualFunc(answers[0], answers[1], nearlyEqual) {
			t.Errorf("%s\ngave %v, and through relays %v", text, answers[0], answers[1])
		}
		if merges != (relay.given < relay.taken) {
			t.Errorf("%s\nrelays made %d bytes of %d", text, relay.given, relay.taken)
		}
	}
}

func TestCombinedResultsKeepARowsErrorInItsPlace(t *testing.T) {
	c := sqltest.New(t)
	c.Cut(keys.Device("p", "l", "d3"), keys.Device("p", "l", "d6"))
	c.Session(t).Must("INSERT INTO readings SELECT 'p', 'l', 'd' || g, 's', to_timestamp(g), g FROM generate_series(1, 9) g")
	query, env := prepare(t, c, "SELECT value FROM readings WHERE 6 / (5 - value) <> 0 ORDER BY plant, line, device, sensor, ts")
	env.Reader, env.InParts = &combiner{Reader: c}, true
	count := 0
	err := query.Run(t.Context(), env, func(rows [][]types.Value) error {
		count += len(rows)
		return nil
	})
	if count != 4 || !sqlstate.Is(err, pgerrcode.DivisionByZero) {
		t.Errorf("%d rows, then %v", count, err)
	}
}

func nearlyEqual(a, b types.Value) bool {
	if a.Kind() == types.KindFloat && b.Kind() == types.KindFloat {
		return math.Abs(a.Float()-b.Float()) <= 1e-9*math.Abs(a.Float())
	}
	return string(types.AppendValue(nil, a)) == string(types.AppendValue(nil, b))
}
