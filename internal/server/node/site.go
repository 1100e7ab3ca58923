package node

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/storage/wal"
	"shoal/internal/system/shm"
)

// SiteBytes is the size of a site's memory, which holds the time of its last use and a random token.
const SiteBytes = 8 + 16

// siteLapse is how long a site can go unused. After that its machine may have been suspended, and copied with its memory.
const siteLapse = time.Minute

// site tells a node's folder and machine from copies. Its memory outlasts the process, and no copy of a disk has it.
type site struct {
	file   wal.FileIdentity
	mu     sync.Mutex
	memory []byte
}

// openSite returns a new one when in doubt.
func (n *Node) openSite() *site {
	s, path := &site{memory: make([]byte, SiteBytes)}, n.folder.path(siteName)
	if n.config.FS != vfs.Default {
		if n.config.SiteMemory != nil {
			s.memory = n.config.SiteMemory[:]
			s.file, _ = n.config.Identify(path) // It is a test's.
		}
		return s
	}
	file, err := os.OpenFile(path, os.O_CREATE, 0o600)
	if err != nil {
		return s
	}
	if s.file, err = n.config.Identify(path); errors.Join(err, file.Close()) != nil {
		return s
	}
	shared, err := shm.Open(shm.Root, path)
	if err != nil {
		return s
	}
	s.memory = shared.Bytes()[:SiteBytes]
	n.onClose(func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.memory = slices.Clone(s.memory)
		_ = shared.Close() // It has nothing to flush.
	})
	return s
}

// name implements segments.Config.Site.
func (s *site) name(now int64) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	token, unused := s.memory[8:], now-int64(binary.LittleEndian.Uint64(s.memory))
	if max(unused, -unused) > siteLapse.Microseconds() {
		rand.Read(token)
	}
	binary.LittleEndian.PutUint64(s.memory, uint64(now))
	return fmt.Sprintf("%x-%x-%x", token, s.file.Inode, s.file.Changed)
}
