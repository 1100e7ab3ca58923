package local

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"syscall"
)

const (
	// Free ports are sought below the range for outgoing connections, one of which could take
	// a port while its node is down. That starts at 32,768, or on some machines at 16,384.
	lowestFreePort, highestFreePort = 8_000, 16_384
	freePortTries                   = 50
)

// ClaimPorts finds free ports in a row on 127.0.0.1. It holds the UDP ports with the same numbers until release,
// which keeps others who seek ports away while a node is starting or is down.
func ClaimPorts(count int) (first int, release func(), err error) {
	var claims []net.PacketConn
	release = func() {
		for _, claim := range claims {
			claim.Close()
		}
		claims = nil
	}
	for range freePortTries {
		first = lowestFreePort + rand.IntN(max(1, highestFreePort-lowestFreePort-count))
		for port := first; port < first+count; port++ {
			claim, err := net.ListenPacket("udp", loopback(port))
			if err != nil {
				break
			}
			claims = append(claims, claim)
		}
		if len(claims) == count && checkPorts(first, count) == nil {
			return first, release, nil
		}
		release()
	}
	return 0, nil, fmt.Errorf("found no %d free ports in a row; choose them with --base-port", count)
}

func checkPorts(first, count int) error {
	// A child that is forked meanwhile would hold a listener until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	for port := first; port < first+count; port++ {
		listener, err := net.Listen("tcp", loopback(port))
		if err != nil {
			return fmt.Errorf("%w; stop what uses port %d, or give a new cluster another --base-port", err, port)
		}
		listener.Close()
	}
	return nil
}

func loopback(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }
