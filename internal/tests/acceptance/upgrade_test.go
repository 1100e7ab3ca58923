package acceptance

import (
	"archive/tar"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/klauspost/compress/zstd"

	"shoal/internal/tests/tier"
	"shoal/internal/tools/client"
	"shoal/internal/values/version"
)

// release names a released program by its commit or its number. testdata/releases/make records what it wrote.
type release string

const firstRelease, secondRelease, firstWithSegments release = "da6b425", "8c18952", "0.4.0"

// unfinalized is release 0.5.0 at cluster version 5.
const unfinalized, firstOfVersion6 release = "0.5.0-unfinalized", "0.5.0"

const firstOfVersion7 release = "0.6.0"

var releases = []release{firstRelease, secondRelease, "aa28e93", firstWithSegments, unfinalized, firstOfVersion6, firstOfVersion7}

// clusterVersion is the one at which this program serves the release's data, until it is finalized.
func (r release) clusterVersion() version.Cluster {
	if r.has(firstOfVersion7) {
		return version.V7
	}
	return version.V6
}

// has reports whether the release's data includes what an earlier one could first hold.
func (r release) has(earlier release) bool {
	return slices.Index(releases, r) >= slices.Index(releases, earlier)
}

var releasesDir = filepath.Join("testdata", "releases")

func readText(t *testing.T, path ...string) string {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(path...))
	check(t, err)
	return strings.TrimSpace(string(text))
}

// unpack returns a folder with the files of an archive that the release wrote.
func (r release) unpack(t *testing.T, name string) string {
	file, err := os.Open(filepath.Join(releasesDir, string(r), name+".tar.zst"))
	check(t, err)
	defer file.Close()
	plain, err := zstd.NewReader(file)
	check(t, err)
	defer plain.Close()
	dir := t.TempDir()
	for archive := tar.NewReader(plain); ; {
		entry, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return dir
		}
		check(t, err)
		if path := filepath.Join(dir, entry.Name); entry.FileInfo().IsDir() {
			check(t, os.MkdirAll(path, 0o700))
		} else {
			data, err := io.ReadAll(archive)
			check(t, errors.Join(err, os.WriteFile(path, data, 0o600)))
		}
	}
}

// readScript returns a file of psql's, with those that it includes. Each line is a statement.
func readScript(t *testing.T, dir, name string) (statements []string) {
	for line := range strings.Lines(readText(t, dir, name)) {
		if included, found := strings.CutPrefix(strings.TrimSpace(line), `\ir `); found {
			statements = append(statements, readScript(t, dir, included)...)
		} else {
			statements = append(statements, line)
		}
	}
	return statements
}

// expectData checks what the scripts wrote, and that queries get the release's own answers.
func (r release) expectData(s session) {
	s.t.Helper()
	queries := readScript(s.t, releasesDir, "queries.sql")
	if r != firstRelease {
		queries = append(queries, readScript(s.t, filepath.Join(releasesDir, string(r)), "queries.sql")...)
	}
	// The rows of one answer follow those of the last.
	rest := strings.ReplaceAll(readText(s.t, releasesDir, string(r), "answers"), "\n", " ") + " "
	for _, query := range queries {
		got := strings.ReplaceAll(s.must(query), "\n", " ") + " "
		var same bool
		if rest, same = strings.CutPrefix(rest, got); !same {
			s.t.Fatalf("%s\n got %q\nwant %q", query, got, rest[:min(len(rest), len(got))])
		}
	}
	if rest != "" {
		s.t.Errorf("the release also answered %q", rest)
	}
	s.expect("flow|36000|107976 heat|36120|119976", "SELECT sensor, count(*), sum(value) FROM readings GROUP BY 1 ORDER BY 1")
	s.expect("1 2 3", "SELECT value FROM readings WHERE device = 'd7' AND sensor = 'flow' ORDER BY ts LIMIT 3")
	s.expect("4800|240600", "SELECT count(*), sum(value) FROM power")
	s.expect("closed|24 open|24", "SELECT status, count(*) FROM work_orders GROUP BY 1 ORDER BY 1")
	s.expect("early|6 late|15", "SELECT * FROM shifts ORDER BY 1")
	s.expect("6", "SELECT count(*) FROM presses")
	s.expect("d3|-1|late", "SELECT device, value, reason FROM rejected_readings")
	s.expect("t", "SELECT current_setting('shoal.retention')::interval = '30000 days'")
}

