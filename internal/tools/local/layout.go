package local

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/network/pki"
	"shoal/internal/system/durable"
	"shoal/internal/tools/client/trust"
)

// A node gets up to maxSpareThreads, for a collection and a sync, until it has enoughThreads. More would only spin.
const maxSpareThreads, enoughThreads = 2, 5

// Clients that are passed on are served by about servingHubs nodes, which share the machine's cores as a cluster of that size would.
const servingHubs = 6

const (
	layoutName   = "layout"
	logsDir      = "logs"
	portsPerNode = 3
	// joinAddresses is how many nodes each one can join through.
	joinAddresses = 7
)

// anchorsDir is the folder, in a cluster's own, that holds its nodes' anchors.
const anchorsDir = "shoal-anchors"

// Addresses are where one node listens.
type Addresses struct {
	SQL, HTTP, Peer string
}

// layout is where a cluster's nodes go. Its exported fields are saved, so that a
// reopened cluster is where it was.
type layout struct {
	BasePort int `json:"base_port"`
	Nodes    int `json:"nodes"`
	Zones    int `json:"zones"`
	config   Config
	// releasePorts is nil unless the ports were sought.
	releasePorts func()
}

const layoutFormat = 1

func newLayout(config Config) (*layout, error) {
	l := &layout{BasePort: config.BasePort, config: config}
	file := durable.File{FS: vfs.Default, Path: filepath.Join(config.Dir, layoutName), Version: layoutFormat}
	saved, err := file.Read()
	if err == nil {
		err = json.Unmarshal(saved, l)
	}
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return nil, err
	case config.Nodes < l.Nodes:
		return nil, fmt.Errorf("the cluster in %s has %d nodes; reopen it with --nodes %d or more", config.Dir, l.Nodes, l.Nodes)
	}
	l.Nodes, l.Zones = config.Nodes, cmp.Or(config.Zones, l.Zones)
	if err := l.findPorts(); err != nil {
		return nil, err
	}
	text, err := json.Marshal(l)
	if err != nil {
		return nil, err
	}
	return l, file.Write(text)
}

func (l *layout) findPorts() (err error) {
	if l.BasePort != 0 {
		return checkPorts(l.BasePort, l.Nodes*portsPerNode)
	}
	l.BasePort, l.releasePorts, err = ClaimPorts(l.Nodes * portsPerNode)
	return err
}

func (l *layout) keysDir() string { return filepath.Join(l.config.Dir, "keys") }

// authority returns the file of the certificate that signed the nodes' own, or "" if clients need no TLS.
// SHOAL_TLS=on is for trying clients as they would meet a deployed cluster, and is off because loopback needs none. It has no gain
// to measure. See journal/switches.md.
func (l *layout) authority() string {
	if os.Getenv("SHOAL_TLS") != "on" {
		return ""
	}
	return filepath.Join(l.keysDir(), pki.AuthorityFile)
}

func (l *layout) addresses(index int) Addresses {
	first := l.BasePort + index*portsPerNode
	return Addresses{SQL: loopback(first), HTTP: loopback(first + 1), Peer: loopback(first + 2)}
}

func (l *layout) node(index int, admin pki.Credentials) Node {
	name, addresses := fmt.Sprint("node", index+1), l.addresses(index)
	node := Node{
		Dir:     filepath.Join(l.config.Dir, name),
		Log:     filepath.Join(l.config.Dir, logsDir, name+".log"),
		HTTPURL: "http://" + addresses.HTTP,
		SQLURL:  (&url.URL{Scheme: "postgres", User: url.UserPassword(admin.User, admin.Password), Host: addresses.SQL, Path: "/shoal"}).String(),
	}
	node.Argv = []string{
		l.config.Program, "node", "--dir", node.Dir, "--keys", l.keysDir(), "--machine", name,
		"--anchors", filepath.Join(l.config.Dir, anchorsDir),
		"--sql", addresses.SQL, "--http", addresses.HTTP, "--peer", addresses.Peer,
	}
	if authority := l.authority(); authority != "" {
		node.HTTPURL, node.SQLURL = "https://"+addresses.HTTP, trust.WithCA(node.SQLURL+"?sslmode=verify-full", authority)
		node.Argv = append(node.Argv, "--tls", "on")
	}
	if l.Zones > 0 {
		node.Argv = append(node.Argv, "--zone", fmt.Sprint("zone", 1+index%l.Zones))
	}
	if bytes := l.config.MemoryPerNode; bytes > 0 {
		node.Argv = append(node.Argv, "--memory", strconv.FormatInt(bytes, 10))
	}
	working := l.Nodes
	// The nodes refuse a value that is neither true nor false.
	if passes, _ := strconv.ParseBool(os.Getenv("SHOAL_PASS_CLIENTS")); passes {
		node.Argv, working = append(node.Argv, "--pass-clients"), min(working, servingHubs)
	}
	if cores := l.config.CoresPerNode; cores > 0 {
		node.Argv = append(node.Argv, "--cores", strconv.Itoa(cores), "--first-core", strconv.Itoa(index*cores))
	} else if os.Getenv("SHOAL_CORES") == "" {
		// A node's long work keeps to its share of the machine, and its collections and syncs may borrow a little.
		share := max(2, (runtime.NumCPU()+working-1)/working)
		spare := max(min(maxSpareThreads, enoughThreads-share, runtime.NumCPU()-share), 0)
		node.Argv = append(node.Argv, "--cores", strconv.Itoa(share), "--spare-threads", strconv.Itoa(spare))
	}
	if l.config.ExtraArgs != nil {
		node.Argv = append(node.Argv, l.config.ExtraArgs(index, addresses)...)
	}
	var peers []string
	for other := range min(l.Nodes, joinAddresses) {
		peers = append(peers, l.addresses(other).Peer)
	}
	node.Argv = append(node.Argv, "--join", strings.Join(peers, ","))
	return node
}

// foundingArgv is a node's argv without --join, which comes last.
func foundingArgv(node Node) []string { return node.Argv[:len(node.Argv)-2] }
