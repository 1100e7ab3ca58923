package bench_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/tests/tier"
	"shoal/internal/tools/bench"
	"shoal/internal/tools/bench/client"
	"shoal/internal/tools/bench/report"
	"shoal/internal/tools/bench/team"
	"shoal/internal/tools/bench/workload"
	"shoal/internal/tools/cli/clitest"
	"shoal/internal/tools/local"
)

func TestMain(m *testing.M) { clitest.Main(m) }

func startCluster(t *testing.T) *local.Cluster {
	t.Helper()
	cluster, err := local.Start(t.Context(), local.Config{Program: clitest.Program(t), Dir: t.TempDir(), Nodes: 3})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(cluster.Stop)
	return cluster
}

// smallRun is two seconds of a workload on three short lines.
func smallRun(t *testing.T, cluster *local.Cluster, name string) bench.Config {
	t.Helper()
	config := bench.Config{Settings: bench.DefaultSettings(), Team: team.Solo(), Progress: io.Discard}
	manifest := cluster.Manifest()
	config.Target, config.Processes = bench.TargetOf(&manifest)
	config.Scale, config.WarmUp, config.Duration, config.Faults = 0.01, 0, 2*time.Second, true
	config.Timeout, config.ClockSlack = 30*time.Second, time.Second
	var err error
	config.Workload, err = workload.Load(name, "fleet.devices_per_line = 60", "writes.devices_per_gateway = 25",
		"hot_spot.devices = 40", "hot_spot.ramp = '0s'", "hot_spot.jump_every = '1s'", "work_orders.changes_per_second = 3000")
	if err != nil {
		t.Fatal(err)
	}
	return config
}

func expectRight(t *testing.T, result *report.Report, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	if result.Err() != nil || result.Queries.Failed > 0 || result.Queries.Count < 100 || result.AuditedLines < 2 {
		t.Error(result)
	}
}

func TestBuiltInWorkloadsGetRightAnswers(t *testing.T) {
	tier.Long(t)
	cluster := startCluster(t)
	for _, name := range workload.Names() {
		t.Run(name, func(t *testing.T) {
			config := smallRun(t, cluster, name)
			if rate := config.Workload.Dashboards.QueriesPerSecond * config.Scale; rate == 0 {
				config.QueryRates = []float64{200}
			} else if rate < 150 {
				// Queries arrive at random, several at once, so two seconds can have under a hundred.
				config.Duration *= 2
			}
			result, err := bench.Run(t.Context(), config)
			expectRight(t, result, err)
		})
	}
}

func TestUntidyGatewaysSendTheirBacklogAndGetRightAnswers(t *testing.T) {
	tier.Long(t)
	config := smallRun(t, startCluster(t), "untidy")
	writes, outage := &config.Workload.Writes, &config.Workload.Outage
	writes.ScatteredShare, writes.CopyShare, writes.InsertShare, writes.SkewedShare, writes.ResendShare = 1, 0.3, 0.3, 0.8, 0.5
	outage.From, config.Duration = -outage.Length+time.Second, 5*time.Second
	result, err := bench.Run(t.Context(), config)
	// Three lines of 60 devices make eight scattered gateways, and three minutes of them about 34,000 readings.
	expectRight(t, result, err)
	if result.CatchUps.Count != 8 || result.CatchUps.Failed > 0 || result.ReadingsPerSecond*5 < 30_000 {
		t.Error(result)
	}
}

func TestWindowsThatEndInThePastGetRightAnswers(t *testing.T) {
	tier.Long(t)
	config := smallRun(t, startCluster(t), "control-room")
	config.Workload.Dashboards.RoundShare, config.Workload.Dashboards.RoundEvery = 0.5, 500*time.Millisecond
	config.Workload.Dashboards.RoundSpread = 50 * time.Millisecond
	for i := range config.Workload.Queries {
		if q := &config.Workload.Queries[i]; q.MinWindow > 0 {
			q.PastShare, q.MaxAge = 0.8, 20*time.Minute
		}
	}
	config.Scale, config.QueryRates = 0.01, []float64{1000}
	result, err := bench.Run(t.Context(), config)
	expectRight(t, result, err)
}

func TestTwoClientsShareOneRun(t *testing.T) {
	cluster := startCluster(t)
	host, guest := smallRun(t, cluster, "veltra"), smallRun(t, cluster, "uniform")
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var guests errgroup.Group
	guests.Go(func() (err error) {
		guest.Team, err = team.Join(t.Context(), listener.Addr().String(), guest.Target.Token)
		if err == nil {
			_, err = bench.Run(t.Context(), guest)
		}
		return err
	})
	if host.Team, err = team.Host(t.Context(), listener, 2, host.Target.Token); err != nil {
		t.Fatal(err)
	}
	result, err := bench.Run(t.Context(), host)
	expectRight(t, result, err)
	// Each client sends about 200 of the queries and audits one or two of the lines.
	if err := guests.Wait(); err != nil || result.Queries.Count < 300 || result.AuditedLines != 3 {
		t.Errorf("the other client: %v; merged report:\n%v", err, result)
	}
}

func TestAnAcknowledgedWriteThatIsLostVoidsTheRun(t *testing.T) {
	tier.Long(t)
	config := smallRun(t, startCluster(t), "veltra")
	node, err := url.Parse(config.Target.Nodes[0].HTTPURL)
	if err != nil {
		t.Fatal(err)
	}
	var lying atomic.Bool
	proxy := httputil.NewSingleHostReverseProxy(node)
	liar := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost && lying.CompareAndSwap(true, false) {
			w.WriteHeader(http.StatusNoContent)
		} else {
			proxy.ServeHTTP(w, request)
		}
	}))
	defer liar.Close()
	for i := range config.Target.Nodes {
		config.Target.Nodes[i].HTTPURL = liar.URL
	}
	config.Measuring = func() { lying.Store(true) }

	result, err := bench.Run(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	if result.Err() == nil || !strings.Contains(result.String(), "WRONG") {
		t.Errorf("one lost request went unnoticed:\n%v", result)
	}
}

func TestANodeThatIsDownIsLeftOutOrTriedInVain(t *testing.T) {
	tier.Long(t)
	tier.NoRace(t)
	cluster := startCluster(t)
	config, manifest := smallRun(t, cluster, "veltra"), cluster.Manifest()
	gone := httptest.NewServer(nil)
	gone.Close()
	manifest.Nodes = append(manifest.Nodes, local.Node{HTTPURL: gone.URL, SQLURL: "postgres://" + gone.Listener.Addr().String()})
	if running := bench.Running(&manifest); len(running.Nodes) != 3 {
		t.Errorf("%d nodes count as running", len(running.Nodes))
	}
	// Only the first statement names its node, so the next is all but sure to fail.
	config.Target.Nodes = append(config.Target.Nodes[:1], slices.Repeat([]client.Node{{SQLURL: manifest.Nodes[3].SQLURL, HTTPURL: gone.URL}}, 200)...)
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	if _, err := bench.Run(ctx, config); err == nil {
		t.Error("a run on nodes that are down succeeded")
	}
}
