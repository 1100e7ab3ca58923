package exec_test

import (
	"context"
	"errors"
	"math"
	"slices"
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/exec"
	"shoal/internal/sql/sqltest"
	"shoal/internal/values/keys"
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

func nearlyEqual(a, b types.Value) bool {
	if a.Kind() == types.KindFloat && b.Kind() == types.KindFloat {
		return math.Abs(a.Float()-b.Float()) <= 1e-9*math.Abs(a.Float())
	}
	return string(types.AppendValue(nil, a)) == string(types.AppendValue(nil, b))
}
