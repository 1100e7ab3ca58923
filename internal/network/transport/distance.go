package transport

import (
	"time"

	"golang.org/x/sys/unix"
)

// Farthest returns the round trip to the most distant peer that has a link open. It is the least that
// the kernel has lately seen on that link, so neither a busy node nor a queue lengthens it.
func (t *Transport) Farthest() (farthest time.Duration) {
	t.eachLink(func(l *link) {
		if s := l.socket.Load(); s != nil {
			farthest = max(farthest, s.leastRoundTrip())
		}
	})
	return farthest
}

// leastRoundTrip is 0 if the socket is closed, or has no sample.
func (s *socket) leastRoundTrip() (least time.Duration) {
	_ = s.Raw.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			least = time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond
		}
	})
	return least
}
