package acceptance

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"shoal/internal/system/objects/s3test"
	"shoal/internal/tests/tier"
	"shoal/internal/tools/cli/clitest"
)

const repository = "../../.."

// examples returns the blocks of one language on a page of the manual.
func examples(t *testing.T, page, language string) (blocks []string) {
	for _, block := range regexp.MustCompile("(?ms)^ *```(\\w*)\n(.*?)^ *```$").FindAllStringSubmatch(readText(t, repository, page)+"\n", -1) {
		if block[1] == language {
			blocks = append(blocks, block[2])
		}
	}
	return blocks
}

func needPrograms(t *testing.T, names ...string) {
	for _, name := range names {
		if _, err := exec.LookPath(name); err != nil && os.Getenv("CI") == "" {
			t.Skipf("%s is missing; .ci/install-clients installs it", name)
		}
	}
}

// bash runs a script in dir with shoal on its path, and returns its output.
func bash(t *testing.T, dir, script string, variables ...string) string {
	t.Helper()
	programs := t.TempDir()
	check(t, os.Symlink(clitest.Program(t), filepath.Join(programs, "shoal")))
	shell := exec.CommandContext(t.Context(), "bash", "-eo", "pipefail", "-c", script)
	shell.Dir, shell.Stderr = dir, t.Output()
	shell.Env = append(append(os.Environ(), "PATH="+programs+":"+os.Getenv("PATH")), variables...)
	output, err := shell.Output()
	if err != nil {
		t.Fatalf("%v from\n%s\nwhich printed\n%s", err, script, output)
	}
	return string(output)
}

// setting is what a page takes for granted: statements that have run, and what a reader puts for its placeholders.
type setting struct {
	given  string
	filled []string
}

const (
	givenPower   = "CREATE TABLE power (LIKE readings INCLUDING ALL);"
	givenGrafana = "CREATE USER grafana PASSWORD 'secret';"
)

var settings = map[string]setting{
	"operate/access.md":     {given: "CREATE TABLE shifts (plant text, name text, PRIMARY KEY (plant, name)); CREATE TABLE recipes (name text PRIMARY KEY);"},
	"operate/operations.md": {given: givenGrafana},
	"operate/undo.md":       {given: "CREATE TABLE lost_orders (LIKE work_orders); CREATE TABLE lost_readings (LIKE readings INCLUDING ALL);"},
	"use/changes.md":        {filled: []string{"$1", "NULL"}},
	"use/clients.md": {filled: []string{
		"$__timeGroupAlias(ts, $__interval)", `floor(extract(epoch from ts)/60)*60 AS "time"`,
		"$__timeFilter(ts)", "ts BETWEEN '2026-03-01T00:00:00Z' AND '2026-03-02T00:00:00Z'",
	}},
	"use/cookbook.md": {given: `
		CREATE TABLE calibrations (plant text, line text, device text, sensor text, valid_from timestamptz, correction float8, PRIMARY KEY (plant, line, device, sensor, valid_from));
		CREATE TABLE batches (plant text, line text, device text, batch text, started_at timestamptz, ended_at timestamptz, PRIMARY KEY (plant, line, device, batch));`},
	"use/retention.md": {given: givenPower, filled: []string{"s3://plant-history", s3test.Address}},
	"use/sql.md":       {given: "CREATE TABLE report (id int PRIMARY KEY);", filled: []string{"SELECT ...", "SELECT 1"}},
	"use/writing.md":   {given: givenPower + "SELECT shoal.create_token('gateway-7', 'ingest');"},
}

// Each page has a new cluster, and its examples go through psql in their order.
func TestTheManualsSQLRuns(t *testing.T) {
	tier.Long(t)
	needPrograms(t, "psql")
	for name, value := range s3test.Start(t).Variables {
		t.Setenv(name, value)
	}
	paths, err := filepath.Glob(repository + "/docs/*/*.md")
	check(t, err)
	for _, path := range paths {
		page := strings.TrimPrefix(path, repository+"/docs/")
		blocks := examples(t, "docs/"+page, "sql")
		if len(blocks) == 0 {
			continue
		}
		t.Run(page, func(t *testing.T) {
			dir, setting := t.TempDir(), settings[page]
			c := startCluster(t, dir, 1)
			script := setting.given + "\n" + strings.NewReplacer(setting.filled...).Replace(strings.Join(blocks, ";\n"))
			bash(t, dir, `psql -X -v ON_ERROR_STOP=1 --echo-errors "$URL" <<<"$SCRIPT"`, "URL="+c.Nodes[0].SQLURL, "SCRIPT="+script)
		})
	}
}

func TestTheReadmesExamplePrintsWhatItShows(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	needPrograms(t, "psql", "curl", "jq")
	dir, blocks := t.TempDir(), examples(t, "README.md", "sh")
	c := startCluster(t, filepath.Join(dir, "cluster"), 3)
	got := bash(t, dir, strings.ReplaceAll(blocks[len(blocks)-1], "http://127.0.0.1:7401", c.Nodes[0].HTTPURL))
	want := examples(t, "README.md", "")[0]
	if !strings.Contains(strings.Join(strings.Fields(got), " "), strings.Join(strings.Fields(want), " ")) {
		t.Errorf("it printed\n%s\nand shows\n%s", got, want)
	}
}

func TestTheManualsImportsAndBackupsRun(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	needPrograms(t, "psql")
	dir := t.TempDir()
	source, restored := startCluster(t, filepath.Join(dir, "cluster"), 1), startCluster(t, filepath.Join(dir, "new-cluster"), 1)
	bash(t, dir, strings.Join(examples(t, "docs/use/import.md", "sh"), ""), "URL="+source.Nodes[0].SQLURL)
	later := source.connect(t, 0).must("SELECT (current_date + 1)::text")
	bash(t, dir, strings.NewReplacer("s3://", "./", "2026-03-01", later).Replace(examples(t, "docs/operate/backup.md", "sh")[0]))
	s := restored.connect(t, 0)
	s.expect("flow|1.5 pressure|2.25", "SELECT sensor, value FROM readings WHERE device = 'pump' AND ts = '2024-03-13 09:00Z' ORDER BY 1")
	s.expect("1|model3", "SELECT device, model FROM equipment")
}
