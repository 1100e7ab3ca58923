package httpapi

import (
	"log/slog"
	"net"
	"net/http"
	"time"
)

const (
	probeTimeout  = 10 * time.Second
	maxProbeBytes = 64 << 10
)

func serveHealth(w http.ResponseWriter, _ *http.Request) {
	writeJSON(w, http.StatusOK, map[string]string{"name": "shoal", "status": "pass"})
}

// AnswerProbe serves one request to a node that has no Server yet, and returns once it has closed the connection.
// Only /health and the other probes are answered, so that other clients go on to another node.
func AnswerProbe(connection net.Conn) {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /health", serveHealth)
	for _, pattern := range []string{"GET /ready", "GET /serving", "GET /available"} {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, _ *http.Request) {
			writeError(w, http.StatusServiceUnavailable, "this node is starting, or waits to join a cluster; a new cluster needs `shoal found`")
		})
	}
	mux.HandleFunc("/", func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	listener := &loneListener{waiting: make(chan net.Conn, 1), address: connection.LocalAddr()}
	listener.waiting <- connection
	server := http.Server{
		Handler: mux, ReadTimeout: probeTimeout, WriteTimeout: probeTimeout, MaxHeaderBytes: maxProbeBytes,
		ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelWarn),
		ConnState: func(_ net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				close(listener.waiting)
			}
		},
	}
	server.SetKeepAlivesEnabled(false)
	_ = server.Serve(listener) // It ends with the connection.
}

// loneListener gives out the connections in waiting, until that is closed.
type loneListener struct {
	waiting chan net.Conn
	address net.Addr
}

func (l *loneListener) Accept() (net.Conn, error) {
	if connection, open := <-l.waiting; open {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l *loneListener) Addr() net.Addr { return l.address }
func (*loneListener) Close() error     { return nil }
