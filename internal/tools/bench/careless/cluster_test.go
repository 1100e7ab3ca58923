package careless

import (
	"bytes"
	"cmp"
	"context"
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sync/errgroup"

	"shoal/internal/tools/cli/clitest"
	"shoal/internal/tools/local"
)

var (
	program   = flag.String("program", "", "the shoal program to measure (default: this tree's)")
	memoryMiB = flag.Int64("memory", 2048, "each node's --memory in MiB, or 0 to give none")
	cores     = flag.Int("cores", 2, "each node's --cores")
	times     = flag.Int("times", 1, "how many times its usual size each load has")
	length    = flag.Duration("length", 8*time.Second, "how long the loads last that have no end of their own")
	traces    = flag.String("traces", "", "a folder for each node's execution trace and CPU profile of the first -length of each load")
)

// The fleet has 20 million readings, a second apart, in plant p.
const (
	nodes                   = 3
	lines, devicesPerLine   = 10, 100
	sensors, readingsOfEach = 4, 5000
)

func TestMain(m *testing.M) { clitest.Main(m) }

// store is a running cluster that holds the fleet.
type store struct {
	cluster  *local.Cluster
	manifest local.Manifest
	dir      string
	deaths   atomic.Int64
	// busy bounds the logins and bodies being worked on, which would keep this process from timing its queries.
	busy chan struct{}
	// end is the time of the fleet's newest readings.
	end time.Time
}

func startStore(b *testing.B) *store {
	s := &store{busy: make(chan struct{}, 4), end: time.Now().Truncate(time.Second)}
	config := local.Config{
		Program: *program, Nodes: nodes, MemoryPerNode: *memoryMiB << 20,
		ExtraArgs: func(int, local.Addresses) []string {
			return []string{"--cores", fmt.Sprint(*cores), "--spare-threads", "0"}
		},
		OnExit: func(local.Node, error) { s.deaths.Add(1) },
	}
	if config.Program == "" {
		config.Program = clitest.Program(b)
	}
	var err error
	s.dir, err = os.MkdirTemp("", "careless")
	if err == nil {
		config.Dir = s.dir
		s.cluster, err = local.Start(context.Background(), config)
	}
	if err != nil {
		b.Fatal(err)
	}
	s.manifest = s.cluster.Manifest()
	if err := s.fill(b.Context()); err != nil {
		s.stop()
		b.Fatal(err)
	}
	return s
}

func (s *store) stop() {
	s.cluster.Stop()
	_ = os.RemoveAll(s.dir) // It is in the temporary folder anyway.
}

// valueOf is a fleet's reading. Any ten in a row add up to 45.
func valueOf(device, sensor, second int) int { return (7*second + device + sensor) % 10 }

func (s *store) fill(ctx context.Context) error {
	const secondsPerPost = 250
	var gateways errgroup.Group
	for line := range lines {
		gateways.Go(func() error {
			for first := 0; first < readingsOfEach; first += secondsPerPost {
				var body []byte
				for second := first; second < first+secondsPerPost; second++ {
					for device := range devicesPerLine {
						body = fmt.Appendf(body, "readings,plant=p,line=l%d,device=d%02d s0=%d,s1=%d,s2=%d,s3=%d %d\n", line, device,
							valueOf(device, 0, second), valueOf(device, 1, second), valueOf(device, 2, second), valueOf(device, 3, second),
							s.end.Unix()-int64(readingsOfEach-1-second))
					}
				}
				err := s.post(ctx, line, body)
				for tries := 0; err != nil && tries < 10; tries++ {
					err = s.post(ctx, line, body)
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := gateways.Wait(); err != nil {
		return err
	}
	return s.as(ctx, "", 0, func(c *pgx.Conn) error {
		return run(ctx, c, "CREATE USER panel PASSWORD 'panel'", "CREATE USER careless PASSWORD 'careless' IN ROLE write")
	})
}

// httpError is a reply to a post that was not saved whole.
type httpError struct {
	status int
	body   string
}

func (e *httpError) Error() string { return fmt.Sprintf("HTTP %d %s", e.status, e.body) }

func (s *store) post(ctx context.Context, node int, body []byte) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.manifest.Nodes[node%nodes].HTTPURL+"/write?precision=s", bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Token "+s.manifest.Token)
	request.Header.Set("Expect", "100-continue")
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	if text, _ := io.ReadAll(reply.Body); reply.StatusCode != http.StatusNoContent {
		return &httpError{reply.StatusCode, string(text)}
	}
	return nil
}

// record saves one of a node's profiles of the coming -length.
func (s *store) record(ctx context.Context, node int, profile, name string) error {
	address := fmt.Sprintf("%s/debug/pprof/%s?seconds=%.0f", s.manifest.Nodes[node].HTTPURL, profile, length.Seconds())
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Token "+s.manifest.Token)
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	data, err := io.ReadAll(reply.Body)
	return cmp.Or(err, os.WriteFile(filepath.Join(*traces, fmt.Sprintf("%s.%d.%s", name, node, profile)), data, 0o600))
}

// connect logs in as a user whose password is its name, or as the admin.
func (s *store) connect(ctx context.Context, user string, node int) (*pgx.Conn, error) {
	address, err := url.Parse(s.manifest.Nodes[node%nodes].SQLURL)
	if err != nil {
		return nil, err
	}
	if user != "" {
		address.User = url.UserPassword(user, user)
	}
	s.busy <- struct{}{}
	defer func() { <-s.busy }()
	return pgx.Connect(ctx, address.String())
}

// as runs work on a connection of its own, and then drops that without a word.
func (s *store) as(ctx context.Context, user string, node int, work func(*pgx.Conn) error) error {
	c, err := s.connect(ctx, user, node)
	if err != nil {
		return err
	}
	defer c.PgConn().Conn().Close()
	return work(c)
}

// run sends each statement as a simple query, and throws its rows away.
func run(ctx context.Context, c *pgx.Conn, statements ...string) error {
	for _, statement := range statements {
		if err := c.PgConn().Exec(ctx, statement).Close(); err != nil {
			return err
		}
	}
	return nil
}

// since returns the condition that selects the fleet's newest seconds.
func (s *store) since(column string, seconds int) string {
	return fmt.Sprintf("%s > to_timestamp(%d)", column, s.end.Unix()-int64(seconds))
}

// usage returns the largest resident memory of any node, and the CPU time of all.
func (s *store) usage() (residentBytes int64, cpu time.Duration) {
	const userTime, systemTime, residentPages, tick = 13, 14, 23, 10 * time.Millisecond
	for _, node := range s.manifest.Nodes {
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", node.PID)) // A death is counted elsewhere.
		numbers := make([]int64, residentPages+1)
		for i, field := range strings.Fields(string(text)) {
			if i < len(numbers) {
				_, _ = fmt.Sscan(field, &numbers[i])
			}
		}
		residentBytes = max(residentBytes, numbers[residentPages]*int64(os.Getpagesize()))
		cpu += time.Duration(numbers[userTime]+numbers[systemTime]) * tick
	}
	return residentBytes, cpu
}

// exchange sends the messages that are queued, which end with a Sync, and returns their error.
func exchange(ctx context.Context, c *pgx.Conn) (failure error) {
	if err := c.PgConn().Frontend().Flush(); err != nil {
		return err
	}
	for {
		message, err := c.PgConn().ReceiveMessage(ctx)
		switch message := message.(type) {
		case nil:
			return err
		case *pgproto3.ErrorResponse:
			failure = pgconn.ErrorResponseToPgError(message)
		case *pgproto3.ReadyForQuery:
			return failure
		}
	}
}
