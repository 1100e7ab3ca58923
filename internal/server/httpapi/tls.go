package httpapi

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"time"
)

// plaintextReply is a 503 because writers drop their batch on the 400 that net/http would send.
const plaintextReply = "HTTP/1.1 503 Service Unavailable\r\nContent-Type: text/plain\r\nRetry-After: 1\r\nConnection: close\r\n\r\n" +
	"this port needs TLS: use https:// in place of http://; nothing was saved\n"

var errPlaintext = errors.New("the client sent plain HTTP; it must use https://")

// NewTLSListener serves TLS, and tells a client that speaks plain HTTP to try again with it.
func NewTLSListener(listener net.Listener, config *tls.Config) net.Listener {
	return tls.NewListener(handshakeListener{listener}, config)
}

type handshakeListener struct{ net.Listener }

func (l handshakeListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &handshakeConn{Conn: connection}, nil
}

// handshakeConn checks that its first byte starts a TLS handshake.
type handshakeConn struct {
	net.Conn
	checked bool
}

func (c *handshakeConn) Read(into []byte) (int, error) {
	const handshakeRecord = 22
	n, err := c.Conn.Read(into)
	if c.checked || n == 0 {
		return n, err
	}
	c.checked = true
	if into[0] == handshakeRecord {
		return n, err
	}
	// Closing with the request unread would reset the connection, and lose the reply.
	_ = c.SetDeadline(time.Now().Add(time.Second))
	_, _ = io.WriteString(c.Conn, plaintextReply)
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok && half.CloseWrite() == nil {
		_, _ = io.Copy(io.Discard, c.Conn)
	}
	return 0, errPlaintext
}
