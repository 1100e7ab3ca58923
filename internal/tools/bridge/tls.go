package bridge

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
)

// TLS returns the settings for one new connection, so that certificates can be renewed. If it is nil, they are the defaults.
type TLS func() (*tls.Config, error)

// Dial makes a connection.
func (load TLS) Dial(ctx context.Context, dialer *net.Dialer, address string) (_ net.Conn, err error) {
	secure := &tls.Dialer{NetDialer: dialer}
	if load != nil {
		if secure.Config, err = load(); err != nil {
			return nil, err
		}
	}
	return secure.DialContext(ctx, "tcp", address)
}

// IsUnverified reports whether the other side's certificate is not trusted.
func IsUnverified(err error) bool { return errors.As(err, new(*tls.CertificateVerificationError)) }

// IsAlert reports whether the other side has turned the handshake down.
func IsAlert(err error) bool {
	failed, isNetworks := errors.AsType[*net.OpError](err)
	return isNetworks && failed.Op == "remote error"
}
