package poller

import (
	"errors"
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxBatch is the most connections that one beat takes. The others go first at the next.
const maxBatch = 1024

// watcher finds the sockets that are ready, and wakes nobody unless it was asked and found none.
//
// The sockets are in one epoll set, which is the only member of a second one, the bell. Go's
// poller watches the bell, and the bell watches the sockets only while next is waiting.
type watcher struct {
	sockets int
	bell    *os.File
	ringing syscall.RawConn
	events  [maxBatch]unix.EpollEvent
	ready   []int32
}

func newWatcher() (*watcher, error) {
	sockets, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	bell, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("epoll_create1", err), unix.Close(sockets))
	}
	// Go polls only files that do not block.
	err = errors.Join(unix.SetNonblock(bell, true), control(bell, unix.EPOLL_CTL_ADD, int32(sockets), 0))
	w := &watcher{sockets: sockets, bell: os.NewFile(uintptr(bell), "epoll")}
	if err == nil {
		w.ringing, err = w.bell.SyscallConn()
	}
	if err != nil {
		w.close()
		return nil, err
	}
	return w, nil
}

// watchOnce has next report a socket, once, when it can be read or else written.
func (w *watcher) watchOnce(fd int32, read, again bool) error {
	operation, events := unix.EPOLL_CTL_ADD, uint32(unix.EPOLLOUT)
	if again {
		operation = unix.EPOLL_CTL_MOD
	}
	if read {
		events = unix.EPOLLIN
	}
	return control(w.sockets, operation, fd, events)
}

// next returns at least one socket, or false once the watcher has been stopped. The
// result is valid until the next call.
func (w *watcher) next() (ready []int32, open bool) {
	armed := false
	err := w.ringing.Read(func(bell uintptr) (found bool) {
		found = w.poll()
		if !found && !armed {
			w.setBell(bell, unix.EPOLLIN)
			// A socket that became ready just before does not always ring it.
			armed, found = true, w.poll()
		}
		if found && armed {
			w.setBell(bell, 0)
		}
		return found
	})
	return w.ready, err == nil
}

// poll sets ready, and reports whether it has any sockets.
func (w *watcher) poll() bool {
	n, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(w.sockets), uintptr(unsafe.Pointer(&w.events)), maxBatch, 0, 0, 0)
	if errno != 0 {
		panic("BUG: a poll that does not wait has failed: " + errno.Error())
	}
	w.ready = w.ready[:0]
	for _, event := range w.events[:n] {
		w.ready = append(w.ready, event.Fd)
	}
	return n > 0
}

func (w *watcher) setBell(bell uintptr, events uint32) {
	if err := control(int(bell), unix.EPOLL_CTL_MOD, int32(w.sockets), events); err != nil {
		panic("BUG: the bell has lost its member: " + err.Error())
	}
}

func (w *watcher) stop() { _ = w.bell.SetReadDeadline(time.Unix(1, 0)) }

func (w *watcher) close() {
	_ = w.bell.Close()
	_ = unix.Close(w.sockets)
}

// control sets the events for which fd is reported, once.
func control(set, operation int, fd int32, events uint32) error {
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(set, operation, int(fd), &unix.EpollEvent{Events: events | unix.EPOLLONESHOT, Fd: fd}))
}

// duplicate returns a descriptor of the socket that Go's poller does not know.
func duplicate(socket *net.TCPConn) (int32, error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return 0, err
	}
	var fd int
	var failure error
	if err := raw.Control(func(original uintptr) { fd, failure = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) }); err != nil {
		return 0, err
	}
	return int32(fd), os.NewSyscallError("fcntl", failure)
}
