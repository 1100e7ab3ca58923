package bench_test

import (
	"io"
	"net"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/tests/tier"
	"shoal/internal/tools/bench"
)

// intercept puts a proxy before a node's SQL port. It passes on each write of a client for which pass returns true, and otherwise hangs up.
func intercept(t *testing.T, sqlURL *string, pass func() bool) {
	t.Helper()
	address, err := url.Parse(*sqlURL)
	if err != nil {
		t.Fatal(err)
	}
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	node := address.Host
	address.Host = listener.Addr().String()
	*sqlURL = address.String()
	serve := func(client net.Conn) {
		defer client.Close()
		server, err := new(net.Dialer).DialContext(t.Context(), "tcp", node)
		if err != nil {
			return
		}
		defer server.Close()
		go func() { _, _ = io.Copy(client, server) }()
		for buffer := make([]byte, 1<<16); err == nil; {
			var n int
			if n, err = client.Read(buffer); err != nil || !pass() {
				return
			}
			_, err = server.Write(buffer[:n])
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go serve(client)
		}
	}()
}

func TestAPoolGivesASlowNodeFewQueries(t *testing.T) {
	tier.Long(t)
	config := smallRun(t, startCluster(t), "veltra")
	var slow atomic.Bool
	var delayed atomic.Int64
	intercept(t, &config.Target.Nodes[2].SQLURL, func() bool {
		if slow.Load() {
			delayed.Add(1)
			time.Sleep(time.Second)
		}
		return true
	})
	config.Pool, config.Faults, config.Connections, config.QueryRates = true, false, 12, []float64{400}
	config.Workload.WorkOrders.ChangesPerSecond = 0
	config.Measuring = func() { slow.Store(true) }
	result, err := bench.Run(t.Context(), config)
	if expectRight(t, result, err); delayed.Load() == 0 || delayed.Load() > result.Queries.Count/6 {
		t.Errorf("the slow node of three got %d requests, of %d queries", delayed.Load(), result.Queries.Count)
	}
}

func TestAPoolLeavesANodeThatIsDownAndReturnsToIt(t *testing.T) {
	tier.Long(t)
	config := smallRun(t, startCluster(t), "veltra")
	const outage = 12
	var down atomic.Bool
	var requests atomic.Int64
	intercept(t, &config.Target.Nodes[2].SQLURL, func() bool { return !down.Load() || requests.Add(1) > outage })
	config.Pool, config.Connections, config.QueryRates, config.Duration = true, 12, []float64{400}, 5*time.Second
	config.Workload.WorkOrders.ChangesPerSecond = 0
	config.Measuring = func() { down.Store(true) }
	result, err := bench.Run(t.Context(), config)
	if expectRight(t, result, err); result.Generator.Resent == 0 || requests.Load() < outage+result.Queries.Count/20 {
		t.Errorf("%d of %d queries were repeated, and the node got %d requests", result.Generator.Resent, result.Queries.Count, requests.Load())
	}
}
