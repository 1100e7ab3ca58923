//go:build e2e

package mix

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/traffic"
	"shoal/internal/tools/torture/runner"
)

const (
	pgAddress = "127.0.0.1:11220"
	sqlURL    = "postgres://admin@%s/postgres?sslmode=disable"

	plainFaults = "kill,pause,wipe,olddisk,reshape,majority,killall" // The others need the real store.
)

// The stand-in is one PostgreSQL behind three shim processes. It has one pretend range, which
// refuses everything while two shims are not running, unless their mode is "deaf".
const schema = `DROP SCHEMA IF EXISTS shoal CASCADE; CREATE SCHEMA shoal;
CREATE TABLE shoal.nodes (node_id int PRIMARY KEY, machine text, pid int, mode text);
CREATE VIEW shoal.ranges AS SELECT 1 AS range_id, '' AS start_key, ARRAY[1, 2, 3] AS voters, '' AS problem;
CREATE FUNCTION shoal.split(text, text, text) RETURNS int AS 'SELECT 1' LANGUAGE sql;
CREATE FUNCTION shoal.quorum() RETURNS bool STABLE LANGUAGE plpgsql AS $$ BEGIN
  IF (SELECT count(*) FROM shoal.nodes WHERE mode = 'deaf' OR pg_read_file('/proc/' || pid || '/stat', 0, 99, true) ~ '\) [RSD]') < 2
  THEN PERFORM pg_sleep(1); RAISE 'no majority' USING ERRCODE = '58000'; END IF; RETURN true; END $$;
CREATE TABLE shoal.r (plant text, line text, device text, sensor text, ts timestamptz, value float8, PRIMARY KEY (plant, line, device, sensor, ts));
CREATE TABLE shoal.w (plant text, line text, device text, id bigint, status text, priority bigint, PRIMARY KEY (plant, line, device, id));
CREATE VIEW readings AS SELECT * FROM shoal.r WHERE (SELECT shoal.quorum()) WITH CHECK OPTION;
CREATE VIEW work_orders AS SELECT * FROM shoal.w WHERE (SELECT shoal.quorum());
CREATE VIEW rejected_readings AS SELECT *, '' AS reason FROM shoal.r WHERE false`

func TestMain(m *testing.M) {
	if len(os.Args) == 4 && os.Args[1] == "shim" {
		log.Fatal(shim(os.Args[2], os.Args[3]))
	}
	m.Run()
}

// shim relays SQL to PostgreSQL and turns line protocol into an INSERT.
func shim(id, mode string) error {
	ctx, db := context.Background(), traffic.NewPool(fmt.Sprintf(sqlURL, pgAddress), 16)
	if _, err := db.Exec(ctx, "INSERT INTO shoal.nodes VALUES ($1, $2, $3, $4) ON CONFLICT (node_id) DO UPDATE SET pid = $3", id, "m"+id, os.Getpid(), mode); err != nil {
		return err
	}
	relay, err := net.Listen("tcp", "127.0.0.1:1122"+id)
	if err != nil {
		return err
	}
	go func() {
		for client, err := relay.Accept(); err == nil; client, err = relay.Accept() {
			if server, err := net.Dial("tcp", pgAddress); err == nil {
				go func() { io.Copy(server, client); server.Close() }()
				go func() { io.Copy(client, server); client.Close() }()
			}
		}
	}()
	line := regexp.MustCompile(`readings,plant=(\w+),line=(\w+),device=(\w+),sensor=(\w+) value=(\d+) (\d+)000\n`)
	return http.ListenAndServe("127.0.0.1:1123"+id, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/ready" {
			if _, err := db.Exec(ctx, "SELECT shoal.quorum()"); err != nil {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
			return
		}
		body, _ := io.ReadAll(r.Body)
		rows := line.ReplaceAllString(string(body), ",('$1', '$2', '$3', '$4', 'epoch'::timestamptz + '$6 us', $5)")
		sql := "INSERT INTO readings VALUES " + strings.TrimPrefix(rows, ",") + " ON CONFLICT DO NOTHING"
		status := http.StatusNoContent
		w.Header().Set("Retry-After", "1")
		if r.Header.Get("Authorization") != "Token secret" {
			status = http.StatusUnauthorized
		} else if mode == "early" {
			go db.Exec(ctx, sql) // No delay is added: the commit just races the reply.
		} else if _, err := db.Exec(ctx, sql); err != nil {
			status = http.StatusServiceUnavailable
		}
		w.WriteHeader(status)
	}))
}

