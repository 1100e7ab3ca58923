package acceptance

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"shoal/internal/system/loopback"
	"shoal/internal/tests/tier"
	"shoal/internal/tools/cli/clitest"
)

// machines are four, of which the first three run a cluster. Each has a loopback address, and the keys that shoal init made for it.
type machines struct {
	t     *testing.T
	dir   string
	hosts []string
	admin *pgx.Conn
}

func startMachines(t *testing.T) *machines {
	tier.Long(t)
	t.Parallel()
	network := loopback.Network(t)
	m := &machines{t: t, dir: t.TempDir(), hosts: []string{network + "1", network + "2", network + "3", network + "4"}}
	mustShoal(t, "init", "--keys", m.path("keys"), "--hosts", strings.Join(m.hosts, ","))
	for i := range 3 {
		start(t, m.node(i, "keys/hosts/"+m.hosts[i]))
	}
	eventually(t, func() error {
		_, err := shoal(t, "found", "--keys", m.path("keys"), "--peer", m.hosts[0]+":7402")
		return err
	})
	var admin struct{ Password string }
	saved, err := os.ReadFile(m.path("keys/admin.json"))
	check(t, err)
	check(t, json.Unmarshal(saved, &admin))
	eventually(t, func() error {
		m.admin, err = pgx.Connect(t.Context(), fmt.Sprintf("postgres://admin:%s@%s:7400/shoal?sslmode=verify-full&sslrootcert=%s", admin.Password, m.hosts[0], m.path("keys/ca.crt")))
		return err
	})
	m.await("SELECT 1 FROM shoal.nodes WHERE state = 'live' HAVING count(*) = 3")
	return m
}

func (m *machines) path(name string) string { return filepath.Join(m.dir, name) }

func (m *machines) node(i int, keys string, flags ...string) *exec.Cmd {
	host := m.hosts[i]
	return exec.Command(clitest.Program(m.t), append([]string{"node", "--keys", m.path(keys), "--dir", m.path(host), "--machine", host, "--tls", "on", "--cores", "2",
		"--sql", host + ":7400", "--http", host + ":7401", "--peer", host + ":7402", "--join", strings.Join(m.hosts[:3], ":7402,") + ":7402"}, flags...)...)
}

func (m *machines) await(query string, args ...any) {
	m.t.Helper()
	eventually(m.t, func() error { return m.admin.QueryRow(m.t.Context(), query, args...).Scan(new(any)) })
}

// awaitAt is await on another machine's node.
func (m *machines) awaitAt(host, query string, args ...any) {
	m.t.Helper()
	config := m.admin.Config()
	config.Host, config.TLSConfig.ServerName = host, host
	eventually(m.t, func() error {
		connection, err := pgx.ConnectConfig(m.t.Context(), config)
		if err != nil {
			return err
		}
		defer connection.Close(m.t.Context())
		return connection.QueryRow(m.t.Context(), query, args...).Scan(new(any))
	})
}

// awaitLast returns once the fourth machine serves as the node with the given id.
func (m *machines) awaitLast(id int) {
	m.t.Helper()
	m.awaitAt(m.hosts[3], "SELECT count(*) FROM readings HAVING EXISTS (SELECT FROM shoal.nodes WHERE node_id = $1)", id)
}

// joinAndDrain has the fourth machine become node 4, and be drained. It returns once every other node has heard.
func (m *machines) joinAndDrain(keys string, flags ...string) {
	m.t.Helper()
	last := start(m.t, m.node(3, keys, flags...))
	m.awaitLast(4)
	m.await("SELECT shoal.drain(4)")
	check(m.t, last.Wait())
	for _, host := range m.hosts[:3] {
		m.awaitAt(host, "SELECT 1 FROM shoal.nodes WHERE node_id = 4 AND state = 'removed'")
	}
}

func TestADrainedMachinesKeyIsNoMembersAnyMore(t *testing.T) {
	m := startMachines(t)
	keys := "keys/hosts/" + m.hosts[3]
	m.joinAndDrain(keys)

	if output, err := shoal(t, "recover", "--keys", m.path(keys), "--peer", m.hosts[0]+":7402"); err == nil || !strings.Contains(output, "revoked") {
		t.Fatalf("a tool with its key printed %q, %v", output, err)
	}
	if output, err := m.node(3, keys).CombinedOutput(); err != nil || !strings.Contains(string(output), "has been removed") {
		t.Errorf("the drained node printed %q, %v", output, err)
	}
	check(t, os.RemoveAll(m.path(m.hosts[3])))
	if output, err := m.node(3, keys).CombinedOutput(); err == nil || !strings.Contains(string(output), "shoal certify") {
		t.Fatalf("a new node with its key printed %q, %v", output, err)
	}

	mustShoal(t, "certify", "--keys", m.path("keys"), "--hosts", m.hosts[3], "--out", m.path("again"))
	start(t, m.node(3, "again"))
	m.awaitLast(5)
}

func TestALaterPodOnTheVolumesOfADrainedOneJoinsAsANewNode(t *testing.T) {
	m := startMachines(t)
	// Pods share a key, which another of them keeps valid.
	keys := "keys/hosts/" + m.hosts[2]
	for _, name := range []string{"server.crt", "server.key"} {
		check(t, os.Link(m.path("keys/"+strings.Replace(name, "server", "node", 1)), m.path(keys+"/"+name)))
	}
	m.joinAndDrain(keys, "--pod", "first")
	m.await("SELECT 1 FROM shoal.events WHERE kind = 'key_kept' AND node_id = 4")

	if output, err := m.node(3, keys, "--pod", "first").CombinedOutput(); err != nil || !strings.Contains(string(output), "scale this pod away") {
		t.Fatalf("in the pod that was drained, the node printed %q, %v", output, err)
	}
	start(t, m.node(3, keys, "--pod", "second"))
	m.awaitLast(5)
	if kept, _ := filepath.Glob(m.path(m.hosts[3] + ".removed-*/identity")); len(kept) != 1 {
		t.Errorf("the old folder is kept as %v", kept)
	}
}
