package mqtt

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

const addressFile = "address"

// address is where a broker listens.
type address struct {
	Host, Port string
	HasTLS     bool
}

func addressOf(broker *url.URL) address {
	a := address{Host: strings.ToLower(broker.Hostname()), Port: cmp.Or(broker.Port(), "1883")}
	if slices.Contains([]string{"mqtts", "ssl", "tls"}, broker.Scheme) {
		a.Port, a.HasTLS = cmp.Or(broker.Port(), "8883"), true
	}
	return a
}

func (a address) String() string { return net.JoinHostPort(a.Host, a.Port) }

func (a address) isNumeric() bool { return net.ParseIP(a.Host) != nil }

func (a address) resolve(ctx context.Context) []netip.Addr {
	all, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", a.Host) // A name that is not known leads to no broker.
	for i := range all {
		all[i] = all[i].Unmap()
	}
	return all
}

// isSame reports whether two addresses are one broker's. With TLS, brokers of different names may share a port.
func (a address) isSame(ctx context.Context, other address) bool {
	if a == other || a.Port != other.Port || a.HasTLS && !a.isNumeric() && !other.isNumeric() {
		return a == other
	}
	own := a.resolve(ctx)
	return slices.ContainsFunc(other.resolve(ctx), func(ip netip.Addr) bool { return slices.Contains(own, ip) })
}

// brokerDir returns the folder of a broker's sessions. That of a new spelling is a link to the first's.
func brokerDir(stateDir string, broker *url.URL) string {
	own := addressOf(broker)
	dir := filepath.Join(stateDir, digest(own))
	if _, err := os.Stat(dir); err == nil {
		return dir
	}
	_ = syscall.Unlink(dir) // It may be a link that leads nowhere.
	ctx, cancel := context.WithTimeout(context.Background(), connectTimeout)
	defer cancel()
	folders, _ := os.ReadDir(stateDir) // Failures show when the session's own folder is made.
	for _, folder := range folders {
		var other address
		if known := (session{dir: filepath.Join(stateDir, folder.Name())}); known.read(addressFile, &other) && own.isSame(ctx, other) {
			_ = os.Symlink(folder.Name(), dir)
			return dir
		}
	}
	if os.MkdirAll(dir, 0o700) == nil {
		_ = (&session{dir: dir}).keep(addressFile, own)
	}
	return dir
}
