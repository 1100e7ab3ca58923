package exec_test

import (
	"context"
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/sqltest"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// watchedReader counts the reads that are under way.
type watchedReader struct {
	backend.Reader
	open int
}

func (r *watchedReader) Read(ctx context.Context, read *backend.Read, consume func([]byte) error) (backend.ReadStats, error) {
	r.open++
	defer func() { r.open-- }()
	return r.Reader.Read(ctx, read, consume)
}

func TestTheReadOfAHeldQueryDoesNotWaitForItsScans(t *testing.T) {
	c := sqltest.New(t)
	s := c.Session(t)
	s.Must("INSERT INTO readings SELECT 'p', 'l', 'd' || d, 's', to_timestamp(i), i FROM generate_series(1, 20) d, generate_series(1, 500) i")
	query, env := prepare(t, c, "WITH w AS MATERIALIZED (SELECT * FROM readings) SELECT value FROM w UNION ALL SELECT -value FROM w LIMIT 15000")
	reader, count, waiting := &watchedReader{Reader: c}, 0, 0
	env.Reader = reader
	err := query.Run(t.Context(), env, func(rows [][]types.Value) error {
		count, waiting = count+len(rows), waiting+reader.open*len(rows)
		return nil
	})
	if err != nil || count != 15000 || waiting != 0 {
		t.Errorf("%d rows, of which a read waited for %d: %v", count, waiting, err)
	}
	const failing = "WITH w AS MATERIALIZED (SELECT 6 / (3 - row_number() OVER ()) FROM readings) TABLE w LIMIT "
	if got := s.Must(failing + "2").String(); got != "3\n6" {
		t.Errorf("the rows before an error are %q", got)
	}
	if _, err := s.Run(failing + "3"); !sqlstate.Is(err, "22012") {
		t.Errorf("the row with an error gave %v", err)
	}
}
