package sql_test

import (
	"slices"
	"strings"
	"testing"

	"shoal/internal/sql/sqltest"
)

func TestATimeSeriesThatBecomesASmallTableGetsANotice(t *testing.T) {
	s := sqltest.New(t).Session(t)
	for columns, want := range map[string]bool{
		"time timestamptz NOT NULL, device text, temperature float8":                                         true,
		"site text, asset text, sensor text, time timestamp, n int, PRIMARY KEY (site, asset, sensor, time)": true,
		"id bigserial PRIMARY KEY, at timestamptz, flow numeric":                                             true,
		"LIKE readings":               true,
		"LIKE readings INCLUDING ALL": false,
		"plant text, line text, device text, at timestamptz, gain float8, PRIMARY KEY (plant, line, device, at)": false,
		"id serial PRIMARY KEY, name text, applied timestamptz":                                                  false,
		"model text PRIMARY KEY, most float8":                                                                    false,
	} {
		notices := s.Must("CREATE TABLE t (" + columns + ")").Notices
		if got := slices.ContainsFunc(notices, func(n string) bool { return strings.Contains(n, "looks like a time series") }); got != want {
			t.Errorf("%s gave %q", columns, notices)
		}
		s.Must("DROP TABLE t")
	}
}