// expectWritesWork changes each kind of table, the companions that are newer than the data included. The folder accounts has its tokens.
func (r release) expectWritesWork(t *testing.T, c *cluster, accounts string) {
	s := c.connect(t, 0)
	s.must("UPDATE work_orders SET status = 'closed' WHERE id = 3")
	s.expect("36", "SELECT count(*) FROM work_orders WHERE status = 'closed'")
	if status, reply := c.post(t, 1, "power,plant=p0,line=l1,device=d3 watts=1"); status != 204 {
		t.Errorf("a write got %d %s", status, reply)
	}
	s.expect("4801", "SELECT count(*) FROM power")
	s.must("INSERT INTO text_power VALUES ('p0', 'l1', 'd3', 'state', now(), 'on')")
	s.expect("on", "SELECT value FROM text_power")
	s.expect(`4.500|it's \ "so"|2026-01-01 00:00:00+00|t|7|new`,
		"INSERT INTO kinds (plant, line, device, n) VALUES ('p0', 'l1', 'd3', 4) RETURNING amount, note, since, ok, added, latest")
	if r == firstRelease {
		return
	}
	s.expect("t|t|0|nobody", "INSERT INTO tickets (title) VALUES ('next') RETURNING id > 6, number > 150, number % 10, owner")
	s.must("INSERT INTO text_mended VALUES ('p0', 'l1', 'd9', 'state', '2026-01-01 06:00Z', 'state 1')")
	s.expect("back state 1", "SELECT value FROM text_mended WHERE device = 'd9' ORDER BY ts")
	s.expect("1", "SELECT shoal.backfill('rejected_mended', 'true')")
	s.must("DELETE FROM mended WHERE device = 'd1' AND ts < '2026-01-01 00:00Z'")
	s.expect("d1|2160 d3|2984 d5|2881 d9|1", "SELECT device, count(*) FROM mended GROUP BY 1 ORDER BY 1")
	if !r.has(firstWithSegments) {
		return
	}
	s.must("INSERT INTO replays VALUES ('p0', 'l1', 'd3', 'speed', '2026-01-02 09:00:01Z', 1)")
	s.refuse("23000", "INSERT INTO replays VALUES ('p0', 'l1', 'd3', 'speed', '2026-01-02 09:00:00Z', -1)")
	s.expect("d1|3000 d3|2881 d5|3300 live|840", "SELECT device, count(*) FROM replays GROUP BY 1 ORDER BY 1")
	s.must("DELETE FROM rolled WHERE value = 99 AND ts > '2026-01-01'")
	s.expect("6000|3000", "SELECT sum(count), (SELECT count(*) FROM rolled) FROM daily")
	s.expect("4|more", "INSERT INTO notes VALUES (4, 'more') RETURNING *")
	if !r.has(firstOfVersion6) {
		return
	}
	s.refuse("23000", "INSERT INTO jobs VALUES ('p1', 'l1', 'd1', 'parts', '2026-01-02 01:00:01Z', 1)")
	s.refuse("23000", "INSERT INTO jobs VALUES ('p1', 'l1', 'd1', 'parts', '2026-01-03 01:00:01Z', 1)")
	if status, reply := c.as(t, accounts, "following-token").post(t, 1, "ovens,machine=m1,site=berlin heat=1"); status != 204 {
		t.Errorf("a post for a renamed table got %d %s", status, reply)
	}
	s.expect("heat", "SELECT sensor FROM kilns")
	if r.has(firstOfVersion7) {
		expectRulesAndFeedsWork(s)
	}
}

func expectRulesAndFeedsWork(s session) {
	s.refuse("23505", "INSERT INTO recipes VALUES ('twin', 1)")
	s.refuse("23514", "INSERT INTO recipes VALUES ('none', 0)")
	s.refuse("23503", "INSERT INTO lots VALUES ('p1', 'l1', 'd1', 100, 'old')")
	position := s.must("SELECT position FROM shoal.changes('recipes', after => 'now')")
	s.must("DELETE FROM recipes WHERE name = 'soft'")
	s.expect("-1|soft", "SELECT diff, name FROM shoal.changes('recipes', after => $1)", position)
	s.await("hard|25", "TABLE lot_counts")
}

// as returns the cluster for the holder of a token that is in a file.
func (c cluster) as(t *testing.T, dir, name string) *cluster {
	c.Token = readText(t, dir, name)
	return &c
}

