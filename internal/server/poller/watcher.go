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
	// scratch is what a resting connection is read into.
	scratch [8 << 10]byte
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
	err = errors.Join(unix.SetNonblock(bell, true), control(bell, unix.EPOLL_CTL_ADD, int32(sockets), forNothing))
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

// interest is what a socket is watched for.
type interest uint32

const (
	unwatched interest = 0
	// Input is reported for as long as there is any, so a client that takes turns with the node costs no call.
	forInput    interest = unix.EPOLLIN
	forOneInput interest = unix.EPOLLIN | unix.EPOLLONESHOT
	forRoom     interest = unix.EPOLLOUT | unix.EPOLLONESHOT
	// A hang-up is reported whatever the interest, but then only once.
	forNothing interest = unix.EPOLLONESHOT
)

// watch changes what next reports a socket for.
func (w *watcher) watch(fd int32, from, to interest) error {
	switch {
	case from == unwatched:
		return control(w.sockets, unix.EPOLL_CTL_ADD, fd, to)
	case from == forInput && to == forInput:
		return nil
	}
	return control(w.sockets, unix.EPOLL_CTL_MOD, fd, to)
}

// next returns at least one socket, or false once the watcher has been stopped. The
// result is valid until the next call.
func (w *watcher) next() (ready []int32, open bool) {
	armed := false
	err := w.ringing.Read(func(bell uintptr) (found bool) {
		found = w.poll()
		if !found && !armed {
			w.setBell(bell, forOneInput)
			// A socket that became ready just before does not always ring it.
			armed, found = true, w.poll()
		}
		if found && armed {
			w.setBell(bell, forNothing)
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

func (w *watcher) setBell(bell uintptr, events interest) {
	if err := control(int(bell), unix.EPOLL_CTL_MOD, int32(w.sockets), events); err != nil {
		panic("BUG: the bell has lost its member: " + err.Error())
	}
}

func (w *watcher) stop() { _ = w.bell.SetReadDeadline(time.Unix(1, 0)) }

func (w *watcher) close() {
	_ = w.bell.Close()
	_ = unix.Close(w.sockets)
}

// control sets the events for which fd is reported.
func control(set, operation int, fd int32, events interest) error {
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(set, operation, int(fd), &unix.EpollEvent{Events: uint32(events), Fd: fd}))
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
