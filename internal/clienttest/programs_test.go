package clienttest

import (
	"flag"
	"net/url"
	"os"
	"testing"
)

var update = flag.Bool("update", false, "rewrite testdata/psql.out")

// These are where Debian's packages put the drivers.
const (
	python     = "/usr/bin/python3"
	jdbcDriver = "/usr/share/java/postgresql.jar"
)

func TestPsql(t *testing.T) {
	need(t, "psql", "--version")
	const expected = "testdata/psql.out"
	got := run(t, "psql", "--no-psqlrc", "--echo-all", "--set=ON_ERROR_STOP=1", "--file=testdata/psql.sql", startCluster(t).SQLURL(0))
	if *update {
		must(t, os.WriteFile(expected, []byte(got), 0o600))
	}
	want, err := os.ReadFile(expected)
	must(t, err)
	if got != string(want) {
		t.Errorf("psql's output is not that in %s:\n%s", expected, got)
	}
}

func TestPsycopg(t *testing.T) {
	need(t, python, "-c", "import psycopg")
	run(t, python, "testdata/with_psycopg.py", startCluster(t).SQLURL(0))
}

func TestPsycopg2(t *testing.T) {
	need(t, python, "-c", "import psycopg2")
	run(t, python, "testdata/with_psycopg2.py", startCluster(t).SQLURL(0))
}

func TestNodePostgres(t *testing.T) {
	need(t, "node", "-e", "require('./testdata/node/node_modules/pg')")
	run(t, "node", "testdata/node/with_pg.js", startCluster(t).SQLURL(0))
}

func TestJDBC(t *testing.T) {
	need(t, "javap", "-cp", jdbcDriver, "org.postgresql.Driver")
	address, err := url.Parse(startCluster(t).SQLURL(0))
	must(t, err)
	password, _ := address.User.Password()
	run(t, "java", "-cp", jdbcDriver, "testdata/WithJDBC.java", "jdbc:postgresql://"+address.Host+address.Path, address.User.Username(), password)
}