// expectAccess checks the users and tokens, of which one each was dropped at the very end.
func (r release) expectAccess(t *testing.T, c *cluster, dir string) {
	login := func(user, password string) (session, error) {
		address, err := url.Parse(c.Nodes[0].SQLURL)
		check(t, err)
		address.User = url.UserPassword(user, password)
		connection, err := pgx.Connect(t.Context(), address.String())
		if err == nil {
			t.Cleanup(func() { connection.PgConn().Conn().Close() })
		}
		return session{connection, t}, err
	}
	reader, err := login("grafana", "a long one")
	check(t, err)
	reader.refuse("42501", "DELETE FROM shifts")
	writer, err := login("gateway", "another long one")
	check(t, err)
	writer.must("UPDATE shifts SET starts = starts")
	writer.refuse("42501", "DROP TABLE shifts")
	if _, err := login("gone", "a third long one"); client.Code(err) != "28P01" {
		t.Errorf("a dropped user's login got %v", err)
	}
	for name, want := range map[string]int{"kept-token": 204, "dropped-token": 401} {
		if status, reply := c.as(t, dir, name).post(t, 2, ""); status != want {
			t.Errorf("%s got %d %s", name, status, reply)
		}
	}
	if !r.has(firstWithSegments) {
		return
	}
	limited, err := login("contractor", "a fourth long one")
	check(t, err)
	limited.expect("p1", "SELECT DISTINCT plant FROM readings")
	if r.has(firstOfVersion7) {
		limited.expect("2|first", "SELECT (SELECT count(*) FROM recipes), manager FROM sites")
		limited.refuse("42501", "TABLE lot_counts")
	}
	mapped := c.as(t, dir, "mapped-token")
	for site, want := range map[string]int{"berlin": 204, "p1": 403} {
		if status, reply := mapped.post(t, 2, "watts,machine=m1,site="+site+" value=1"); status != want {
			t.Errorf("a post for %s got %d %s", site, status, reply)
		}
	}
	admin := c.connect(t, 0)
	admin.expect("main|m1|watts", "SELECT line, device, sensor FROM power WHERE plant = 'berlin'")
	admin.must("DELETE FROM power WHERE plant = 'berlin'")
}

func TestReleasedClusterOpensWhole(t *testing.T) {
	tier.Long(t)
	t.Setenv("SHOAL_TRUST_FILES", "true") // The files are copies.
	for _, r := range releases {
		for _, ending := range []string{"stopped", "killed"} {
			t.Run(string(r)+"/"+ending, func(t *testing.T) {
				dir := r.unpack(t, ending)
				c := startCluster(t, dir, 4)
				for node := range c.Nodes {
					r.expectData(c.connect(t, node))
				}
				c.connect(t, 0).expect("2", "SELECT count(*) FROM shoal.ranges WHERE start_key IN ('/p1/l1/d1', '/p2/l1/d5')")
				r.expectAccess(t, c, dir)
				c.connect(t, 0).await(fmt.Sprintf("4|%d", r.clusterVersion()), "SELECT count(*), max(cluster_version) FROM shoal.nodes, shoal.cluster WHERE version = $1", version.Own().Release)
				if ending == "stopped" {
					mustShoal(t, "upgrade", "finalize", "--cluster", dir)
				}

				// What this release has now saved opens too, and no replica can hide behind another.
				check(t, stop(c.process))
				faults := filepath.Join(t.TempDir(), "faults")
				check(t, os.WriteFile(faults, []byte(`{"own_replicas": true}`), 0o600))
				t.Setenv("SHOAL_FAULTS_FILE", faults)
				c = startCluster(t, dir, 4)
				for node := range c.Nodes {
					r.expectData(c.connect(t, node))
				}
				check(t, os.Remove(faults))
				r.expectWritesWork(t, c, dir)
				if r != firstRelease {
					// Readings that were given up stay away.
					s := c.connect(t, 3)
					s.must("ALTER TABLE freed RESET (retention)")
					s.expect("1500", "SELECT count(*) FROM freed")
				}
				if r.has(firstWithSegments) {
					s := c.connect(t, 2)
					s.expect("t|t", "SELECT bool_or(statement ~ 'RENAME TO notes'), bool_or(statement ~ 'RENAME TO replays') FROM shoal.audit_log")
					// No resend undoes a DELETE.
					s.refuse("23000", "INSERT INTO replays VALUES ('p0', 'l1', 'd3', 'speed', '2026-01-02 11:00Z', 1)")
				}
			})
		}
	}
}

func TestReleasedBackupRestoresWhole(t *testing.T) {
	tier.Long(t)
	for _, r := range releases {
		t.Run(string(r), func(t *testing.T) {
			dir := t.TempDir()
			c := startCluster(t, dir, 3)
			mustShoal(t, "restore", "--cluster", dir, r.unpack(t, "backup"))
			r.expectData(c.connect(t, 1))
			accounts := r.unpack(t, "stopped")
			if r.has(firstWithSegments) {
				r.expectAccess(t, c, accounts)
			}
			r.expectWritesWork(t, c, accounts)
		})
	}
}
