package clienttest

import (
	"flag"
	"net/url"
	"os"
	"strings"
	"testing"
)

var (
	update = flag.Bool("update", false, "rewrite testdata/psql.out")
	python = flag.String("python", "/usr/bin/python3", "the interpreter that has the Python clients")
)

// migrationsPython has newer releases than Debian's.
const migrationsPython = "testdata/python/bin/python"

// jdbcDriver is where Debian's package puts it.
const jdbcDriver = "/usr/share/java/postgresql.jar"

func TestPsql(t *testing.T) {
	need(t, "psql", "--version")
	const expected = "testdata/psql.out"
	got := run(t, "psql", "--no-psqlrc", "--echo-all", "--set=ON_ERROR_STOP=1", "--file=testdata/psql.sql", startCluster(t).SQLURL(0))
	if *update {
		must(t, os.WriteFile(expected, []byte(got), 0o600))
	}
	want, err := os.ReadFile(expected)
	must(t, err)
	if !strings.Contains(run(t, "psql", "--version"), ") 15.") {
		// Other versions give their lists other titles and columns.
		_, rest, _ := strings.Cut(string(want), `\d readings`)
		description, _, _ := strings.Cut(rest, `\d+`)
		if !strings.Contains(got, description) {
			t.Errorf("psql does not describe readings as in %s:\n%s", expected, got)
		}
	} else if got != string(want) {
		t.Errorf("psql's output is not that in %s:\n%s", expected, got)
	}
}

func TestPsycopg(t *testing.T) {
	need(t, *python, "-c", "import psycopg")
	run(t, *python, "testdata/with_psycopg.py", startCluster(t).SQLURL(0))
}

func TestPsycopg2(t *testing.T) {
	need(t, *python, "-c", "import psycopg2")
	run(t, *python, "testdata/with_psycopg2.py", startCluster(t).SQLURL(0))
}

func TestPythonPrograms(t *testing.T) {
	for name, modules := range map[string]string{
		"sqlalchemy": "sqlalchemy, pandas", "sqlalchemy_ids": "sqlalchemy", "django": "django", "asyncpg": "asyncpg", "pgcli": "pgcli", "odbc": "pyodbc",
	} {
		t.Run(name, func(t *testing.T) {
			need(t, *python, "-c", "import "+modules)
			run(t, *python, "testdata/with_"+name+".py", startCluster(t).SQLURL(0))
		})
	}
}

func TestNodePrograms(t *testing.T) {
	for _, name := range []string{"pg", "typeorm", "knex", "sequelize"} {
		t.Run(name, func(t *testing.T) {
			need(t, "node", "-e", "require('./testdata/node/node_modules/"+name+"')")
			run(t, "node", "testdata/node/with_"+name+".js", startCluster(t).SQLURL(0))
		})
	}
}

// Each tool runs its own migrations forward and back, and finds nothing left to change in between.
func TestMigrations(t *testing.T) {
	for _, name := range []string{"django", "alembic", "pandas"} {
		t.Run(name, func(t *testing.T) {
			need(t, migrationsPython, "-c", "import "+name)
			run(t, migrationsPython, "testdata/migrate_"+name+".py", startEmpty(t).SQLURL(0), t.TempDir())
		})
	}
	for _, name := range []string{"typeorm", "prisma"} {
		t.Run(name, func(t *testing.T) {
			need(t, "ls", "testdata/node/node_modules/"+name)
			run(t, "node", "testdata/node/migrate_"+name+".js", startEmpty(t).SQLURL(0), t.TempDir())
		})
	}
}

func TestJDBC(t *testing.T) {
	need(t, "javap", "-cp", jdbcDriver, "org.postgresql.Driver")
	address, err := url.Parse(startCluster(t).SQLURL(0))
	must(t, err)
	password, _ := address.User.Password()
	run(t, "java", "-cp", jdbcDriver, "testdata/WithJDBC.java", "jdbc:postgresql://"+address.Host+address.Path, address.User.Username(), password)
}
