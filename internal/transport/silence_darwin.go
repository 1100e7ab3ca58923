package transport

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// limitSilence has the kernel end a connection whose data goes unacknowledged.
func limitSilence(raw syscall.RawConn) error {
	var optionErr error
	err := raw.Control(func(fd uintptr) {
		optionErr = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RXT_CONNDROPTIME, int(silenceTimeout.Seconds()))
	})
	return errors.Join(err, optionErr)
}
