// Package trust decides which servers a client gives its password to. It has no state.
package trust

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// These find a setting in a URL or in a list of keywords. A parsed configuration does not tell a default from a choice.
var (
	setsMode = regexp.MustCompile(`(^|[\s?&])sslmode\s*=\s*'?([a-z]*)`)
	setsCA   = regexp.MustCompile(`(^|[\s?&])sslrootcert\s*=`)
)

// WithCA returns an address whose server is checked against the certificates in a file, unless that is "".
func WithCA(address, file string) string {
	switch {
	case file == "":
		return address
	case !strings.Contains(address, "://"):
		return address + " sslrootcert='" + strings.NewReplacer(`\`, `\\`, `'`, `\'`).Replace(file) + "'"
	case strings.Contains(address, "?"):
		address = strings.TrimSuffix(address, "&") + "&"
	default:
		address += "?"
	}
	return address + "sslrootcert=" + strings.ReplaceAll(url.QueryEscape(file), "+", "%20")
}

// Secure keeps the password from a server that has not proved who it is. It allows only SCRAM. Off
// loopback, or with a CA in address, it also requires TLS and verifies it, unless the user has chosen an sslmode.
// Beside a CA from anywhere, the modes prefer and allow count as none, since they would ignore it. config is what address was parsed into.
func Secure(config *pgconn.Config, address string) {
	config.RequireAuth = "scram-sha-256"
	offered := append([]*pgconn.FallbackConfig{{Host: config.Host, Port: config.Port, TLSConfig: config.TLSConfig}}, config.Fallbacks...)
	isPlain := func(way *pgconn.FallbackConfig) bool { return way.TLSConfig == nil }
	isOptional := slices.ContainsFunc(offered, isPlain)
	hasCA := slices.ContainsFunc(offered, func(way *pgconn.FallbackConfig) bool { return !isPlain(way) && way.TLSConfig.RootCAs != nil })
	if choosesMode(address) && (!isOptional || !hasCA) {
		return
	}
	var ways []*pgconn.FallbackConfig
	for _, way := range offered {
		network, _ := pgconn.NetworkAddress(way.Host, way.Port)
		isLoopback := strings.EqualFold(way.Host, "localhost") || net.ParseIP(way.Host).IsLoopback()
		switch {
		case network == "unix", isLoopback && !setsCA.MatchString(address):
		case way.TLSConfig == nil:
			continue
		default:
			way.TLSConfig.InsecureSkipVerify, way.TLSConfig.ServerName = false, way.Host
		}
		ways = append(ways, way)
	}
	if len(ways) > 0 { // Otherwise the user has turned TLS off.
		config.Host, config.Port, config.TLSConfig, config.Fallbacks = ways[0].Host, ways[0].Port, ways[0].TLSConfig, ways[1:]
	}
}

// choosesMode reports whether the sslmode that counts is not empty. That is an address's last, or else the environment's.
func choosesMode(address string) bool {
	if settings := setsMode.FindAllStringSubmatch(address, -1); len(settings) > 0 {
		return settings[len(settings)-1][2] != ""
	}
	return os.Getenv("PGSSLMODE") != ""
}

// ExplainTLS adds to a failure to connect what the user can do, if TLS was the cause.
func ExplainTLS(err error) error {
	if _, unverified := errors.AsType[*tls.CertificateVerificationError](err); unverified {
		return fmt.Errorf("%w; pass --ca with the ca.crt that `shoal init` made, and use a host name that the node's certificate has", err)
	}
	if err != nil && strings.Contains(err.Error(), "server refused TLS") && !strings.Contains(err.Error(), "SQLSTATE") {
		return fmt.Errorf("%w; for a cluster that runs with --tls off, add ?sslmode=disable to the URL", err)
	}
	return err
}
