package node

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/storage/wal"
	"shoal/internal/system/life"
	"shoal/internal/system/shm"
)

// MachineBytes is the size of what a node keeps in its machine's memory: a machineToken, and then a life.Memory.
// That outlasts the process, and no copy of a disk has it.
const MachineBytes = tokenBytes + life.MemoryBytes

// tokenBytes hold the time of a token's last use, and the token.
const tokenBytes = 8 + 16

// tokenLapse is how long a token can go unused. After that its machine may have been suspended, and copied with its memory.
const tokenLapse = time.Minute

// machineToken tells a node's folder and machine from copies.
type machineToken struct {
	file   wal.FileIdentity
	mu     sync.Mutex
	memory []byte
}

// openMachineMemory returns new memory when in doubt.
func (n *Node) openMachineMemory() ([]byte, wal.FileIdentity) {
	path := n.folder.path(siteName)
	if n.config.FS != vfs.Default {
		if n.config.MachineMemory == nil {
			return make([]byte, MachineBytes), wal.FileIdentity{}
		}
		identity, _ := n.config.Identify(path) // It is a test's.
		return n.config.MachineMemory[:], identity
	}
	memory, identity, err := n.attachMemory(path)
	if err != nil {
		n.log.Warn("there is no shared memory, so each restart of this node counts as a reboot", "error", err)
		return make([]byte, MachineBytes), identity
	}
	return memory, identity
}

func (n *Node) attachMemory(path string) (_ []byte, identity wal.FileIdentity, _ error) {
	file, err := os.OpenFile(path, os.O_CREATE, 0o600)
	if err != nil {
		return nil, identity, err
	}
	identity, err = n.config.Identify(path)
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, identity, err
	}
	shared, err := shm.Open(shm.Root, path)
	if err != nil {
		return nil, identity, err
	}
	// A node that has stopped may still be called.
	n.closers = append(n.closers, shared.Detach)
	return shared.Bytes()[:MachineBytes], identity, nil
}

// name implements segments.Config.Site.
func (t *machineToken) name(now int64) string {
	t.mu.Lock()
	defer t.mu.Unlock()
	token, unused := t.memory[8:], now-int64(binary.LittleEndian.Uint64(t.memory))
	if max(unused, -unused) > tokenLapse.Microseconds() {
		rand.Read(token)
	}
	binary.LittleEndian.PutUint64(t.memory, uint64(now))
	return fmt.Sprintf("%x-%x-%x", token, t.file.Inode, t.file.Changed)
}
