package acceptance

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"shoal/internal/tools/cli/clitest"
	"shoal/internal/tools/client"
	"shoal/internal/tools/local"
)

func TestMain(m *testing.M) { clitest.Main(m) }

// cluster is a running `shoal local`, and its cluster.json as the documents describe it.
type cluster struct {
	Token string `json:"token"`
	Nodes []struct {
		ID      int      `json:"id"`
		PID     int      `json:"pid"`
		Dir     string   `json:"dir"`
		Argv    []string `json:"argv"`
		SQLURL  string   `json:"sql_url"`
		HTTPURL string   `json:"http_url"`
	} `json:"nodes"`

	process *exec.Cmd
}

// start leaves a process running until it is stopped, or the test ends.
func start(t *testing.T, process *exec.Cmd) *exec.Cmd {
	t.Helper()
	check(t, process.Start())
	t.Cleanup(func() { _ = stop(process) }) // Fails if it has been stopped already.
	return process
}

func stop(process *exec.Cmd) error {
	if err := process.Process.Signal(os.Interrupt); err != nil {
		return err
	}
	return process.Wait()
}

func startCluster(t *testing.T, dir string, nodes int) *cluster {
	t.Helper()
	return runLocal(t, dir, "--nodes", fmt.Sprint(nodes))
}

func runLocal(t *testing.T, dir string, flags ...string) *cluster {
	t.Helper()
	return runLocalOf(t, clitest.Program(t), dir, flags...)
}

// basePort keeps the ports of ten nodes from other tests, also while their cluster is stopped.
func basePort(t *testing.T) int {
	first, release, err := local.ClaimPorts(30)
	check(t, err)
	t.Cleanup(release)
	return first
}

func runLocalOf(t *testing.T, program, dir string, flags ...string) *cluster {
	t.Helper()
	c := &cluster{process: exec.Command(program, append([]string{"local", "--dir", dir, "--base-port", fmt.Sprint(basePort(t))}, flags...)...)}
	c.process.Stderr = t.Output()
	output, err := c.process.StdoutPipe()
	check(t, err)
	t.Cleanup(func() { showWarningsIfFailed(t, dir) })
	start(t, c.process)
	if line, err := bufio.NewReader(output).ReadString('\n'); !strings.HasPrefix(line, "ready") {
		t.Fatalf("shoal local printed %q: %v", line, err)
	}
	manifest, err := os.ReadFile(filepath.Join(dir, "cluster.json"))
	check(t, err)
	check(t, json.Unmarshal(manifest, c))
	return c
}

// showWarningsIfFailed prints the last that each node logged, since its folder goes with the test.
func showWarningsIfFailed(t *testing.T, dir string) {
	if !t.Failed() {
		return
	}
	logs, _ := filepath.Glob(filepath.Join(dir, "logs", "*.log"))
	for _, log := range logs {
		warnings := regexp.MustCompile(".*level=(WARN|ERROR).*").FindAllString(readText(t, log), -1)
		t.Logf("%s:\n%s", filepath.Base(log), strings.Join(warnings[max(len(warnings)-10, 0):], "\n"))
	}
}

// post writes line protocol, and returns the status and the body of the reply.
func (c *cluster) post(t *testing.T, node int, lines string) (int, string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, c.Nodes[node].HTTPURL+"/api/v2/write?precision=us", strings.NewReader(lines))
	check(t, err)
	request.Header.Set("Authorization", "Token "+c.Token)
	reply, err := http.DefaultClient.Do(request)
	check(t, err)
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	check(t, err)
	return reply.StatusCode, string(body)
}

type session struct {
	*pgx.Conn
	t *testing.T
}

func (c *cluster) connect(t *testing.T, node int) session {
	t.Helper()
	var connection *pgx.Conn
	eventually(t, func() (err error) {
		connection, err = pgx.Connect(t.Context(), c.Nodes[node].SQLURL)
		return err
	})
	t.Cleanup(func() { connection.PgConn().Conn().Close() })
	return session{connection, t}
}

// run returns a statement's rows, with a bar between values and a space between rows.
func (s session) run(statement string, args ...any) (string, error) {
	rows, _ := s.Query(s.t.Context(), statement, append([]any{pgx.QueryResultFormats{pgx.TextFormatCode}}, args...)...)
	lines, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (string, error) {
		var values []string
		for _, value := range row.RawValues() {
			values = append(values, string(value))
		}
		return strings.Join(values, "|"), nil
	})
	return strings.Join(lines, " "), err
}

func (s session) must(statement string, args ...any) string {
	s.t.Helper()
	got, err := s.run(statement, args...)
	if err != nil {
		s.t.Fatalf("%s: %v", statement, err)
	}
	return got
}

func (s session) expect(want, statement string, args ...any) {
	s.t.Helper()
	if got := s.must(statement, args...); got != want {
		s.t.Errorf("%s %q\n got %q\nwant %q", statement, args, got, want)
	}
}

func (s session) refuse(code, statement string, args ...any) {
	s.t.Helper()
	if _, err := s.run(statement, args...); client.Code(err) != code {
		s.t.Errorf("%s: got %v, want %s", statement, err, code)
	}
}

// await repeats a query, through errors too, until it gives what is wanted.
func (s session) await(want, query string, args ...any) {
	s.t.Helper()
	eventually(s.t, func() error {
		if got, err := s.run(query, args...); err != nil || got != want {
			return fmt.Errorf("%s: got %q and %w, want %q", query, got, err, want)
		}
		return nil
	})
}

func eventually(t *testing.T, try func() error) {
	t.Helper()
	deadline := time.Now().Add(time.Minute)
	for err := try(); err != nil; err = try() {
		if time.Now().After(deadline) {
			t.Fatal(err)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
