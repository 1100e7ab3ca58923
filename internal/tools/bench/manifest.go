package bench

import (
	"net"
	"net/url"
	"slices"
	"time"

	"shoal/internal/tools/bench/client"
	"shoal/internal/tools/local"
)

// TargetOf describes a local cluster, and lists its processes.
func TargetOf(manifest *local.Manifest) (client.Target, []Process) {
	target := client.Target{Token: manifest.Token, CAFile: manifest.CA}
	var processes []Process
	for _, node := range manifest.Nodes {
		target.Nodes = append(target.Nodes, client.Node{SQLURL: node.SQLURL, HTTPURL: node.HTTPURL})
		processes = append(processes, Process{PID: node.PID, Dir: node.Dir})
	}
	return target, processes
}

// Running returns the nodes of a local cluster that take connections, which one that was
// drained does not. If none does, it returns them all.
func Running(manifest *local.Manifest) *local.Manifest {
	running := *manifest
	running.Nodes = slices.DeleteFunc(slices.Clone(manifest.Nodes), isDown)
	if len(running.Nodes) == 0 {
		return manifest
	}
	return &running
}

func isDown(node local.Node) bool {
	address, err := url.Parse(node.HTTPURL)
	if err != nil {
		return true
	}
	connection, err := net.DialTimeout("tcp", address.Host, time.Second)
	if err == nil {
		_ = connection.Close() // Nothing was sent.
	}
	return err != nil
}
