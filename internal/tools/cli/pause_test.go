package cli_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/storage/command"
	"shoal/internal/storage/sealed"
	"shoal/internal/tests/tier"
	"shoal/internal/tools/cli/clitest"
)

func TestMain(m *testing.M) { clitest.Main(m) }

// pause gives a node two addresses, which stand for two nodes. The first to be sent some text is paused by
// that, and so at the same step on any machine: it accepts connections, and answers nothing until it wakes.
type pause struct {
	text string
	// answersOnly lets the node carry out what it is sent. Otherwise it does so when it wakes.
	answersOnly bool
	// asMachine keeps from the node that its client has given up, as when its whole machine stands still.
	asMachine bool
	// paused is the number of that address, from 1.
	paused  atomic.Int32
	woken   chan struct{}
	clients sync.WaitGroup
}

// flags returns those that name both addresses.
func (p *pause) flags(t *testing.T, cluster *nodetest.Cluster) (flags []string) {
	t.Helper()
	p.woken = make(chan struct{})
	for number := int32(1); number <= 2; number++ {
		address, err := url.Parse(cluster.SQLURL(0))
		if err != nil {
			t.Fatal(err)
		}
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		context.AfterFunc(t.Context(), func() { listener.Close() })
		go p.serve(t.Context(), listener, address.Host, number)
		address.Host, address.RawQuery = listener.Addr().String(), "sslmode=disable"
		flags = append(flags, "--url", address.String())
	}
	return flags
}

func (p *pause) serve(ctx context.Context, listener net.Listener, node string, number int32) {
	for {
		from, err := listener.Accept()
		if err != nil {
			return
		}
		if p.asMachine && p.paused.Load() == number {
			context.AfterFunc(ctx, func() { from.Close() })
			continue
		}
		to, err := new(net.Dialer).DialContext(ctx, "tcp", node)
		if err != nil {
			from.Close()
			continue
		}
		go p.pass(ctx, from, to, number, true)
		p.clients.Go(func() {
			defer to.Close()
			defer from.Close()
			p.pass(ctx, to, from, number, false)
		})
	}
}

const readyForQuery = "Z\x00\x00\x00\x05"

// pass copies one direction of a connection until its sender ends it.
func (p *pause) pass(ctx context.Context, from, to net.Conn, number int32, isRequest bool) {
	defer func() { _ = to.(*net.TCPConn).CloseWrite() }()
	var recent []byte
	for buffer := make([]byte, 64<<10); ; {
		n, err := from.Read(buffer)
		if recent = append(recent[max(0, len(recent)-len(p.text)):], buffer[:n]...); isRequest && bytes.Contains(recent, []byte(p.text)) {
			p.paused.CompareAndSwap(0, number)
		}
		// What is passed on may itself bring about the pause.
		isPaused := p.paused.Load() == number
		if isPaused && (!isRequest || !p.answersOnly) {
			select {
			case <-p.woken:
			case <-ctx.Done():
				return
			}
		}
		_, _ = to.Write(buffer[:n])
		if p.asMachine && isPaused && !isRequest && bytes.Contains(buffer[:n], []byte(readyForQuery)) {
			return
		} else if err != nil {
			if p.asMachine && p.paused.Load() == number && isRequest {
				<-ctx.Done()
			}
			return
		}
	}
}

// wake returns once the node has finished with all that it was sent.
func (p *pause) wake(t *testing.T) {
	t.Helper()
	close(p.woken)
	p.clients.Wait()
	if p.paused.Load() == 0 {
		t.Fatalf("no statement had %s", p.text)
	}
}

func shoal(t *testing.T, args ...string) (said string, _ error) {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), clitest.Program(t), args...).CombinedOutput()
	return string(output), err
}

func mustRun(t *testing.T, args ...string) {
	t.Helper()
	if said, err := shoal(t, args...); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
}

func valueOf(t *testing.T, cluster *nodetest.Cluster, query string) (value string) {
	t.Helper()
	connection := cluster.Connect(0)
	// A restore that has stopped leaves its tables closed.
	if _, err := connection.Exec(t.Context(), "SELECT shoal.join_restore()"); err != nil {
		t.Fatal(err)
	}
	if err := connection.QueryRow(t.Context(), query).Scan(&value); err != nil {
		t.Fatal(query, err)
	}
	return value
}

