package acceptance

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"

	"shoal/internal/system/loopback"
	"shoal/internal/tools/cli/clitest"
)

// shoal runs a command to its end, and returns what it printed.
func shoal(t *testing.T, args ...string) (string, error) {
	output, err := exec.CommandContext(t.Context(), clitest.Program(t), args...).CombinedOutput()
	return string(output), err
}

func mustShoal(t *testing.T, args ...string) string {
	t.Helper()
	output, err := shoal(t, args...)
	if err != nil {
		t.Fatalf("shoal %s: %v: %s", args, err, output)
	}
	return output
}

// TestDeploymentAsDocumented follows docs/operate/deploy.md, with a loopback address for each machine.
func TestDeploymentAsDocumented(t *testing.T) {
	dir, network := t.TempDir(), loopback.Network(t)
	path := func(name string) string { return filepath.Join(dir, name) }
	hosts := []string{network + "1", network + "2", network + "3"}
	mustShoal(t, "init", "--keys", path("keys"), "--hosts", hosts[0]+","+hosts[1])
	mustShoal(t, "certify", "--keys", path("keys"), "--hosts", hosts[2], "--out", path("late"))
	for _, folder := range []string{"keys/nodes", "keys/hosts/" + hosts[0], "late"} {
		if files, _ := filepath.Glob(path(folder + "/*")); strings.ReplaceAll(strings.Join(files, " "), path(folder)+"/", "") != "ca.crt node.crt node.key" {
			t.Errorf("the machines are given %v", files)
		}
	}
	node := func(i int, keys string) []string {
		return []string{"node", "--keys", path(keys), "--dir", path(hosts[i]), "--machine", hosts[i], "--tls", "on", "--cores", "2",
			"--sql", hosts[i] + ":7400", "--http", hosts[i] + ":7401", "--peer", hosts[i] + ":7402"}
	}
	refuseToFound := func(keys string) {
		t.Helper()
		if output, err := shoal(t, node(0, keys)...); err == nil || !strings.Contains(output, "--join") {
			t.Fatalf("a node with %s and no --join printed %q, %v", keys, output, err)
		}
	}
	check(t, os.CopyFS(path("copy"), os.DirFS(path("keys"))))
	refuseToFound("keys/nodes")
	refuseToFound("copy")

	var nodes []*exec.Cmd
	for i, keys := range []string{"keys/hosts/" + hosts[0], "keys/nodes", "late"} {
		nodes = append(nodes, start(t, exec.Command(clitest.Program(t), append(node(i, keys), "--join", strings.Join(hosts, ":7402,")+":7402")...)))
	}
	eventually(t, func() error {
		_, err := shoal(t, "found", "--keys", path("keys"), "--peer", hosts[1]+":7402")
		return err
	})
	if output, err := shoal(t, "found", "--keys", path("keys"), "--peer", hosts[0]+":7402"); strings.Contains(output, "is founded") {
		t.Errorf("founding again printed %q, %v", output, err)
	}

	var admin struct{ Password string }
	saved, err := os.ReadFile(path("keys/admin.json"))
	check(t, err)
	check(t, json.Unmarshal(saved, &admin))
	eventually(t, func() error {
		connection, err := pgx.Connect(t.Context(), fmt.Sprintf("postgres://admin:%s@%s/shoal?sslmode=verify-full&sslrootcert=%s",
			admin.Password, net.JoinHostPort(hosts[2], "7400"), path("keys/ca.crt")))
		if err != nil {
			return err
		}
		defer connection.Close(t.Context())
		return connection.QueryRow(t.Context(), "SELECT 1 FROM shoal.nodes WHERE state = 'live' HAVING count(*) = 3").Scan(new(int))
	})

	// A certificate for a further name is served with no restart, and SIGHUP stops nothing.
	mustShoal(t, "certify", "--keys", path("keys"), "--hosts", hosts[2]+",db3.example", "--out", path("renewed"))
	for _, name := range []string{"node.crt", "node.key"} {
		check(t, os.Rename(path("renewed/"+name), path("late/"+name)))
	}
	check(t, nodes[0].Process.Signal(syscall.SIGHUP))
	authority, err := os.ReadFile(path("keys/ca.crt"))
	check(t, err)
	trusted := x509.NewCertPool()
	trusted.AppendCertsFromPEM(authority)
	for host, name := range map[string]string{hosts[2]: "db3.example", hosts[0]: hosts[0]} {
		eventually(t, func() error {
			connection, err := tls.Dial("tcp", host+":7401", &tls.Config{RootCAs: trusted, ServerName: name})
			if err == nil {
				err = connection.Close()
			}
			return err
		})
	}

	if err := stop(nodes[0]); err != nil {
		t.Errorf("the node did not stop cleanly: %v", err)
	}
	check(t, os.RemoveAll(path(hosts[0])))
	refuseToFound("keys")
}
