package transport

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// limitSilence has the kernel end a connection whose data goes unacknowledged.
// Otherwise its retransmissions back off, and a healed partition lingers.
func limitSilence(raw syscall.RawConn) error {
	var optionErr error
	err := raw.Control(func(fd uintptr) {
		optionErr = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(silenceTimeout.Milliseconds()))
	})
	return errors.Join(err, optionErr)
}
