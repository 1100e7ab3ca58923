package handover

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// peek returns the first bytes that a client sends, if they come soon, and leaves them unread.
func peek(conn *net.TCPConn, patience time.Duration) []byte {
	start, count := make([]byte, 64), 0
	if raw, err := conn.SyscallConn(); err == nil && conn.SetReadDeadline(time.Now().Add(patience)) == nil {
		// Whoever serves the connection meets any failure again.
		_ = raw.Read(func(fd uintptr) (done bool) {
			count, _, err = unix.Recvfrom(int(fd), start, unix.MSG_PEEK)
			return !errors.Is(err, unix.EAGAIN)
		})
		_ = conn.SetReadDeadline(time.Time{})
	}
	return start[:max(count, 0)]
}

// pass sends a socket once its taker has shown, with one byte, that it is running.
func pass(conn *net.TCPConn, name string, patience time.Duration) error {
	taker, err := net.DialUnix("unix", nil, address(name))
	if err != nil {
		return err
	}
	defer taker.Close()
	if err := errors.Join(checkUser(taker), taker.SetReadDeadline(time.Now().Add(patience))); err != nil {
		return err
	}
	if _, err := io.ReadFull(taker, make([]byte, 1)); err != nil {
		return err
	}
	return withDescriptor(conn, func(fd int) error {
		_, _, err := taker.WriteMsgUnix([]byte{0}, unix.UnixRights(fd), nil)
		return err
	})
}

func take(giver *net.UnixConn) (*net.TCPConn, error) {
	if err := checkUser(giver); err != nil {
		return nil, err
	}
	if _, err := giver.Write([]byte{0}); err != nil {
		return nil, err
	}
	control := make([]byte, unix.CmsgLen(4))
	_, size, _, _, err := giver.ReadMsgUnix(make([]byte, 1), control)
	if err != nil || size < len(control) {
		return nil, errors.Join(errNoSocket, err)
	}
	header, data, _, err := unix.ParseOneSocketControlMessage(control)
	if err != nil {
		return nil, err
	}
	fds, err := unix.ParseUnixRights(&unix.SocketControlMessage{Header: header, Data: data})
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(fds[0]), "client")
	defer file.Close()
	conn, err := net.FileConn(file)
	if socket, ok := conn.(*net.TCPConn); ok {
		return socket, nil
	}
	return nil, errors.Join(errNoSocket, err)
}

var errNoSocket = errors.New("no TCP socket was passed")

func checkUser(other *net.UnixConn) error {
	return withDescriptor(other, func(fd int) error {
		credentials, err := unix.GetsockoptUcred(fd, unix.SOL_SOCKET, unix.SO_PEERCRED)
		if err == nil && int(credentials.Uid) != os.Geteuid() {
			return os.ErrPermission
		}
		return err
	})
}

func withDescriptor(conn syscall.Conn, use func(fd int) error) (failure error) {
	raw, err := conn.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) { failure = use(int(fd)) })
	}
	return errors.Join(err, failure)
}