func must(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

func spawn(t *testing.T, cmd *exec.Cmd) int {
	must(t, cmd.Start())
	t.Cleanup(func() { cmd.Process.Signal(os.Interrupt); cmd.Wait() })
	return cmd.Process.Pid
}

func TestPostgres(t *testing.T) {
	root, attr := filepath.Join(os.TempDir(), "promisespg"), &syscall.SysProcAttr{}
	must(t, os.Mkdir(root, 0o700))
	t.Cleanup(func() { os.RemoveAll(root) })
	if u, err := user.Lookup("postgres"); err == nil && os.Geteuid() == 0 { // PostgreSQL refuses root.
		attr.Credential = &syscall.Credential{Uid: uint32(fleet.Number(u.Uid)), Gid: uint32(fleet.Number(u.Gid))}
		must(t, os.Chown(root, int(attr.Credential.Uid), -1))
	}
	initdb := exec.Command("initdb", "-D", "pg", "-U", "admin", "-A", "trust", "--no-locale")
	server := exec.Command("postgres", "-D", "pg", "-h", "127.0.0.1", "-p", "11220", "-k", "", "-N", "300", "--jit=off", "--enable_nestloop=off", "--max_parallel_workers=0")
	initdb.Dir, initdb.SysProcAttr, server.Dir, server.SysProcAttr = root, attr, root, attr
	must(t, initdb.Run())
	spawn(t, server)

	for _, c := range []struct {
		mode, faults, want string
		exit               int
	}{
		{"honest", "none", "PASS", 0}, {"early", "none", "stale=", 1},
		{"honest", plainFaults, "PASS", 0}, {"deaf", "majority", "answered=", 1},
	} {
		t.Run(c.mode+"-"+c.faults, func(t *testing.T) {
			db, dir := traffic.NewPool(fmt.Sprintf(sqlURL, pgAddress), 1), t.TempDir()
			defer db.Reset()
			must(t, traffic.Retry(t.Context(), func() error { _, err := db.Exec(t.Context(), schema); return err }))
			shims := runner.Cluster{Token: "secret"}
			for id := 1; id <= 3; id++ {
				n := &runner.Node{ID: id, Dir: filepath.Join(dir, fmt.Sprint(id)), Argv: []string{os.Args[0], "shim", fmt.Sprint(id), c.mode},
					SQLURL: fmt.Sprintf(sqlURL, fmt.Sprint("127.0.0.1:1122", id)), HTTPURL: fmt.Sprint("http://127.0.0.1:1123", id)}
				must(t, os.MkdirAll(filepath.Join(n.Dir, "data"), 0o700))
				n.PID, shims.Nodes = spawn(t, exec.Command(n.Argv[0], n.Argv[1:]...)), append(shims.Nodes, n)
			}
			text, _ := json.Marshal(&shims)
			must(t, os.WriteFile(filepath.Join(dir, "cluster.json"), text, 0o600))
			time.Sleep(500 * time.Millisecond)
			var out strings.Builder
			exit := 0
			if Run(t.Context(), Config{Cluster: dir, Duration: 10 * time.Second, Seed: 1, QPS: 100, Faults: c.faults, Output: &out}) != nil {
				exit = 1
			}
			t.Log("\n" + out.String())
			if lines := strings.Split(strings.TrimSpace(out.String()), "\n"); exit != c.exit || !strings.Contains(lines[len(lines)-1], c.want) {
				t.Errorf("exit %d; want %d and %q", exit, c.exit, c.want)
			}
			if conn, err := net.Dial("tcp", "127.0.0.1:11221"); (err == nil) == (c.faults == plainFaults) {
				t.Errorf("only nodes that the harness restarted should have ended: %v", err)
			} else if err == nil {
				conn.Close()
			}
		})
	}
}
