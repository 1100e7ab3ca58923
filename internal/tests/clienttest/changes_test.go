package clienttest

import (
	"bufio"
	"net/url"
	"os/exec"
	"testing"

	"shoal/internal/server/node/nodetest"
)

// startFeed returns one node whose table followed has a feed, and the row 1.
func startFeed(t *testing.T) *nodetest.Cluster {
	cluster := startCluster(t)
	cluster.Await(0, "", "CREATE TABLE followed (id int PRIMARY KEY) WITH (changes = '1 day'); INSERT INTO followed VALUES (1)")
	return cluster
}

func TestDriversFollowAFeedWithTheirDefaults(t *testing.T) {
	for _, module := range []string{"psycopg", "psycopg2"} {
		t.Run(module, func(t *testing.T) {
			need(t, *python, "-c", "import "+module)
			run(t, *python, "testdata/changes.py", module, startFeed(t).SQLURL(0))
		})
	}
	t.Run("node-postgres", func(t *testing.T) {
		need(t, "node", "-e", "require('./testdata/node/node_modules/pg')")
		run(t, "node", "testdata/node/changes.js", startFeed(t).SQLURL(0))
	})
	t.Run("pgJDBC", func(t *testing.T) {
		need(t, "javap", "-cp", jdbcDriver, "org.postgresql.Driver")
		address, err := url.Parse(startFeed(t).SQLURL(0))
		must(t, err)
		password, _ := address.User.Password()
		run(t, "java", "-cp", jdbcDriver, "testdata/Changes.java", "jdbc:postgresql://"+address.Host+address.Path, address.User.Username(), password)
	})
}

func TestPsqlFollowsAFeedIntoAPipe(t *testing.T) {
	need(t, "stdbuf", "-oL", "psql", "--version")
	cluster := startFeed(t)
	psql := exec.CommandContext(t.Context(), "stdbuf", "-oL", "psql", "--no-psqlrc", cluster.SQLURL(0),
		"-c", "COPY (SELECT diff, id FROM shoal.changes('followed', follow => true) WHERE diff <> 0) TO STDOUT (FORMAT csv)")
	output, err := psql.StdoutPipe()
	must(t, err)
	must(t, psql.Start())
	t.Cleanup(func() { _ = psql.Wait() }) // The test's end kills it.
	lines := bufio.NewScanner(output)
	for _, step := range [][2]string{{"SELECT 1", "1,1"}, {"INSERT INTO followed VALUES (2)", "1,2"}, {"DELETE FROM followed WHERE id = 1", "-1,1"}} {
		if cluster.Await(0, "", step[0]); !lines.Scan() || lines.Text() != step[1] {
			t.Fatalf("after %s psql wrote %q, and not %q", step[0], lines.Text(), step[1])
		}
	}
}
