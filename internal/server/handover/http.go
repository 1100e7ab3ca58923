package handover

import (
	"net"
	"net/http"
	"net/http/httputil"
	"regexp"
	"time"
)

var writeRequest = regexp.MustCompile(`^POST /(api/v2/)?write([ ?]|$)`)

// IsWrite is the Passes of an HTTP port. Other requests, such as that for metrics, are about the node that was asked.
func IsWrite(start []byte) bool { return writeRequest.Match(start) }

// toOwner keeps no connection, since few clients mix writes with other requests.
var toOwner = &http.Transport{DisableKeepAlives: true, DisableCompression: true}

// Handler sees that writes end up on connections that were passed, and that other requests reach the node whose port they were sent to.
func (l *Listener) Handler(next http.Handler) http.Handler {
	port := l.own.Addr().(*net.TCPAddr).Port
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		asked := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
		switch passed, write := asked.Port != port, writeRequest.MatchString(r.Method+" "+r.URL.Path); {
		case passed && !write:
			proxy := httputil.ReverseProxy{Transport: toOwner, Rewrite: func(p *httputil.ProxyRequest) { p.Out.URL.Scheme, p.Out.URL.Host = "http", asked.String() }}
			proxy.ServeHTTP(w, r)
			return
		case !passed && write && l.config.Taker() != "":
			// The next connection may be kept too, so few are asked for.
			if now := time.Now().Unix(); l.sentOffAt.Swap(now) != now {
				w.Header().Set("Connection", "close")
			}
		}
		next.ServeHTTP(w, r)
	})
}