// A command that loses its node ends. It either has done all of its work exactly once, or says that it has not.
func TestCommandsOutliveAPausedNode(t *testing.T) {
	tier.Long(t)
	const tables = "CREATE TABLE keyed (id serial PRIMARY KEY); CREATE TABLE keyless (n int)"
	const readings = "SELECT concat_ws(' ', count(*), sum(value), (SELECT count(*) FROM rejected_readings)) FROM readings"
	const everything = "SELECT concat_ws(' ', (" + readings + "), (SELECT count(*) FROM keyed), (SELECT count(*) FROM keyless))"
	const wantReadings, wantEverything = "2000 501500 0", "2000 501500 0 100 100"
	file, rows, whole := filepath.Join(t.TempDir(), "readings.csv"), filepath.Join(t.TempDir(), "rows.csv"), t.TempDir()
	text := "time,a,b\n"
	for n := 1; n <= 1000; n++ {
		text += fmt.Sprintf("%d,%d,1\n", 1_710_324_000+n, n)
	}
	for path, text := range map[string]string{file: text, rows: "n\n1\n2\n"} {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	importing := []string{"import", "--plant", "p", "--line", "l", "--device", "d", file}
	source := nodetest.Start(t, 1)
	mustRun(t, append(importing, "--url", source.SQLURL(0))...)
	if _, err := source.Connect(0).Exec(t.Context(), tables+"; INSERT INTO keyed SELECT generate_series(1, 100); INSERT INTO keyless TABLE keyed"); err != nil {
		t.Fatal(err)
	}
	mustRun(t, "backup", whole, "--url", source.SQLURL(0))

	// This starts the command that names a segment. A statement's text would pause it as it is prepared.
	adoption := string((&command.Adoption{Entries: make([]sealed.Entry, 1)}).Encode(nil)[:5])
	// The cases spend their time waiting, so all run at once, however few the cores.
	var cases sync.WaitGroup
	defer cases.Wait()
	for _, c := range []struct {
		name, text  string
		answersOnly bool
		args        []string
		// With stops, the command must fail. The query is asked after the node has woken.
		stops       bool
		query, want string
	}{
		{"import, sent late", `"readings" FROM STDIN`, false, importing, false, readings, wantReadings},
		{"import, not answered", `"readings" FROM STDIN`, true, importing, false, readings, wantReadings},
		{"import of rows", `COPY "public"."keyless"`, true, []string{"import", "--table", "keyless", rows}, true, "SELECT count(*)::text FROM keyless", "2"},
		{"backup of rows", `FROM "public"."keyed"`, false, []string{"backup", t.TempDir()}, false, everything, wantEverything},
		{"backup of readings", "SELECT shoal.export(", true, []string{"backup", t.TempDir()}, false, everything, wantEverything},
		{"restore of a segment", "SELECT shoal.write_segment(", true, []string{"restore", whole}, false, everything, wantEverything},
		{"restore of readings, not answered", adoption, true, []string{"restore", whole}, false, everything, wantEverything},
		{"restore of readings, sent late", adoption, false, []string{"restore", whole}, false, everything, wantEverything},
		{"restore that begins late", "SELECT shoal.begin_restore($1)", false, []string{"restore", whole}, true, readings, "0 0"},
		{"restore with a key", `"keyed" FROM STDIN`, true, []string{"restore", whole}, false, everything, wantEverything},
		{"restore with no key", `"keyless" FROM STDIN`, true, []string{"restore", whole}, true, "SELECT count(*)::text FROM keyless", "100"},
		{"restore of sequences", "SELECT setval", false, []string{"restore", whole}, true, everything, wantEverything},
	} {
		cases.Go(func() {
			t.Run(c.name, func(t *testing.T) {
				cluster, p := nodetest.Start(t, 1), &pause{text: c.text, answersOnly: c.answersOnly}
				worksOn := cluster
				if c.args[0] == "backup" {
					worksOn = source
				} else if _, err := cluster.Connect(0).Exec(t.Context(), tables); err != nil {
					t.Fatal(err)
				}
				said, err := shoal(t, slices.Concat(c.args, p.flags(t, worksOn))...)
				p.wake(t)
				if (err != nil) != c.stops || c.stops && !strings.Contains(said, "stopped answering") {
					t.Fatalf("%v: %s", err, said)
				}
				if c.args[0] == "backup" {
					mustRun(t, "restore", c.args[1], "--url", cluster.SQLURL(0))
				}
				if got := valueOf(t, cluster, c.query); got != c.want {
					t.Errorf("got %s, want %s, after %s", got, c.want, said)
				}
			})
		})
	}
}

func TestABackupWithNoCountersSaysSo(t *testing.T) {
	if said, _ := shoal(t, "restore", "../backup/testdata/format-2", "--url", nodetest.Start(t, 1).SQLURL(0)); !strings.Contains(said, `counters of the sequences ["zoned_id_seq"]`) {
		t.Error(said)
	}
}
