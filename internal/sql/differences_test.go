package sql_test

import (
	"testing"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql/sqltest"
)

func TestTheIntervalOfATimeZoneIsReadByItsFields(t *testing.T) {
	s := sqltest.New(t).Session(t)
	for interval, want := range map[string]string{
		"'2' HOUR": "7200", "'-8' HOUR": "-28800", "'90' MINUTE": "5400", "'2:30' HOUR": "7200", "'-08:30' HOUR TO MINUTE": "-30600", "'2 hours'": "7200", "(0) '2 hours'": "7200",
	} {
		expect(t, s, "SET TIME ZONE INTERVAL "+interval+"; SELECT extract(timezone FROM now())::int", want)
	}
}

func TestForcingBothWaysSwapsNullAndTheEmptyString(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must("CREATE TABLE t (i int, s text)")
	if _, err := s.Copy("COPY t FROM STDIN (FORMAT csv, FORCE_NULL (s), FORCE_NOT_NULL (s))", "1,\n2,\"\"\n"); err != nil {
		t.Fatal(err)
	}
	expect(t, s, "SELECT s IS NULL FROM t ORDER BY i", "f\nt")
}

func TestLogarithmsOfSubnormalNumbers(t *testing.T) {
	expect(t, sqltest.New(t).Session(t), "SELECT round(ln(1e-320::float8)), round(log(1e-320::float8)), round(ln(1e-300::float8))", "-737|-320|-691")
}

func TestAReadOnlyTransactionStaysSoOnceItHasBegunItsWork(t *testing.T) {
	s := sqltest.New(t).Session(t)
	for _, work := range []string{"TABLE equipment", "SAVEPOINT one"} {
		_, err := s.Run("BEGIN READ ONLY; " + work + "; SET TRANSACTION READ WRITE")
		expectCode(t, err, pgerrcode.ActiveSQLTransaction)
		s.Must("ROLLBACK")
	}
	s.Must("BEGIN READ ONLY; SET TRANSACTION READ WRITE; DELETE FROM equipment; SET TRANSACTION READ ONLY; COMMIT")
}

func TestReadOnlyEndsWithTheSavepointUnderWhichItWasSet(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must("BEGIN; SAVEPOINT one; SET TRANSACTION READ ONLY; SAVEPOINT two; SET LOCAL application_name = 'kept'; RELEASE two")
	expect(t, s, "SHOW transaction_read_only", "on")
	s.Must("RELEASE one; DELETE FROM equipment")
	expect(t, s, "SHOW application_name", "kept")
	s.Must("COMMIT")
	_, err := s.Run("BEGIN READ ONLY; SAVEPOINT one; RELEASE one; DELETE FROM equipment")
	expectCode(t, err, pgerrcode.ReadOnlySQLTransaction)
}

func TestAFrameThatEndsBeforeItStartsIsAWindowingError(t *testing.T) {
	s := sqltest.New(t).Session(t)
	for _, frame := range []string{
		"UNBOUNDED FOLLOWING", "1 FOLLOWING", "BETWEEN UNBOUNDED FOLLOWING AND CURRENT ROW", "BETWEEN 1 PRECEDING AND UNBOUNDED PRECEDING",
		"BETWEEN CURRENT ROW AND 1 PRECEDING", "BETWEEN 1 FOLLOWING AND CURRENT ROW",
	} {
		_, err := s.Run("SELECT count(*) OVER (ROWS " + frame + ")")
		expectCode(t, err, pgerrcode.WindowingError)
	}
}

func TestAFrameThatLiesBeyondAllIntegersIsEmpty(t *testing.T) {
	const most = "9223372036854775807"
	s := sqltest.New(t).Session(t)
	for window, want := range map[string]string{
		"v RANGE BETWEEN " + most + " FOLLOWING AND " + most + " FOLLOWING":              "0 0 0 1",
		"v RANGE BETWEEN " + most + " FOLLOWING AND UNBOUNDED FOLLOWING":                 "1 1 1 1",
		"v NULLS FIRST RANGE BETWEEN " + most + " FOLLOWING AND UNBOUNDED FOLLOWING":     "0 0 0 4",
		"v RANGE BETWEEN UNBOUNDED PRECEDING AND " + most + " PRECEDING":                 "0 0 0 4",
		"v DESC RANGE BETWEEN UNBOUNDED PRECEDING AND " + most + " PRECEDING":            "1 1 1 1",
		"v DESC NULLS LAST RANGE BETWEEN " + most + " FOLLOWING AND UNBOUNDED FOLLOWING": "1 1 1 1",
	} {
		expect(t, s, "SELECT string_agg(n::text, ' ' ORDER BY v) FROM (SELECT v, count(*) OVER (ORDER BY "+window+") n FROM (VALUES (-5), (0), (5), (NULL)) t(v)) counted", want)
	}
}
