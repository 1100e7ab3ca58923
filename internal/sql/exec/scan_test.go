package exec_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql/sqltest"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

func TestNewestTextsKeepTheirTimes(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must(`INSERT INTO text_readings SELECT 'p', 'l', 'd' || d, 's' || s, to_timestamp(n), concat_ws(' ', 'd' || d, 's' || s, n)
		FROM generate_series(1, 5) d, generate_series(1, 3) s, generate_series(1, 9) n`)
	for query, want := range map[string]string{
		"SELECT * FROM text_readings WHERE device < 'd3' AND sensor = 's1' ORDER BY ts DESC LIMIT 4":                               "4|4",
		"SELECT * FROM text_readings ORDER BY ts DESC LIMIT 40":                                                                    "40|40",
		"SELECT * FROM text_readings WHERE value NOT LIKE '%8' ORDER BY ts DESC LIMIT 40":                                          "40|40",
		"SELECT * FROM (SELECT *, rank() OVER (PARTITION BY device, sensor ORDER BY ts DESC) n FROM text_readings) r WHERE n <= 3": "45|45",
	} {
		const check = "SELECT count(*), count(*) FILTER (WHERE value = concat_ws(' ', device, sensor, extract(epoch FROM ts)::int)) FROM (%s) q"
		if result, err := s.Run(fmt.Sprintf(check, query)); err != nil || result.String() != want {
			t.Errorf("%s: rows and right texts are %s (%v), want %s", query, result, err, want)
		}
	}
}

func TestSensorWithNoNameFillsManyPages(t *testing.T) {
	const count = 600_000
	c := sqltest.New(t)
	// The times lie on both sides of 0.
	c.Session(t).Must(fmt.Sprintf("INSERT INTO readings SELECT 'p', 'l', 'd', '', to_timestamp(n - 400000), n FROM generate_series(1, %d) n", count))
	query, env := prepare(t, c, "SELECT * FROM readings")
	seen := 0
	err := query.Run(t.Context(), env, func(rows [][]types.Value) error {
		for _, row := range rows {
			if seen++; row[5].Float() != float64(seen) {
				return errors.New("out of sequence")
			}
		}
		return nil
	})
	if err != nil || seen != count {
		t.Errorf("row %d of %d: %v", seen, count, err)
	}
}

func TestConditionsFailOnlyOnNamesThatHaveRows(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must(`INSERT INTO equipment VALUES ('p1', 'l1', 'd3'), ('p1', 'l1', 'd7'), ('p1', 'l1', 'gone');
		DELETE FROM equipment WHERE device = 'gone';
		INSERT INTO text_readings VALUES ('p1', 'l1', 'd7', '12', '2020-01-01Z', 'on'), ('p1', 'l1', 'd3', 'mode', '2020-01-01Z', 'on');
		INSERT INTO readings VALUES ('p1', 'l1', 'gateway', 'load', '2020-01-01Z', 1), ('p1', 'yard', 'd9', 'load', '2020-01-01Z', 1),
			('lab', 'l1', 'd9', 'load', '2020-01-01Z', 1)`)
	for query, want := range map[string]string{
		"SELECT device FROM equipment WHERE substr(device, 2)::int > 5":                                  "d7",
		"SELECT count(*) FROM equipment WHERE substr(line, 2)::int = 1 AND substr(plant, 2)::int = 1":    "2",
		"SELECT device FROM text_readings WHERE substr(device, 2)::int > 5":                              "d7",
		"SELECT last(value, ts) FROM text_readings WHERE substr(device, 2)::int > 5 AND sensor::int > 5": "on",
		"SELECT count(*) FROM work_orders WHERE device::int > 5":                                         "0",
	} {
		if result, err := s.Run(query); err != nil || result.String() != want {
			t.Errorf("%s: got %q (%v), want %q", query, result, err, want)
		}
	}
	for _, query := range []string{
		"SELECT 1 FROM equipment WHERE device::int > 5",
		"SELECT count(*) FROM readings WHERE substr(device, 2)::int > 5",
		"SELECT 1 FROM text_readings WHERE sensor::int > 5",
	} {
		if _, err := s.Run(query); !sqlstate.Is(err, pgerrcode.InvalidTextRepresentation) {
			t.Errorf("%s: got %v, want the error of a row", query, err)
		}
	}
}
