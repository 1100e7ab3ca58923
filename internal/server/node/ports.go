package node

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"shoal/internal/system/lobby"
)

// port is a listener that turns connections away until it is opened. So the node has
// its ports from the start, and nobody waits on it while it joins or replays its log.
type port struct {
	*net.TCPListener
	advertised string
	shut       chan struct{}
	lobby      *lobby.Lobby
	// early, if set, takes the connections that would be turned away.
	early atomic.Pointer[func(net.Conn)]
}

func listen(purpose, address, advertised string, waiting *lobby.Lobby) (*port, error) {
	listener, err := net.Listen("tcp", address)
	if errors.Is(err, syscall.EADDRINUSE) {
		return nil, fmt.Errorf("the %s port %s is in use; stop the program that has it, or choose another port", purpose, address)
	} else if err != nil {
		return nil, fmt.Errorf("cannot listen on the %s address %q: %w", purpose, address, err)
	}
	p := &port{TCPListener: listener.(*net.TCPListener), shut: make(chan struct{}), lobby: waiting}
	if p.advertised, err = advertise(p.bound(), advertised); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	go p.turnAway()
	return p, nil
}

func advertise(bound *net.TCPAddr, wanted string) (string, error) {
	if _, _, err := net.SplitHostPort(wanted); err == nil {
		return wanted, nil
	}
	var err error
	switch {
	case wanted != "":
	case bound.IP.IsUnspecified():
		wanted, err = os.Hostname()
	default:
		wanted = bound.IP.String()
	}
	return net.JoinHostPort(wanted, strconv.Itoa(bound.Port)), err
}

func (p *port) bound() *net.TCPAddr { return p.Addr().(*net.TCPAddr) }

func (p *port) turnAway() {
	defer close(p.shut)
	for {
		connection, err := p.Accept()
		if err != nil {
			return
		}
		if answer := p.early.Load(); answer != nil && *answer != nil {
			guest := p.lobby.Enter(connection.RemoteAddr(), func() { _ = connection.Close() })
			go func() {
				defer guest.Leave()
				(*answer)(connection)
			}()
		} else {
			_ = connection.Close()
		}
	}
}

// answerEarly sets who takes connections until the port is opened. Nil means nobody.
func (p *port) answerEarly(answer func(net.Conn)) { p.early.Store(&answer) }

// open returns the listener for a server to accept from.
func (p *port) open() *net.TCPListener {
	_ = p.SetDeadline(time.Unix(1, 0)) // This fails only once the listener is closed.
	<-p.shut
	_ = p.SetDeadline(time.Time{})
	return p.TCPListener
}

// secured returns config if the port should use TLS, and otherwise nil.
func (p *port) secured(mode TLSMode, config *tls.Config) *tls.Config {
	if mode == TLSOff || mode == TLSAuto && p.bound().IP.IsLoopback() {
		return nil
	}
	return config
}
