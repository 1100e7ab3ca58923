package bench

import (
	"shoal/internal/bench/client"
	"shoal/internal/local"
)

// TargetOf describes a local cluster, and lists its processes.
func TargetOf(manifest *local.Manifest) (client.Target, []Process) {
	target := client.Target{Token: manifest.Token}
	var processes []Process
	for _, node := range manifest.Nodes {
		target.Nodes = append(target.Nodes, client.Node{SQLURL: node.SQLURL, HTTPURL: node.HTTPURL})
		processes = append(processes, Process{PID: node.PID, Dir: node.Dir})
	}
	return target, processes
}
