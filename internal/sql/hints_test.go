package sql_test

import (
	"strings"
	"testing"

	"shoal/internal/sql/sqltest"
	"shoal/internal/values/sqlstate"
)

func TestHabitsFromOtherStoresAreToldWhatToDo(t *testing.T) {
	s := sqltest.New(t).Session(t)
	for text, want := range map[string]struct{ code, says string }{
		"SELECT round(avg(value), 2) FROM readings":       {"42883", "::numeric"},
		"SELECT median(value) FROM readings":              {"42883", "percentile_cont"},
		"SELECT create_hypertable('readings', 'ts')":      {"0A000", "LIKE readings"},
		"GRANT INSERT ON readings TO grafana":             {"0A000", "GRANT write"},
		"CREATE INDEX ON readings (ts)":                   {"0A000", "without one"},
		"CREATE EXTENSION timescaledb":                    {"0A000", "built in"},
		"CREATE MATERIALIZED VIEW hourly AS SELECT 1":     {"0A000", "MATERIALIZED VIEW"},
		"CREATE TABLE notes (id int REFERENCES readings)": {"0A000", "table of readings"},
	} {
		_, err := s.Run(text)
		if !sqlstate.Is(err, want.code) || !strings.Contains(err.Error()+sqlstate.From(err).Hint, want.says) {
			t.Errorf("%s gave %#v", text, err)
		}
	}
}
