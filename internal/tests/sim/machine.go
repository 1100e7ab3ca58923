package sim

import (
	"time"

	"shoal/internal/system/life"
)

// machine is the life.Machine of a server. Its uptime follows the server's timer, and the world's time between servers.
type machine struct {
	server *server
	// base is the uptime at which the server's timer would have read 0.
	base, continuedAt time.Duration
}

func (m *machine) Uptime() time.Duration { return m.base + m.server.Now() }

func (*machine) Generation() uint64 { return 0 }

func (m *machine) Continued(since, _ time.Duration) bool { return m.continuedAt >= since }

// openLives goes on with the node's life, unless its memory was lost.
func (s *server) openLives() {
	n := s.node
	if n.memory == nil {
		n.memory = new(life.Memory)
	}
	s.machine = &machine{server: s, base: s.now + n.uptimeAhead - s.Now()}
	s.lives = life.Open(life.Config{Memory: n.memory, Machine: s.machine, Logger: s.logger(), Random: func() uint64 {
		n.lives++
		return uint64(n.id)<<32 | n.lives<<1
	}})
}
