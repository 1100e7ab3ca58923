package acceptance

import (
	"archive/tar"
	"errors"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/klauspost/compress/zstd"
)

// unpack returns a folder with the files of an archive that the release 0.1.0 wrote.
func unpack(t *testing.T, name string) string {
	file, err := os.Open(filepath.Join("testdata", "release-0.1.0", name+".tar.zst"))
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

// expectReleasedData checks what before.sql and last.sql wrote.
func expectReleasedData(s session) {
	s.t.Helper()
	s.expect("flow|36000|107976 heat|36120|119976", "SELECT sensor, count(*), sum(value) FROM readings GROUP BY 1 ORDER BY 1")
	s.expect("1 2 3", "SELECT value FROM readings WHERE device = 'd7' AND sensor = 'flow' ORDER BY ts LIMIT 3")
	s.expect("4800|240600", "SELECT count(*), sum(value) FROM power")
	s.expect("closed|24 open|24", "SELECT status, count(*) FROM work_orders GROUP BY 1 ORDER BY 1")
	s.expect("early|6 late|15", "SELECT * FROM shifts ORDER BY 1")
	s.expect("6", "SELECT count(*) FROM presses")
	s.expect("d3|-1|late", "SELECT device, value, reason FROM rejected_readings")
	s.expect("t", "SELECT current_setting('shoal.retention')::interval = '30000 days'")
}

// expectWritesWork changes each kind of table, the companions that are newer than the data included.
func expectWritesWork(t *testing.T, c *cluster) {
	s := c.connect(t, 0)
	s.must("UPDATE work_orders SET status = 'closed' WHERE id = 3")
	s.expect("36", "SELECT count(*) FROM work_orders WHERE status = 'closed'")
	if status, reply := c.post(t, 1, "power,plant=p0,line=l1,device=d3 watts=1"); status != 204 {
		t.Errorf("a write got %d %s", status, reply)
	}
	s.expect("4801", "SELECT count(*) FROM power")
	s.must("INSERT INTO text_power VALUES ('p0', 'l1', 'd3', 'state', now(), 'on')")
	s.expect("on", "SELECT value FROM text_power")
}

func TestReleasedClusterOpensWhole(t *testing.T) {
	t.Setenv("SHOAL_TRUST_FILES", "true") // The files are copies.
	for _, ending := range []string{"stopped", "killed"} {
		t.Run(ending, func(t *testing.T) {
			dir := unpack(t, ending)
			c := startCluster(t, dir, 3)
			for node := range c.Nodes {
				expectReleasedData(c.connect(t, node))
			}
			c.connect(t, 0).expect("2", "SELECT count(*) FROM shoal.ranges WHERE start_key IN ('/p1/l1/d1', '/p2/l1/d5')")
			login, err := url.Parse(c.Nodes[0].SQLURL)
			check(t, err)
			login.User = url.UserPassword("grafana", "a long one")
			reader, err := pgx.Connect(t.Context(), login.String())
			check(t, err)
			session{reader, t}.refuse("42501", "DELETE FROM shifts")
			check(t, reader.Close(t.Context()))

			// What this release has now saved opens too.
			check(t, stop(c.process))
			c = startCluster(t, dir, 3)
			expectReleasedData(c.connect(t, 2))
			expectWritesWork(t, c)
		})
	}
}

func TestReleasedBackupRestoresWhole(t *testing.T) {
	dir := t.TempDir()
	c := startCluster(t, dir, 3)
	mustShoal(t, "restore", "--cluster", dir, unpack(t, "backup"))
	expectReleasedData(c.connect(t, 1))
	expectWritesWork(t, c)
}
