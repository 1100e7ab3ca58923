package cpu

import (
	"os"
	"sync"
	"syscall"

	"shoal/internal/nonblock"
)

// poller waits for Go's network poller to report a byte that it wrote itself. Go polls only when
// it has nothing to run, or else every 10 ms, so runtime.Gosched would leave Raft's messages
// unread, and the shortest sleep would waste a millisecond. The zero value is ready.
type poller struct {
	mu sync.Mutex
	// idle holds a pipe for each task that has ever waited at once. The collector closes them.
	idle []*pipe
}

type pipe struct{ reader, writer syscall.RawConn }

// await returns once the goroutines that could run have done so, and the network has been looked
// at. A failure costs only time, so errors are dropped.
func (p *poller) await() {
	taken, err := p.take()
	if err != nil {
		return
	}
	token, written := []byte{0}, false
	_ = taken.reader.Read(func(reader uintptr) (done bool) {
		if written {
			_, _ = nonblock.Read(reader, token)
			return true
		}
		_ = taken.writer.Control(func(writer uintptr) { _, err = nonblock.Write(writer, token) })
		written = true
		return err != nil
	})
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle = append(p.idle, taken)
}

func (p *poller) take() (*pipe, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if last := len(p.idle) - 1; last >= 0 {
		taken := p.idle[last]
		p.idle = p.idle[:last]
		return taken, nil
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	made := new(pipe)
	if made.reader, err = reader.SyscallConn(); err != nil {
		return nil, err
	}
	made.writer, err = writer.SyscallConn()
	return made, err
}
