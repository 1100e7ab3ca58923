package cpu

import (
	"syscall"
	"unsafe"
)

// ReadNow reads a socket that never blocks. It and WriteNow do not tell Go's scheduler of the
// call, which would wake the runtime's monitor thread each time. They also pass by the kernel's layer of files.
//
// It returns syscall.EAGAIN if nothing has arrived, and 0 bytes at the end of the stream.
func ReadNow(fd uintptr, into []byte) (int, error) { return transfer(syscall.SYS_RECVFROM, fd, into) }

// WriteNow returns how much the kernel took, and syscall.EAGAIN if that was not all.
func WriteNow(fd uintptr, data []byte) (int, error) {
	sent := 0
	for sent < len(data) {
		n, err := transfer(syscall.SYS_SENDTO, fd, data[sent:])
		if err != nil {
			return sent, err
		}
		sent += n
	}
	return sent, nil
}

func transfer(call, fd uintptr, data []byte) (int, error) {
	for {
		n, _, errno := syscall.RawSyscall6(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), syscall.MSG_NOSIGNAL, 0, 0)
		switch errno {
		case 0:
			return int(n), nil
		case syscall.EINTR:
		default:
			return 0, errno
		}
	}
}
