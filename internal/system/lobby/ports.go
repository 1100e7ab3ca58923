package lobby

import (
	"sync/atomic"
	"syscall"
)

// maxSeats bounds the clients of one port that have logged in.
const maxSeats = 10_000

// seats counts the clients that have logged in. A nil one has no limit.
type seats struct {
	limit int64
	taken atomic.Int64
	// shared, if set, is drawn on too.
	shared *seats
}

func (s *seats) take() bool {
	if s == nil {
		return true
	}
	if s.taken.Add(1) > s.limit || !s.shared.take() {
		s.taken.Add(-1)
		return false
	}
	return true
}

func (s *seats) release() {
	if s != nil {
		s.taken.Add(-1)
		s.shared.release()
	}
}

// HasSeats reports whether over a quarter of the port's seats are free.
func (l *Lobby) HasSeats() bool {
	for s := l.seats; s != nil; s = s.shared {
		if 4*s.taken.Load() >= 3*s.limit {
			return false
		}
	}
	return true
}

// Ports is the lobbies of a node.
type Ports struct{ Peer, SQL, HTTP *Lobby }

// NewPorts divides a limit on open files, and a budget of memory, among a node's ports.
func NewPorts(files, memoryBytes int64) Ports {
	// A stranger can make a port hold a few hundred KiB: of a TLS handshake, or of HTTP headers.
	const leastPlaces, mostPlaces = 256, 4096
	places := func(fileShare, bytesEach int64) int64 {
		return max(min(files/fileShare, max(memoryBytes/bytesEach, leastPlaces), mostPlaces), 1)
	}
	peer, sql, http := places(32, 8<<20), places(16, 512<<10), places(32, 2<<20)
	// Strangers that have been evicted may hold half as many descriptors again.
	keptBack := min(files*3/8, max(4096, files/8))
	clients := &seats{limit: files - keptBack - (peer+sql+http)*3/2}
	// Neither port can take all the seats.
	each := min(clients.limit*7/8, maxSeats)
	ports := Ports{New(int(peer)), New(int(sql)), New(int(http))}
	ports.SQL.seats = &seats{limit: each, shared: clients}
	ports.HTTP.seats = &seats{limit: min(each, memoryBytes/(512<<10)), shared: clients}
	return ports
}

// FileLimit returns how many files the process may have open.
func FileLimit() (int64, error) {
	var limit syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	return int64(min(limit.Cur, 1<<30)), err
}
