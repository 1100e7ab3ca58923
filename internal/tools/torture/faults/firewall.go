package faults

import (
	"errors"
	"fmt"
	"net"
	"os/exec"
	"slices"
	"strings"
	"sync"

	"shoal/internal/tools/torture/runner"
)

// Firewall drops packets between nodes with nftables. All nodes share one loopback address, so
// each runs under a gid of its own, which marks the connections that it dials.
type Firewall struct {
	mutex sync.Mutex
	cuts  []*[]Link
}

// Link is one direction between two nodes.
type Link struct {
	From, To *Machine
	Drops    Packets
}

// Packets says, as a rule of nftables, which of a link's packets are dropped.
type Packets string

// The packets that can be dropped.
const (
	Everything Packets = ""
	// AllData lets bare TCP acknowledgements pass, so that data keeps flowing the other way.
	AllData  Packets = "meta length > 52"
	OneInTen Packets = "numgen random mod 10 == 0"
)

func nft(script string) (string, error) {
	command := exec.Command("nft", "-f", "-")
	command.Stdin = strings.NewReader(script)
	output, err := command.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("nft: %w: %s", err, output)
	}
	return string(output), nil
}

// NewFirewall returns a firewall that knows the machines from their next start. It touches no shared network.
func NewFirewall(machines []*Machine) (*Firewall, error) {
	if err := runner.CheckIsolated("a partition"); err != nil {
		return nil, err
	}
	script := `add table ip torture; add counter ip torture dropped
		add chain ip torture dial { type filter hook output priority 0; }
		add chain ip torture cut { type filter hook input priority 0; }`
	for _, m := range machines {
		m.Group = uint32(60000 + m.ID)
		script += fmt.Sprintf("\nadd rule ip torture dial meta skgid %d ct state new ct mark set %d", m.Group, m.Group)
	}
	_, err := nft(script + "\n")
	return &Firewall{}, err
}

// Cut drops the links' packets while during runs, and fails if there was none to drop. Cuts may overlap.
func (w *Firewall) Cut(links []Link, during func() error) error {
	const counter = "list counter ip torture dropped\n"
	before, err := nft(counter)
	if err = errors.Join(err, w.change(func() { w.cuts = append(w.cuts, &links) })); err == nil {
		err = during()
	}
	err = errors.Join(err, w.change(func() { w.cuts = slices.DeleteFunc(w.cuts, func(c *[]Link) bool { return c == &links }) }))
	if after, _ := nft(counter); err == nil && after == before && len(links) > 0 {
		return errors.New("no packet was dropped")
	}
	return err
}

func (w *Firewall) change(edit func()) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	edit()
	script := "flush chain ip torture cut\n"
	for _, cut := range w.cuts {
		for _, l := range *cut {
			verdict := l.Drops + " counter name dropped drop"
			script += fmt.Sprintf("add rule ip torture cut ct mark %d tcp dport %s %s\n", l.From.Group, l.To.peerPort(), verdict)
			script += fmt.Sprintf("add rule ip torture cut ct mark %d tcp sport %s %s\n", l.To.Group, l.From.peerPort(), verdict)
		}
	}
	_, err := nft(script)
	return err
}

func (m *Machine) peerPort() string {
	_, port, _ := net.SplitHostPort(m.Flag("--peer")) // nft refuses an empty one.
	return port
}
