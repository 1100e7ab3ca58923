package sql_test

import (
	"strings"
	"testing"

	"shoal/internal/sql/sqltest"
)

func TestACommitThatReportsAnOrdinaryErrorHasSavedNothing(t *testing.T) {
	const (
		late  = "INSERT INTO readings VALUES ('p', 'l', 'd', 's', now() - interval '1 min', 1)"
		state = "SELECT n, (SELECT count(*) FROM readings), to_regclass('made') FROM stock"
	)
	for work, want := range map[string]string{
		"UPDATE stock SET n = n + 1": "1|1|NULL", aReading: "0|2|NULL", "CREATE TABLE made ()": "0|1|made", "SELECT": "0|1|NULL",
	} {
		for _, form := range []string{"BEGIN; %s; COMMIT", "%s"} {
			s := sqltest.New(t).Session(t)
			s.Must("CREATE TABLE stock (id int PRIMARY KEY, n int); INSERT INTO stock VALUES (1, 0); " + aReading)
			result, err := s.Run(strings.Replace(form, "%s", work+"; "+late, 1))
			expect(t, s, state, want)
			if work == "SELECT" {
				expectCode(t, err, "23000")
			} else if told := strings.Join(result.Notices, ""); err != nil || !strings.HasPrefix(told, "WARNING") || !strings.Contains(told, "1 rejected") {
				t.Errorf("%s gave %v, and the notices %q", work, err, told)
			}
		}
	}
}
