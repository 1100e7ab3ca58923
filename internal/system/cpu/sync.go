package cpu

import (
	"runtime"
	"syscall"
	_ "unsafe" // For go:linkname.

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Disk is vfs.Default, except that on a lone thread other goroutines go on as soon as one begins to sync a file.
// After an ordinary system call they wait until the runtime's monitor notices, which takes up to 10 ms.
var Disk vfs.FS = disk{vfs.Default}

type disk struct{ vfs.FS }

func (d disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return wrapFile(d.FS.Create(name, category))
}

func (d disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return wrapFile(d.FS.OpenReadWrite(name, category, options...))
}

func (d disk) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return wrapFile(d.FS.ReuseForWrite(old, name, category))
}

type file struct {
	vfs.File
	// call makes a system call on a descriptor.
	call func(number, fd uintptr) syscall.Errno
}

func wrapFile(opened vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return file{opened, block}, nil
}

func (f file) SyncData() error {
	// Handing over wakes a thread, for nothing if another is at hand.
	if runtime.GOMAXPROCS(0) > 1 {
		return f.File.SyncData()
	}
	for {
		switch errno := f.call(syscall.SYS_FDATASYNC, f.Fd()); errno {
		case 0:
			return nil
		case syscall.EINTR:
			// A signal came first, and nothing has failed. Network file systems and FUSE do that.
		default:
			return errno
		}
	}
}

//go:nosplit
//go:norace
func block(call, fd uintptr) syscall.Errno {
	entersyscallblock()
	_, _, errno := syscall.RawSyscall6(call, fd, 0, 0, 0, 0, 0)
	exitsyscall()
	return errno
}

// The runtime promises to keep these two: see go.dev/issue/67401.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()
