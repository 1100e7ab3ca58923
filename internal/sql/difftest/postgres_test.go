package difftest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"shoal/internal/system/loopback"
)

// startPostgres runs a new PostgreSQL server on loopback until the test ends, and
// returns its URL.
func startPostgres(t testing.TB) string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), "pg_config", "--bindir").Output()
	if err != nil {
		t.Fatalf("cannot find PostgreSQL: pg_config: %v", err)
	}
	// t.TempDir's parent is closed to the user that the server may have to run as.
	dir, err := os.MkdirTemp("", "postgres") //nolint:usetesting
	must(t, err)
	t.Cleanup(func() { must(t, os.RemoveAll(dir)) })
	credential := unprivileged(t, dir)
	command := func(name string, args ...string) *exec.Cmd {
		cmd := exec.CommandContext(t.Context(), filepath.Join(strings.TrimSpace(string(output)), name), append(args, "-D", dir)...)
		cmd.Dir, cmd.SysProcAttr = dir, &syscall.SysProcAttr{Credential: credential}
		cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGQUIT) }
		return cmd
	}
	if output, err := command("initdb", "--locale=C", "--lc-ctype=C.UTF-8", "--encoding=UTF8", "--auth=trust", "--username=admin", "--no-sync").CombinedOutput(); err != nil {
		t.Fatalf("initdb: %v\n%s", err, output)
	}
	host, port := loopback.Host(t), "7400"
	server := command("postgres", "-h", host, "-p", port, "-k", "", "-F", "-c", "timezone=UTC", "-c", "jit=off")
	must(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // it reports the signal that ended it

	url := fmt.Sprintf("postgres://admin@%s:%s/postgres?sslmode=disable", host, port)
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		conn, err := pgconn.Connect(t.Context(), url)
		if err == nil {
			must(t, conn.Close(context.Background()))
			return url
		}
		if time.Now().After(deadline) {
			t.Fatalf("PostgreSQL did not start: %v", err)
		}
	}
}

// unprivileged gives dir to another user if this process is root, as whom
// PostgreSQL will not run.
func unprivileged(t testing.TB, dir string) *syscall.Credential {
	if os.Geteuid() != 0 {
		return nil
	}
	nobody, err := user.Lookup("nobody")
	must(t, err)
	uid, err := strconv.Atoi(nobody.Uid)
	must(t, err)
	gid, err := strconv.Atoi(nobody.Gid)
	must(t, err)
	must(t, os.Chown(dir, uid, gid))
	return &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
